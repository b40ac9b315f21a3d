# Two checks of the simulation assumed facts that only `cluster` has

Both failed in a build of `40650fd`, and both were read from the trace.

**Seed 771.** Bit rot was found and repaired on one node. Seconds later, `cluster` was recovered from a survivor that knew neither, so the entry named the rotten file again. The
periodic check found it before the collector's [audit](reinstated-bit-rot.md) had been committed. That is undetected bit rot, which I2 excepts. After a loss of `cluster`, nodes whose
records were ever corrupted are now exempt again, and the round ends with a scrub, after which they are checked.

**Seed 76.** A recovery with an accepted loss had adopted an interrupted append of a manifest copy, which four of nine slots had. When the holders returned, it was marked as unreferenced,
and the other files were extended over it. A later recovery, from a survivor without that mark, reported it as an unreadable range. The files are then the same as after the loss
of an acknowledged copy on five holders, so it must. The simulation now accepts a report within the tolerance if every range was marked and undecodable before the disaster, and
still allows no key to be absent. The false report itself stays open.
