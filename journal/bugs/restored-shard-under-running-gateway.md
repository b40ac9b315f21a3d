# A running gateway answered from a restored shard

Found by code review. Gateways compared the shards with their recorded positions only every 2 s. Until then, a shard from a backup gave 404 and short
listings, and accepted a reservation from a gateway that had not yet learned the latest position. The same held for a shard that gained its quorum after a
gateway's first check, and it lasted for as long as `cluster` was unavailable.

A restore restarts the replicas, so it ends a leadership. Each command and linearizable query now names the leadership under which its gateway compared the
shard: the term, and a random number of the running replica, because a restore can repeat terms and replica IDs. Any other leader refuses the request. The
gateway then reads the recorded position, compares, and repeats it. Reading `cluster` before every request was rejected for its load on that group.

The cost is two more reads per gateway and election. A shard that elects a leader while `cluster` is unavailable answers only for published keys until
`cluster` returns. A leader of an earlier release ignores the field.

The first check of a gateway has no time limit beyond those of its calls. That is kept: ending it early would serve requests while a proof is being read.

Test: `test_running_gateway_uses_no_restored_shard_before_comparing_it`. It fails with the unfixed program.
