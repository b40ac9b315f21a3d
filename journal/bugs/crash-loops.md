# A node that kept restarting was never repaired

An independent tester (a model) restarted a node every 12 s with a `repair_delay` of 20 s. It was down nearly all the time and kept its slots, because each registration ended its outage.

Each gateway now counts a node's time down, subtracts its time up, and caps the sum at `repair_delay`. One of them moves the start of a repeated outage back by that sum, with the command that probers already use,
so no format changes. Maintenance windows do not count.

The cost: a node that fails again soon after a long outage is repaired sooner, and is listed as down since up to `repair_delay` before its last failure. The sums are in memory, so a gateway that restarts counts from zero.

`outages_add_up_unless_the_node_is_up_for_as_long_or_in_maintenance` tests the rule, and the tester's script passes.

## Each restart aborted the transfer

An independent tester (a model) showed that this only started the repair. Each registration of the node made the plan obsolete and dropped its checkpoints, so a slot whose
transfer takes longer than one outage was never rebuilt: seven transfers began from zero in 101 s.

A node is now *unstable* from its second outage until its sum is zero. Its return ends no transfer that replaces it, unless the transfer omits a range. An interrupted one
resumes as a move. An unstable node is also no destination of moves, and the last choice of a repair. The cost is that the transfers under way complete although such a node has recovered.

`test_node_in_a_crash_loop_is_replaced_although_the_transfer_outlasts_each_outage` was seen to fail on the unfixed program.
