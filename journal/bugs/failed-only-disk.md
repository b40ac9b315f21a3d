# The failure of a node's only disk waited for the repair delay

An independent tester (a model) shut down the file system of a node's only data disk. Its slots were repaired only after `repair_delay`, because such a node is not ready, and gateways committed the lost slots of ready nodes only.

They now also commit those of a node whose disks have all failed. They do so once format 16 is active, because an earlier program also fails a disk that merely denies access.

`test_the_slots_of_the_only_disk_of_a_node_are_repaired_when_it_fails` in `tests/test_disk_errors.py` shows it. It was seen to fail on the unfixed program.
