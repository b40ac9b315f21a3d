# Late mounts hid the only current metadata

An independent tester (a model) started nodes before their data and metadata disks were mounted. Each voted from a new store below the empty mount point, which the mount then hid. After every site had
done so, a restart of the cluster left no group with a leader.

The only record of the metadata disk was in the data directories. Nothing noticed the later mount, so new replicas went into the real store beside its old ones, and the next start kept whichever was listed first.

The record now has a copy beside the disk list, and a node that can read no record and has no data directory creates no store. The Raft host compares its directory's device and inode every second, and before it
creates or replaces a replica. Of two replicas of a group, the more advanced log is kept.

A node whose store was missing also never voted again until a restart, and opened no returning data disk before it had registered, which needs a quorum. It now restarts its Raft host and its RPC server within
the process when the store or such a disk is back. That closes its connections and seals its volumes once, as a restart does. It never creates a store after it has had one.

`tests/test_late_mounts.py`, `no_store_is_created_while_no_record_can_be_read` and `of_several_replicas_of_a_group_the_most_advanced_one_is_kept` show it. The first test of that file was seen to fail on the unfixed program.
