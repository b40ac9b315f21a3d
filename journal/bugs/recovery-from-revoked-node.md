# A recovery restored a group from a revoked node

An independent tester (a model) revoked a voter and destroyed the replicas of all others. `cluster recover` chose the revoked node as the survivor, and never completed, because the other
nodes refused it. The command starts with a bundle, which has no revocations. The restored group also lacked the revocations of its lost history, so new processes never got them.

The command now asks every node for its stored revocations, which the authority has signed, surveys again if there are any, and commits them once `cluster` is open. That costs one more
survey. If it is killed between the opening and that commit, the revocations must be repeated. Revoked administrator keys are [restored from the nodes](recovery-forgets-removals.md) too.

Test: `revoked_node_is_no_survivor_and_stays_revoked`.
It fails with the unfixed program.
