# `/health` ignores hung metadata disks of an idle shard

Open, without a test. An independent tester (a model) hung the disks of 5 of 9 voters. Status showed a quorum margin of -1 and an upload got 503, but `/health` stayed 200.
`check_ready` asks leaders only about full disks, and by reading it does not ask one that is reached through a relay.
