# Space was freed while the proof of old metadata was on absent nodes

Found by code review. With every group restored from one backup, only slot files show that keys are missing. While their holders were down,
`release-unreferenced` freed marked ranges, and a client's abort freed the parts of an upload that had been completed after the backup. Expiry waited for
the holders of known volumes, but not for empty nodes, which may hold a newer volume, nor for a disk that was not mounted.

All three now need a check that rules a lost change out. Its manifest copy would be in every slot of a volume. A known volume is ruled out by more files
without a tail than the tolerance, or by enough files to decode the tail. An unknown one is ruled out if so few nodes are absent that more of its holders than the
tolerance have answered. A node that lacks a file of its slots counts as absent. A volume ID that the table lacks is now a proof too, because repairs
can use up the generations that were the only one.

The cost: a gateway that starts while most holders of a volume are absent frees no chunks until they return or are being removed. [Other absent nodes](site-outage-stopped-releases.md) matter only without volume marks. An independent tester (a model) found that nothing reported this, so
status now has a notice. Nothing can tell
destroyed nodes from absent ones, so `volume finalize` and `--ignore-absent-nodes` take the operator's word.

That left two cases. If all holders of the newer volumes joined after the backup, no known node had a trace of them. And a volume that was created while they were absent
took the ID and the generations of theirs, which erased the proof and lost their keys. From format 17, gateways therefore store a signed mark of the newest volume in the data
directories of the voters of `cluster`, a majority of which a restore needs. It costs one synced write per voter and volume.

Keys in the tail of a known volume [get 503](undecodable-tail-after-restore.md) while too few of its holders are up to decode it.

Tests: `test_nothing_is_freed_while_absent_nodes_may_have_newer_files` and `test_backup_is_detected_without_the_files_of_newer_volumes`. The first was seen to fail with the unfixed program; the second waits for marks, which that program does not write.
