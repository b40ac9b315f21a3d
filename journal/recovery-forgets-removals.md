# A recovery forgets the removal of a node

Found by an independent tester (a model). After `cluster remove` and a recovery of `cluster` without a survivor, the removed node became an active member as
soon as it started.

The cause, as read from the code: only `cluster` stores removals, and the node's certificate stays valid.

The bug is open. `test_removed_node_stays_removed_after_a_recovery` in `tests/test_known_issues_recovery.py` shows it, and is expected to fail.
