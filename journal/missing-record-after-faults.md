# A slot lacked a record at the end of two fault schedules

**Open, and not diagnosed.** The fault harness found it in seeds 10,122 and 10,135 of `86c82d4`, on an overloaded 32-core machine. For 60 s after the cluster had healed, one active slot had no
record at one offset: slot 5 at offset 226,816 after `LostAllGroups`, and slot 6 at offset 0 after `UndecodableRecord`. No client got a wrong answer.

In the first, the offset is both the end of a released range and the length at an earlier repair. In the second, a scrub had just reported no damage, and an earlier transfer of that volume had met a stalled disk.
So the harness may have read another file than the node serves. The slot files were not kept. No test shows it.

Seed 10,174 failed because a gateway called the data safe while a slot's file was on a dead disk. That volume was empty when the disk died, and was opened again afterwards, so the node had probably
created the same file on another disk. The harness takes the first disk that has a file's name. A stale, empty file of that kind would also explain seed 10,135. Not checked: which of two such files a node serves after a restart.
