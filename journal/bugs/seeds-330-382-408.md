# Three failures in 200 fault schedules

Seeds 250 to 449 ran on a saturated 32-core machine. The causes below come from the logs and the code. A seed fixes the faults but not
their timing, so the seeds were not run again; the two product faults have deterministic tests.

## Seed 408: one voter blocked every cold start

The harness reported that node-1 had not finished its restart check, and the first guess was the recently changed restart check. In fact
`cluster` had no leader. Four of its nine voters had restarted, and node-1 had a damaged replica and a damaged peer cache. Its empty
replacement answered each survey, but refused each fence: without a log, a cached voter list or a leader, it cannot authorize the
coordinator. The coordinator required every surveyed voter to be fenced, and failed more than 250 times with eight intact voters.
Stopping node-1 would have ended the outage.

| Option | Assessment |
|---|---|
| Let the empty replica trust its seeds | Weakens group authorization, and covers only this reason for a refusal |
| Continue at once without voters that refuse | One lost message would reduce the number of old disks that the cold start tolerates |
| Count them as absent after the grace period | Chosen. The plan is computed from the fenced voters alone, by the unchanged rule |

## Seed 382: a slot file existed on two disks

Node-8 restarted without one disk while volume 8 had no committed record. The restart check skipped empty volumes, so the slot was not
down, and a gateway could reopen the volume at length 0, which creates the file on another disk. When the disk returned, the node kept
serving the new copy, and the harness read the empty one. The logs do not record openings, so that step is inferred. No read was wrong,
but the second copy was never deleted, and would have been taken for the slot in a start without the other disk.

Deleting the returned copy would destroy a file on an inference. Instead, the file of an empty volume is now down while a disk is
missing. Once no disk is missing it may be created again, and is not reported as lost.

## Seed 330: a recovery missed a release of 1,536 bytes

Five holders had zeroed a record, and the four that were down before the loss of `cluster` still had it. The recovery scans the slot
with the most hole bytes, but this release freed no 4 KiB block, and the tie went to slot 8, which had the record. The damage was
found during the harness's final check, and the range was correctly marked as unreferenced. No key was affected.

| Option | Assessment |
|---|---|
| Scan enough slots to decode | Multiplies the reads of every recovery by the number of symbols, to find bytes that nothing refers to |
| Break ties by modification time | Depends on the nodes' clocks, and header writes change it too |
| Scrub after every recovery in the harness | Would repair, and so hide, other damage before the final check |
| Scrub only if the final check finds this pattern | Chosen |

The manual already allowed a missed release, so the checker was wrong. The pattern is a record that more than `tolerance` slots have
zeroed, in a volume whose epoch follows a recovery of `cluster`. The harness then scrubs once, releases the marked ranges, and repeats
the whole check without any exception. File data that a key refers to is never marked, so it still fails.

A model review found the first form of this change weaker than the old check. It stopped at the zeroed record, so the scrub could repair
later damage, or replace a destroyed manifest copy, before either was seen. Every other record and every key's manifest copy are now
checked before the scrub. After it wipes absent holders, the harness finalizes a volume only if its reconciler waits for slot files, so
that it hides no other reason.
