# A restarted node counted for 30 s before it had checked its slots

Found by code review. A node that restarts before it is listed as down, or whose restart check is slow, answers probes with "not ready". Only 15 such answers made it suspect, so its slots
counted for 30 s, although its disk might be an old one.

Four answers now suffice, which is within the time that the detection of a hung node can take. The count restarts when the node registers. The cost: a node that needs over 6 s for either step is listed as down until it is.

The test is `a_node_that_has_not_checked_its_slots_for_four_probes_is_suspect`, which failed without the fix.
