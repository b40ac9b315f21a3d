# Intermittent test failures

CI failed on a test that had passed locally. Sixteen concurrent copies of it failed three times. We then ran the whole cluster
suite repeatedly on a 32-core machine, in groups of 8 cores: 3 of the first 12 runs failed, and 2 of the next 24. Model reviewers who
only read the tests predicted one of those failing tests, with another cause. After the last fix, 16 of 16 runs passed.

| Symptom | Cause | Fix |
|---|---|---|
| Slots never showed as `lost` | Nodes report losses one by one, so a repair began and then lost its helpers. Its transfers stayed, and counted as running. `scrub --wait` waited for them forever | A transfer is active only with helpers and a newcomer. Aborting it instead would discard its checkpoint |
| A volume stayed unrepairable after a recovery | One holder had missed a deallocation, and its proof hid the release | Below |
| A sixth volume | The balancer sealed a new volume to move a slot to a node that had just died. Our first fix, for seals that are still pending, did not cover this | Open volumes are not rebalanced while volumes are being created |
| Nodes grew from 217 to 504 MiB in the churn test | Below | |
| No volume was open | Volumes filled faster than they were opened, so the test was wrong | It waits for one. A model reviewer compared the changed tests with the old ones |

A missing test, once written, found another defect: status said "safe" when a shard's voters were up but had lost their replicas.
It now requires a leader, and so may say "unknown" for a moment during an election.

## Releases that a holder missed

Auditing 11 slots would find every such release, at 11 times the cost of the scan. Instead, nodes count the holes in their files, the
slot with the most is audited, and the others are asked about what it lacks. A range is released if it cannot be decoded.

The first version asked the others about the very range that the first slot had named. A review showed that one lying node could name
half a record, which every honest node would confirm as damaged, and so destroy it. Only whole, proven records are disputed now.

## Memory of nodes

We suspected the buffer pool, then the memtables. Samples per process showed each new node jump from 4 to about 38 MiB in its first
burst of repair, with up to 35 threads, and stay there. The sum rose as such nodes replaced the original ones.

| Setting, by itself | MiB of 12 nodes after five rounds |
|---|---|
| None | 423, 434 |
| No buffer pool | 436 |
| A purge delay of 10, 100 or 300 ms | 440, 438, 420 |
| No purge delay | 238 |
| Immediate purge from 4 MiB; from 1 MiB | 450; 385 |
| Immediate purge from 512 KiB (kept) | 223 |

Since 10 ms is as bad as 1 s, we infer that freed memory is reused at once for sparsely filled pages. In two alternating runs, a PUT
took 612 and 650 ms of CPU time without the setting and 680 and 619 with it; a refill took 11.4 and 11.5 s/GB against 11.3 and 8.9.

## Memory of waveform queries

Thirty-two concurrent availability queries of 864,000 spans each took a gateway to 5.6 GiB. With a shared budget it peaked at 918 MiB,
answered two and refused the others. Waiting for the budget was rejected: a query learns its size in steps, so queries would deadlock.

## A conflict for a key that did not exist

`checker_catches_an_unverified_read` failed once on `6635764`: it expects `WrongBytes`, and got `ChangedFile`. The history had one
write of the key, a server-side copy, and its answer was a 409. The workload had gained copies. With the planted bug, the relocation of
the source's rotten chunk read wrong bytes, noticed that their hash differed, and reported that as a conflict. Every caller has already
established that the content is equal, so a mismatch there is a fault of the gateway, such as bad memory. It is now a 503. The test is
unchanged.

## Raft tests on a starved machine

`every_voter_is_replaced_from_a_compacted_log` normally takes 8 s of CPU time. Unoptimized and with `nice` at a load above 70, it took 32
and 41 s and timed out. A few seconds after the old voters were removed, requests began to time out, and the groups did not recover.

The first guess was the leader searches of the removed replicas. A backoff between them gained nothing (19 to 40 s against 13 to 27 s)
and was dropped. Removed voters also campaign, and each receiver surveyed all members to authorize each pre-vote. A replica that has a
leader now refuses those without a survey. Six concurrent runs per row gave:

| CPU time | Before | After |
|---|---|---|
| `nice -n 12` | 10.9, 9.9, 11.2 s | 7.0, 7.8, 9.8 s |
| `nice -n 16` | 22.8, 19.6, 30.0 s (timed out) | 12.9, 18.3, 18.8 s |

The cost still grows with starvation. `cold_start_with_a_damaged_majority_waits_for_a_log_with_every_commit` had timed out at a load of
about 150, but passed 16 of 16 runs with `nice` up to 15. In the slowest, of 107 s, several cold starts failed to fence every voter in turn.

## A planted bug that a new check caught first

`checker_catches_a_vote_from_an_old_disk` failed once, because the gateways noticed the [old shard](bugs/old-shards.md) and answered 503 before any read missed a key.
The planted bug now also ends that periodic check, the comparison under each leadership, and that of the volume marks. The test and the violation that it expects are unchanged.

## A wait that ended after the first volume

`only_a_holder_that_answers_probes_gets_a_finding_for_a_missing_proof` failed twice on a loaded machine without any finding. In both runs, the second gateway logged the
expected finding at the moment when the test ended. The test waited for `oldest_pass_time`, which is set as soon as any volume has completed a pass. It now also waits until no volume
is pending. Its assertion is unchanged.

## A failed directory that replaced itself

`a_failed_disk_takes_out_only_its_own_slots` timed out in 1 of 23 runs on an overloaded 32-core machine. It renames a data directory that has no file system of its own, so the node
creates the path again after 1 s, as [documented](../docs/disks.md#missing-and-replaced-disks). The repair began later than that, and put some slots there instead of on the other disk.
A dangling link now keeps the path unusable. The assertions are unchanged.

## Two clusters with one port

A client test failed in `clast dev up --port 0` with "Address already in use", in a run with 12 workers. A port that one cluster has chosen is free until its gateway starts, and while
that is stopped, so another can choose it. The client tests now reserve a block of ports for each cluster with a socket. The Rust tests already use a loopback address of their own.

## Five rows without full rank

The set-up that three tests in `returning_holders.rs` share failed once, because its volume was not unreconciled after the recovery. The report was not kept. By reading, that happens if the rows of the
five absent slots do not have full rank, which the certifier does not require and which about 1 random matrix in 256 lacks. The set-up now starts again for such a matrix, and prints the report if it fails.

## A planted bug that Raft's own assertion caught first

`checker_catches_a_vote_from_an_old_disk` failed in 1 of 16 runs on three overloaded cores: the voter with the old disk made `openraft` panic, and the harness reported that before any read
had missed a key. Such a schedule says nothing about the history checker, so the test now runs another. It still requires the same violation. The repetition at first applied to every planted bug, which an independent tester (a model) found too lax.

`fresh_mode_outlives_every_original_node` has failed twice on an overloaded 8-core machine, and neither message was kept. It passed in 71 runs under load on a 32-core machine.
The likely cause is [a second election](bugs/second-election-after-a-leader-failure.md).

## A stop check during a change of leaders

`test_health_checks_fail_while_full_metadata_disks_refuse_uploads` failed in 1 of 9 runs of the whole suite on a 32-core machine. The voters noticed their full disks one after another, so a shard changed its leader three times.
`ok-to-stop` refused, but for the lack of a quorum. The test now requires a refusal from every call, and waits for the one that names the full disks.
