# One start without a data directory left a second Raft store

An independent tester (a model) started every node once without its first data directory. Each created an empty store in the second, and with the right configuration none started again. The error advised keeping the
store that was used last, which was the empty one.

The node cannot refuse the first start, because removing a failed disk from `data_directories` is the documented way to run without it. It now renames a store that has no replica, damaged copy or tombstone to `raft.unused-*`
if it finds another. Such a store has never voted, so the other is as current as after a downtime.

Two stores that have both had replicas are still an error, because they may be on different file systems and each may have the only current replica of a group. The error now says how to keep the replicas of both.

`a_store_that_has_never_had_a_replica_gives_way_to_the_other` shows it.
