# One paused node delays a restarted gateway

Found by an independent tester (a model). While one node was paused, the first read through a restarted gateway took over 4 s. It took 0.2 s before requests
waited for the first check of the metadata's history. No request fails.

The cause, as read from the code: `SlotFileSurvey::add_nodes` waits `LISTING_TIMEOUT` (4 s) for every node, although the check is complete without up to
`tolerance` of them.

The bug is open. `test_paused_node_does_not_delay_a_restarted_gateway` in `tests/test_known_issues_faults.py` shows it, and is expected to fail.
