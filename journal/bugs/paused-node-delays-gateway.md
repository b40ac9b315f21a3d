# One paused node delayed a restarted gateway

Found by an independent tester (a model). While one node was paused, the first read through a restarted gateway took over 4 s. Requests wait for the first check of the metadata's history, and that waited
`LISTING_TIMEOUT` for every node, although it is complete without up to `tolerance` of them.

Once all but `tolerance` nodes of the node table have answered, the first round now waits only 0.5 s for the others. They count as absent, and the next round lists them with the full timeout.

`test_paused_node_does_not_delay_a_restarted_gateway` was an expected failure before. It now repeats the restart until two in a row are faster than the timeout, because a busy machine can slow any single one.
