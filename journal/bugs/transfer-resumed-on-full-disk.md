# A transfer that had filled its disk was resumed there forever

An independent tester (a model) replaced a disk of a node whose other disks were nearly full, in a cluster without a spare node. Half of the volumes stayed degraded, with room on the new disk.

The node drew a disk by its free space, without regard to the length of the slot. After the failure, the coordinator found no other newcomer and kept the transfer, and each retry resumed the same file.

A node now draws among the disks that have room for the volume's length, and otherwise takes the emptiest. It also reports the usable space of each disk. If every newcomer of a volume has failed and no other qualifies,
the coordinator asks for that report, and aborts the transfers if the slot fits on one disk but not on another. A transfer that failed for another reason on such a node is then repeated from its start.

`test_transfer_that_fills_its_disk_starts_again_on_another` fails on `f030bcc`. `new_file_gets_a_directory_with_room_for_it_or_else_the_emptiest` tests the draw.
