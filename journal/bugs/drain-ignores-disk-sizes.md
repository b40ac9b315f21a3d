# A drain is accepted although no disk can take a slot

An independent tester (a model) gave the only spare node 8 disks of 20 MiB, and drained a node with slots of 24 MiB. The command was accepted, and the volumes stayed stuck. Nothing is lost.

**Open; no fix was tried.** `can_store` in `clast-planner` compares a slot with the node's total free space, because the node table has no figure for single disks.
`test_drain_is_refused_if_no_disk_can_take_a_slot` is expected to fail.
