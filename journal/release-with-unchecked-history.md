# Space was freed while the proof of old metadata was on absent nodes

Found by code review. With every group restored from one backup, only slot files show that keys are missing. While their holders were down,
`release-unreferenced` freed marked ranges, and a client's abort freed the parts of an upload that had been completed after the backup. Expiry waited for
the holders of known volumes, but not for empty nodes, which may hold a newer volume, nor for a disk that was not mounted.

All three now need a check that rules a lost change out. Its manifest copy would be in every slot of a volume. A known volume is ruled out by more files
without a tail than the tolerance, or by enough files to decode the tail. An unknown one is ruled out if so few nodes are absent that more of its holders than the
tolerance have answered. A node that lacks a file of its slots counts as absent. A volume ID that the table lacks is now a proof too, because repairs
can use up the generations that were the only one.

The cost: a gateway that starts while 38 nodes, or most holders of a volume, are absent frees no chunks until they return or are being removed. Nothing can tell
destroyed nodes from absent ones, so `volume finalize` and `--ignore-absent-nodes` take the operator's word.

Two cases remain. If all holders of the newer volumes joined after the backup, no reachable process has a trace of them. And a volume that is created while
they are absent can take the ID and the generations of theirs, which erases the proof. Refusing new volumes then was rejected: without a sign of the
restore, it would stop the writes of a large cluster whenever a gateway starts during the outage of a site.

Test: `test_nothing_is_freed_while_absent_nodes_may_have_newer_files`. It fails with the unfixed program.
