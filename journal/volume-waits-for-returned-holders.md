# A volume stayed unreconciled in two simulated schedules

**Open.** The simulation found both in a build of `86c82d4`. The reconciler kept logging "no node has shown the file that these slots had before the recovery". No test shows either.

**Seed 9212.** `cluster` was recovered from a stale survivor without seven holders. They all returned with their disks, one after another, while repairs replaced their slots. The volume went on waiting
for slots 6, 7 and 8. The cause is unknown.

**Seed 7067.** The round after a recovery wiped three holders, 2 s after the last absent one had returned. The reconciler then waited for their files, which is documented and needs `clast volume finalize`.
The simulation runs that command only within a disaster. Why the earlier round counted as healed before the volume was reconciled has not been examined.
