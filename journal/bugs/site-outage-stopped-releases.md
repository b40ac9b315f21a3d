# A gateway that started during a site outage freed no space

An independent tester (a model) restarted a gateway while 6 nodes of the small profile were down, which is 38 of the default one. It released nothing and expired no upload, because
[those nodes could be all holders of a volume](release-with-unchecked-history.md) that restored metadata lacks.

The volume marks now rule that out: the gateway asks every running node, and needs more marks than the tolerance, none of which names an unknown volume. Three changes make that sound:

- A gateway stores the mark on a majority of the voters before its first append to a new volume. It waits at most 1 s, so hung data disks cannot stop writes.
- One gateway also sends it to all other nodes, because the voters of a backup may since have been replaced.
- A gateway signs no mark while its view is of an earlier recovery epoch than its history. By code review, that could have become a false proof; no test shows this race.

It costs one synced write on the path of a new volume, and one per node at most every 5 s while volumes are created. The wait remains for a known volume with nearly all holders absent, and before format 17.

`test_gateway_that_starts_without_many_nodes_frees_space` was seen to fail with the unfixed program.
