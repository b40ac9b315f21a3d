# `/health` ignored hung metadata disks of an idle shard

An independent tester (a model) hung the disks of 5 of 9 voters. Status showed a quorum margin of -1 and an upload got 503, but `/health` stayed 200. It only read from the shards, which needs no disk write,
and asked their leaders about full disks. It did not ask a leader that it reached through a relay.

`/health` now has the voters sync the test write that status uses, and stops waiting once every group has a majority. It fails if a group has none and one of its voters reports a failure. A follower passes the
question about full disks to its leader.

The cost is one call and one sync per voting node, at most every 5 s for each gateway whose `/health` is polled. The first answer after the disks hang takes 3 s.

`test_health_check_fails_while_most_disks_of_an_idle_shard_hang` and the relayed part of `test_health_checks_fail_while_full_metadata_disks_refuse_uploads` were seen to fail on the unfixed program.
