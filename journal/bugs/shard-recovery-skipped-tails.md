# A recovery of shards skipped the tails of an old `cluster`

An independent tester (a model) restored an old `cluster` group and destroyed the shards. The recovery reported no loss and dropped the keys beyond the committed
lengths, and `release-unreferenced` then freed their data. Tails were examined only if every shard was open, and the scan ends at the committed length.

Tails are now examined whichever shards are closed. A copy that refers to an uncommitted chunk of the current write epoch proves that `cluster` is old without the help
of any shard, because chunks are committed before their manifest is copied. Any other copy of a closed shard may equally be left by a crash. Its tail is committed as
unreferenced, so that the scan finds it. Restoring `cluster` in that case too would suspend all access after an ordinary power loss.

The holders that lack such a tail get it by repair. An old `cluster` beside current shards now needs a recovery, where gateways used to keep its tails and its revoked keys.

Tests: `recovery_of_shards_restores_an_old_cluster_group` and `recovery_of_shards_keeps_a_tail_with_a_manifest_copy`.
Both fail with the unfixed program.
