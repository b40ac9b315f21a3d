# A recovery of `cluster` trusted old shards

An independent tester (a model) restored a backup in which a shard had a quorum and `cluster` had none. The recovery reported no loss, and that
shard's later keys got 404 and accepted other bytes. The search for a lost history ran only with an open `cluster`, the restore of the volume table erased
both of its proofs, and the scan dropped the copies of open shards.

The scan now compares each copy of an open shard with that shard. If it lacks one, every open group is fenced and the recovery starts again. Inserting the copy
into the open shard would not do: the shard would keep uploads that were completed later, and its release queues. With a quorum in every group, the command runs
the same scan without changing anything.

A recovery of `cluster` alone now reads every manifest copy, and makes one linearizable read for each. `--skip-release-scan` still scans the volumes that the survivor lacked
or had shorter. On a healthy cluster, `cluster recover` takes as long as a scan before it says that there is nothing to do.

Tests: `recovery_of_cluster_restores_old_shards` and `manifest_copies_reveal_old_shards_of_which_cluster_has_no_record`.
Both fail with the unfixed program.
