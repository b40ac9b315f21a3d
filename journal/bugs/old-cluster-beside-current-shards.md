# An old `cluster` group went unnoticed if only copies and withdrawals followed its backup

Found by an independent tester (a model). A withdrawn file was served, a copy in a new bucket got 404, and `cluster recover` found nothing to do. The manifest copies in the tail
referred only to committed chunks, and their shards had them, so they looked like the remains of an interrupted write.

A copy is committed before it is published. So a shard that has published a copy beyond the committed length now proves that `cluster` is old. The comparison already read the
key's state, and costs one more read of `cluster` only if it finds such a copy.

Test: `test_cluster_group_that_lacks_only_a_withdrawal_is_recovered`. It fails with the unfixed program.
