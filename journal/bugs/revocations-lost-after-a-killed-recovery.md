# A recovery could leave certificate revocations out of `cluster`

An independent tester (a model) found by reading that `cluster recover` commits the revocations that it has collected from the nodes only after it has opened `cluster`, which refuses that command before.
If it is killed in between, a repeated run finds nothing to recover. The nodes keep their lists, but a new gateway or a node with an empty disk never gets one, and accepts the revoked certificate.
A revocation that only absent nodes had stored was lost in the same way.

After a recovery, each gateway now asks every node for its revocations, again after each restart of that node, and commits those that the authority has signed and `cluster` lacks. That needs no new format.
Cost: one request for each node, gateway and restart.

Test: `revocation_that_the_recovery_did_not_commit_is_restored_from_a_node`, which was seen to fail with the unfixed program. It reaches the state with an absent node; the kill itself was not reproduced.
