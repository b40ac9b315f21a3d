# A restarted node counted for 30 s before it had checked its slots

Found by code review. A node that restarts before it is listed as down, or whose restart check is slow, answers probes with "not ready". Only 15 such answers made it suspect, so its slots
counted for 30 s, although its disk might be an old one.

Four answers now suffice, which is within the time that the detection of a hung node can take. The count restarts when the node registers. The cost: a node that needs over 6 s for either step is listed as down until it is.

The test is `a_node_that_has_not_checked_its_slots_for_four_probes_is_suspect`, which failed without the fix.

That delay applies only to status, which follows the failure detector, and is the stated limit of I2. `ok-to-stop` probes every node, and counts neither one that is not ready nor the slots that a ready one reports as lost.
`test_old_disk_counts_neither_before_nor_after_its_restart_check` repeats it throughout such a restart, and needed no change of the program.
