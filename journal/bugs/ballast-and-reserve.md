# The ballast frees nothing once ext4's reserve is full

Open. Found by code review. ext4 lets an ordinary user allocate a block only while more than the reserve is free. If root has filled the reserve, the blocks of a deleted ballast return to it, and the node still cannot write.

An unprivileged process has no way to new blocks in that state:

| Option | Why not |
|---|---|
| A ballast as large as the reserve | It would take 25 GB of a 500 GB disk, and root could fill that too |
| Overwrite the ballast's own blocks | The storage engine creates its journals and tables as new files |
| `AmbientCapabilities=CAP_SYS_RESOURCE` in the unit | That should open the reserve to the node, but also lets it exceed quotas and resource limits. The test machine lacks that capability, so it could not be tried |

`tune2fs -g clast DEVICE` lets the node's group use the reserve, and docs/consensus.md advises it. `test_ballast_frees_space_after_the_reserve_has_been_filled` shows the bug, and is expected to fail.
