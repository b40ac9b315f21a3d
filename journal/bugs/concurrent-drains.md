# Concurrent drains stopped all writes

Two independent testers (models) drained or removed two nodes at once, in a cluster with one spare node. Both commands succeeded, and every
PUT got 503. Each checked a view, and then committed with a condition on its own node only.

From format 16 on, `ChangeMembership` names the nodes that were active in the checked view, and changes all requested nodes or none. After a
conflict the gateway checks again. The command grows by one ID per node.

`test_only_one_drain_takes_the_last_spare_node` failed without the fix. `change_of_membership_needs_the_nodes_that_its_check_counted_on`
tests the state machine.
