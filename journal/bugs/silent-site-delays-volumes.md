# An unreachable site delayed every new volume

Found by an independent tester (a model). The link from a gateway to a site of 39 nodes failed, while other gateways still reached it. Each staging volume then took 20 to 44 s to open.

A candidate's silent holders became suspects after a 4 s timeout, and the next candidate got other nodes of the same site, until all of them were suspects. Now, if at least three holders of a site were probed and none answered, the
remaining candidates of that volume avoid the site, unless they need it. A new volume still waits for one timeout.

`site_is_silent_if_several_of_its_nodes_were_probed_and_none_answered` tests the rule. No test of the suite shows the delay, which needs over 50 nodes. In the tester's case, a part now takes 5 s.
