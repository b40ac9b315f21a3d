# The deterministic simulation

## Problem

Reads, writes, repair and recovery were tested only in clusters of processes. 200 schedules took 18 minutes on 32 cores, and a seed fixed the
faults but not the timing, so a failure could take dozens of runs to repeat.

## Decisions

| Source of nondeterminism | Options | Choice |
|---|---|---|
| `Instant`, `SystemTime`, `rand::rng`, `HashMap`, `select!`, the number of cores | Pass a clock and a generator through more than a hundred call sites, or define `clock_gettime`, `getrandom` and `sched_getaffinity` in the simulation's program | The latter. It also covers libraries, and new code cannot forget it |
| Static variables | Reset them, or start a process for each seed | A process for each seed |
| Tasks | One runtime with tokio's paused clock, or one for each simulated process | One each, because a shared runtime can neither pause nor kill a process. The simulation's `epoll_wait` receives the time of each runtime's next timer, so the clock jumps between events instead of ticking |
| Threads | | `clast_rpc::spawn_blocking` and the disk queue spawn tasks instead. A runtime that starts a thread panics |
| Slot files | A second, in-memory store, or the real one on tmpfs | The real one, with its write epochs, transfers and restart check. Free space is a constant, and paths start with `/proc/self/cwd`, because both appear in messages |
| Raft | Replace the metadata client's transport, or answer the Raft client's protocol | The latter, which keeps leader discovery, retries, pinned histories, fences and the restore protocol in the simulation |

Only the chosen options were built. All seams are behind the feature `fault-injection`. `foldhash` seeds its maps from addresses, so the node's slot table
now uses the standard hasher. The trace is a CRC-64 of the time and the bytes of every message.

## Wrong assumptions of the first checks

| Assumption | Why it failed |
|---|---|
| One scrub finds all forged records | It skips a node once it has quarantined it. The schedule now repeats the scrub until no slot is skipped |
| No key ever refers to a released range | After an accepted loss, a recovery restores an older revision if the copy of the latest one is on absent holders. The latest one returns with them |
| A destroyed record stays lost | A gateway restored the key from another chunk with the same hash |
| Every volume is repaired without an operator | One that holds only undecodable, unreferenced ranges awaits `release-unreferenced` |
| Writes continue with any 3 of 12 nodes down | In 3 sites, a volume needs 3 nodes in each |

## Bugs that it found

Each cause was read from the trace of a failing seed. The fixes were built together with other changes, which altered those traces, so
they were not confirmed on the same schedules.

| Symptom | Cause | Fix |
|---|---|---|
| A recovery of shards alone reports an unreadable range, with at most two holders absent | An earlier recovery had missed a release, and the volume was still unreconciled, so its marked hole counted as a loss | It judges marked holes by the slot files |
| A recovery reports a wholly released volume as an unreadable range, with one holder absent | The lost history had moved three slots. Their new files had no record, so the slots were lost and counted as if they could have every record | Such files count as evidence of the hole |
| A volume stays unreconciled after all holders have returned | A stale survivor had the placeholder of an earlier recovery. The lost history had repaired that slot, and the file's generation was too high to count as the original | Each recovery renews the generations of placeholders |

## Former bugs

The simulation finds three former bugs, which are now planted ones: a repair that stops at an undecodable record, the acknowledgement of a degraded key,
and the reopening of an unreadable volume. With the reuse of a retired placeholder restored, 60 `LostGroups` schedules did not find that bug.
A `ReleaseRanges` without a write epoch was not tried.

## Open failures

The current ones are in [guarantees.md](../docs/guarantees.md#results-of-the-simulation). Those below are of an earlier build. Their causes are in
[empty-files-block-reconciliation.md](bugs/empty-files-block-reconciliation.md), [false-losses-of-a-recovery.md](bugs/false-losses-of-a-recovery.md),
[repair-stuck-after-recovery.md](bugs/repair-stuck-after-recovery.md) and [restored-drain.md](bugs/restored-drain.md). That of seed 2653 is not fixed.

The build was `382bacc5` with the allocator of `3c132faa`. Of 10,355 schedules, 18 failed, each with the same trace on a second machine. Any later change
to the simulated code moves them to other seeds. An earlier build had passed seeds 0 to 999, which at this rate happens in one build of six.

| Seeds | Observation |
|---|---|
| 1468, 2694, 5031, 5626, 6188, 7352, 8558, 8673, 200860 | After 6 or 7 absent holders have returned, a volume still waits because "no node has shown the file that these slots had before the recovery". The cause is unknown |
| 436, 3978, 201033 | A staging volume is not repaired. In 3978, the repair fails because a site would hold 4 slots. The schedule aborts open uploads only at its end |
| 200042 | An archive volume is not repaired. The cause is unknown |
| 837, 200732 | A recovery reports an unreadable volume or range with 3 and 2 holders absent. Whether the data is intact was not checked |
| 2304, 5335 | Only 8 nodes qualify for a volume. Both schedules had cancelled a drain, so a stale survivor has probably restored it, and the schedule should cancel it again |
| 2653 | The lost history had replaced a file with bit rot. The old file still existed and matched the survivor's entry, so the recovery kept it without an audit |

## Three failures among the test suite's seeds

On `e6996c34`, seeds 206, 436 and 837 failed. The simulation and its seeds are unchanged; the other seeds of the table above were not run again.

| Seeds | Cause | Fix |
|---|---|---|
| 206, 837 | A release changes no header, so a file that matched a stale entry was not audited and counted as having the released records. With holders absent, a loss was reported. In 837, the volume also had a partial append | A recovery audits the matching files of a volume before it reports a loss there |
| 436 | No part used an undecodable range of a restored staging volume, but it was too short for a trim, and failed every repair | A staging volume with a lost slot is trimmed regardless of the unused share |

The first guess for 206 and 837 was that the check was too strict, and it was wrong. By reading, an undecodable range that an open upload does use still blocks
the repair of its staging volume until that upload closes.
