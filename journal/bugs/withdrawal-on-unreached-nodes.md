# A recovery that reaches no node with a withdrawal serves the file

Found by code review. A withdrawal is in its shard, in `cluster`, in a manifest copy and on every node that ran after it. A recovery that reached none of these served the file until the
volume with that copy returned, which may be never, although any one returning node had the withdrawal.

After a recovery of `cluster`, each gateway now lists the restrictions of every node once, as soon as that node is up, and restores the withdrawals. That costs one listing per node
and gateway start. `test_withdrawal_returns_with_the_only_node_that_has_it` was seen to fail with the unfixed program.

The time until such a node returns stays open, and no fix exists. Let the reachable nodes be those that stopped before the withdrawal. Their disks are then byte for byte the same as in a
history without the withdrawal, in which a recovery must serve the file. Any program acts alike in both. Failing `withdraw` while the file's holders are down would change its exit
status, but not what they serve. So the recovery suspends all access, and the operator can repeat the withdrawal before resuming it.

That needs enough holders to decode the file, all of which were down from the withdrawal until the failure. If they return after the recovery instead, with the withdrawal, the file is readable for the second or so that the listing takes.

That conclusion overlooked that a recovery may [refuse both histories](../refusing-what-cannot-be-ruled-out.md).
