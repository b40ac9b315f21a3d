# A slot seemed to lack a record at the end of three fault schedules

The fault harness reported seeds 10,122, 10,135 and 10,174 of `86c82d4`, on an overloaded 32-core machine. No client got a wrong answer. The slot files were not kept and the schedules
depend on timing, so the causes below are inferred from the logs and the code, and were not reproduced in a cluster.

## Two files of one slot: seeds 10,135 and 10,174

In both, the holder of that slot had restarted with a dead disk early in the run, and had not reported the slot as lost. The file of a volume without records is then created again on another disk.
The harness took the first disk that had the file's name, so it saw an empty file, or one on the dead disk. It now takes the highest write epoch and length, as the node does.

Code review of the node found that it never serves committed records from the outdated file, and never deletes the other one for it. But it kept the outdated file for good. After a restart without the disk of the
complete file, it reported the slot as lost, and ignored that file when its disk returned, even for repairs. Now it deletes an outdated file without records when it sees both, and a returning file replaces
an invalid one for audits and repairs. An outdated file with uncommitted records stays, and can still cause one needless repair.

The tests are in `crates/clast-node/src/store/duplicates/tests.rs`. The three of deletion and replacement failed without the fix, which costs nothing.

## A release that few holders had applied: seed 10,122

That holder had no disk fault. Five nodes were killed, and 20 s later all groups were lost. The missing record was the last of its volume before that, and too short to fill a disk block.
The recovery replaced three files whose holders had been running, so the lost history had probably released the record, and only running holders had zeroed it.
The file in question returned after the first scan, with the expected length, and was not audited. That is the documented limit of the [scan](../../docs/recovery.md#limits).

The harness allows for a missed release only if more slots than the tolerance have zeroed the record. Allowing it for fewer was tried, and undone: an independent tester (a model) showed that
a short file or a zeroed manifest copy could then pass.

`test_no_slot_lacks_a_record_that_the_verdict_counts` later reproduced such a state: two holders had applied a release, and the recovery reached one. It had seen the hole, and dropped that evidence twice:

- A hole that the scan found became damage only if the range was undecodable. Now every one does.
- A hole in one slot said nothing about the unaudited ones, although a release goes to all. A data record with such a hole is now marked as unreferenced unless a manifest refers to it, so the verdict no longer
  counts it, and `release-unreferenced` completes the release.

Listing the record as damage of every unaudited slot was rejected, because bit rot in a few slots would then make real data undecodable. A full scrub after each recovery was rejected too: it reads 48 times as much as
the scan, and skips the absent holders.

Two cases remain, in which the missing record is still one that the lost history released, so no file needs it: no audited file shows the hole, or the record is a replaced manifest copy. The periodic scrub finds both.

The choice of the file has a test in `crates/clast-harness/src/faults/storage/tests.rs`, which failed without it.
