# An acknowledged loss raised the alert of a blocked drain

An independent tester (a model) acknowledged the loss of a volume, and `ClastDrainBlocked` became active. The rule took every stuck volume
that is not unrepairable for a drain.

It now also needs a node in `clast_cluster_nodes_draining`. `tests/test_monitoring.py` checks only that the metric exists and that the rule
evaluates.
