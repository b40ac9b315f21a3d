# A recovery forgot the removal of a node, and the revocation of an administrator key

Found by an independent tester (a model). After a recovery of `cluster` without a survivor, a removed node became a member as soon as it started. Code review
added that `admin_key_file` installed a revoked key again. Only `cluster` stored either decision.

Gateways now sign these *restrictions*, and the withdrawals, and deliver them to every running node, which keeps them in each data directory. A recovery collects them, and
one honest node is enough. A marker on the removed node itself was rejected, because a node that is down never learns of its removal. A gateway cannot revoke a certificate.

This needs format 17. It costs one request to every node per gateway and restriction, and all of them again after a restart of either. `withdraw` and `key revoke` wait up to 2 s for
the delivery; a removal is delivered about 1 s after it ends. A survivor that still lists the node gets it as being removed.

Tests: `test_removed_node_stays_removed_after_a_recovery` and `test_withdrawal_and_revocation_survive_without_any_other_record`. Both fail with the unfixed program.
