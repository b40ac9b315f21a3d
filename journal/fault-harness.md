# The fault harness

## Problem

The scripted tests each covered one fault at a chosen moment. None partitioned the network or paused a Raft leader, and
SIGKILL leaves the page cache intact, so nothing tested `fsync`. The harness was written by a model that wrote none of
the code that it first checked. Its record parser follows docs/formats.md, not the node's code.

## Decisions

Only the chosen options were built, so the rejected ones have reasons and no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Power loss | An `LD_PRELOAD` library that keeps an undo log per file and the last synced listing per directory | Hooks in `store/disk.rs` miss fjall and trust the code under test to use them. Truncating to the synced length misses fjall's preallocated journal. FUSE and device-mapper need privileges |
| Network faults | The receiver holds frames, with a due time for each | Sleeping per frame caps throughput at one frame per delay. A TCP proxy cannot see who calls. `tc` needs privileges |
| Checker | Online, per key: the writers that can have won, and when the key was first seen | A general linearizability search is unnecessary for write-once keys |
| Schedule | Rounds of overlapping faults, with full health between rounds | Unbounded faults exceed P4's limit, and then a loss proves nothing |

The library skips the real `fsync` and sleeps 2 ms, so many clusters can share one disk.

## Defects in the product

| How it was found | Defect | Fix |
|---|---|---|
| Seed 129 | fjall 3.1.14 does not sync `keyspaces/` after it creates a keyspace. Power loss on all nodes removed three directories of every replica, and with them all metadata. Earlier seeds dropped only some entries and recovered, which hid it | The store syncs that directory |
| Seed 114 | A leader that can send but not receive suppresses elections with its heartbeats. Metadata was unavailable for the whole 60 s, with 13 of 16 nodes healthy | It moves to the next term after 8 s without a quorum |
| Seed 2 | 18 s of EIO on reads, followed by clean audits, put two honest nodes in quarantine | An error is damage, not a false read |
| Seed 255 | The restart check accepted an old disk that lacked the file of a fully released volume. No data was lost, but the slot stayed active, and a holder without the file refuses to reopen the volume | The check requires that file |
| Seed 0, with aborted uploads and unfinished repairs | Four stopped holders missed a release, and a recovery drew new rows for some slots. One returned file was its slot's most complete one, but its row no longer certified. Every reconciliation marked that slot as lost again, and waited for the range to become decodable | A dropped file yields to one with the final row. A marked range is not awaited once every slot is known to have or lack it |
| Seeds 275 and 279, with dead disks | A node that restarted while the disk of its Raft store was dead created a store on another disk. When the first disk worked again, the node refused to start with two | It creates no store while any data directory is out of use |
| Seeds 321 and 347, with unmounted disks | An unmount prevented the creation of a slot file. After the remount, the node reported that file as lost | It expects only files that it has created |
| Code reading; then seeds 111, 115, 122, 125 and 128 | A second process with a node's certificate replaces its address, so the original stays down after the second has gone | A node that is listed as down at another address registers again |
| Code reading | Repair deliveries were written out of order, so a disk image could have the full length and a hole | They are written in offset order |
| Code reading | A failure time or retry time from a fast clock postponed repair by that clock's error | Probers correct future failure times, and a backward jump clears the backoffs |

Two suspects needed no change. EIO on a plain read does mark the range as damaged, through the gateway. Chain tickets
expire by wall clock, which costs only the help of a node whose clock is 15 minutes ahead.

## Mistakes in the harness

- It took a range as released only if all slots had zeros. An unreachable holder deallocates later, so 5 of the first 30
  schedules failed. It now uses the volume table's list, and zeros anywhere else are a violation.
- It ended bit rot by restoring the bytes. A node that serves a bad record and then proves the good one is, by design, a
  liar. The scrub now repairs the rot.

- It took healthy reports for a healthy cluster, but they lag behind by the probe timeouts. After `OldDisk`, a node on a
  busy machine needed 10 to 25 s to reach its restart check, and counted as up. The next round began, and the short slot
  files were reported as `LostSlot`. The first guess, the power-loss shim, was wrong: no power loss had occurred. The harness
  now requires every node to be ready, and every slot that was logged as lost to be replaced.
- That fix missed `SharedNodeCertificate`, where the killed second process counted as up. The harness now also compares
  each node's registered address with its own, and checks health again after a write.
- It wiped the holders that a recovery had not reached, and then expected `volume release-unreferenced` to succeed. That is refused while a
  volume waits for them, which failed seeds 312, 360, 368 and 375. It now finalizes those volumes, as docs/recovery.md tells an operator to.

## Destroyed records

The harness passed 198 of 200 schedules on a program whose recovery could release a whole volume of acknowledged files. Its clients
never aborted an upload, it accepted an unreadable volume only if no shard was lost, and it trusted the list of released ranges.

| Question | Chosen | Rejected |
|---|---|---|
| A key's current manifest | The latest revision among the copies in slot files, decoded by the rows in their records | `clast stat` has no offsets, and no answer while the catalog lacks the key, which is when a wrong release happens. A hook in the gateway trusts the code under test |
| Holes and truncations | Each second, compare every modified file with the records that it had | The preloaded library cannot see `fallocate`, which rustix calls without the C library. Zeros alone prove nothing, because repair leaves a hole for an undecodable record |
| A release that no holder has carried out | Poll the volume table too | |

The first version kept every range that had ever been released, and failed seed 2 of `LostAllGroups`. The final table did not list that range,
and the record had a write epoch from after the recovery. A recovery without survivors can end a volume before a released tail, so those
offsets are used again. A range now counts only if it was requested after the manifest was decoded.

The faults that destroy one record found it by the hash of a range of its file, which matches no chunk of an interleaved stripe. They
now take its address from the manifest.

## Long runs

All used the small profile on a 32-core machine that also ran a churn test. The first three were stopped for a fix.

| Seeds from | Jobs | Load average | Passed | Failed |
|---|---|---|---|---|
| 100 | 44 | 1,000 | 0 | 101, 103, 105, 114 and 149: early round after `OldDisk`. Six more clusters did not start, because ports collided |
| 100 | 26 | 115 to 220 | 79 | 111, 151, 163 and 170: early round after `SharedNodeCertificate` |
| 200 | 28 | 275 to 445 | 96 | 255: the fully released volume |
| 100 | 28 | 215 to 310 | 200 | None. docs/guarantees.md has the counts |

The last build also caught each of the four planted bugs within one fault.

## Open

- The restart check accepts a file that lacks only a released tail. Reopening the volume then marks the slot as lost, which
  the harness would report as `LostSlot`. No run has shown it. Requiring the full length looked unsafe, because
  `clast cluster recover` also accepts such files, possibly for many slots of one volume.
- Eleven of the 200 schedules took about 6 minutes. In the five that were inspected, `clast dev start` waited for its
  300 s timeout, because the round's other faults left no quorum. The harness now stops waiting after 30 s.

## Second review of tests that changed after a failure

| Test | Verdict |
|---|---|
| Rolling restart, with attempts on alternate gateways | Weaker. It no longer covers a client with one address, and a retry hides an error of one gateway. It could pass although the last gateway never served again, so it now ends with a write and all reads through each gateway |
| Newcomer and coordinator | Stricter: both are killed during a transfer. It no longer pauses a spare node or leaves a running gateway to take over; fault schedules reach those cases only by chance |
| Released ranges | Stricter for zeros outside the volume table's list. It trusts that list, so only the final reads would show a wrong release |
| Bit rot | Stricter: the product must repair every record. No health check followed the last round's scrub, so it now has one |

## Review of the repair tests

Clusters of 15 nodes are needed: with 3 sites a slot cannot leave its site, and two tests take two nodes from one site.
Exempting empty volumes is sound, because only a missing file is excused and I2 requires no record of them. But
`repair_survives_its_newcomer_and_its_coordinator` paused one of two spare nodes, killed one of two gateways and accepted
a finished transfer, so it could pass without interrupting anything. It now stalls the chain with a network fault, and
kills the newcomer that the volume table names together with both gateways.

## The run with stripes

Seeds 250 to 449 on `40a1df3`: 192 passed. None of the eight failures has been run again.

| Seeds | Violation | State |
|---|---|---|
| 365 | A status request panicked while a superseded gateway exited | Fixed |
| 291, 376 | An orphaned staging volume; a race in the checker | [Changed](bugs/seeds-291-376.md) |
| 346, 378 | A kept tail could not be decoded, and slots did not list the damage (I2) | [Fixed](bugs/seed-346.md) |
| 395 | A slot file had 69,632 of 70,656 committed bytes, and was repaired | Two paths to it are [fixed](bugs/seed-346.md#seed-395). Its logs were not kept |
| 366, 372 | A volume stays unreconciled after `LostAllGroups`, which blocks `release-unreferenced` | [Changed](unreconciled-volumes.md#volumes-whose-holders-are-all-back) |

## The runs after the crate split

| Build | Seeds 250 to 449 | Failure |
|---|---|---|
| `24493a69` | 199 passed | 259: a repair deallocated valid records of a staged file. [Changed, with two open gaps](bugs/seed-259.md) |
| `e6996c34` | Stopped after 161, of which 160 passed, 259 among them | 388: `LostSlot` after `ForeignNode` and `UnmountedDisk`. Two seconds after its disk went missing, a node logged a staging volume's file as "lost before its disk returned". Not diagnosed |
