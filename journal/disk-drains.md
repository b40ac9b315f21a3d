# Draining one disk

No command emptied one disk. The runbook had the operator pull it, which degraded every volume with a slot there: about 600 at ten years, for hours.

The volume table names the node of a slot, but not its disk. A node chooses the disk when it creates the file, and an operator may move files between the directories of a stopped node.

| Option | Why not, or why |
|---|---|
| The node copies the files to its other disks | It needs no gateway, but a node whose 19 disks are over 95% full has no room. It would also need a second, unaudited way to replace a file under readers, writers and crashes |
| Each slot in the volume table names its disk | 7 million more fields, a backfill, and a commit whenever a file is moved by hand or created again. Nothing else reads them between drains |
| **The node reports the files of its draining disks** | It already reports the files of a disk that is down. The planner asks `Slot::is_draining`, and the rest is the move that drains a node, with its audit, its rates and its resumption |

Only the last was built, so these are arguments and not measurements.

- **The node table has the intent, and the node reads it.** A gateway only asks the node to read it again, when a probe shows that they differ. A request that carried the list could arrive late, and put a disk back into
  service that the operator had been told to pull.
- **A move needs no commit of the list.** The list is replaced only when it gains a file, so a drain costs about three commits: the request, the node's confirmation, and the empty disk. The files that have left are the progress.
- **"Safe" needs both sides.** The volume table must list none of the reported files, and the node must report no slot file at all. The first alone would trust a list that can lack a volume which is just being created.
- **A draining disk leaves the node's capacity.** Otherwise rebalancing would fill the other disks with its share. Until the slots have left, the node then looks overloaded, so it is no source of balancing moves.
- **The Raft store counts.** Without `metadata_directory` it is on a data disk, and pulling that would cost a vote in every group. The node is not eligible as a voter while that disk drains.
- **The time left is per node.** The cluster's repair rate would give a small drain the speed of a large join. Each gateway compares its views every 5 s, and keeps a decaying mean of the bytes that leave and reach each node.
  A slot counts at its commit, so the mean covers 10 minutes.

An independent tester (a model) found no loss under load and kills. It did find that status never advised `activate --disk` after a node had lost its only other disk.

## In the fault harness

`DrainDisks` and `JoinNodes` overlap with any other fault, and `InterruptedDrains` and `InterruptedJoins` aim kills, power loss, full disks and forgeries at the nodes of a running move.
A drained disk is then destroyed under a running node that may not report a loss.
