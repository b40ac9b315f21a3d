# Only one gateway knew that a shard failed a query

Code review found this. A gateway remembers the queries that a leader has refused, and repeated them only for its own status reports. The other gateways said "safe".

Each gateway now repeats such queries every 2 s, and reports the error with its lease while the group answers other queries. Status and `ok-to-stop` on any gateway
include it. That needs format 16. The cost: after the cause has ended, the other gateways keep the verdict `unknown` for a few more seconds.

The test is `every_gateway_knows_that_a_shard_fails_a_query`, which failed without the fix.

A row that cannot be decoded is [no damage](../replica-damage.md), because it may be the same on every replica. If it differed, its replica was replaced only at the next periodic comparison. A leader whose query meets such a row
now starts a comparison at once, with the usual backoff if the replicas agree. The test is `a_leader_whose_query_meets_a_corrupt_row_is_compared_and_rebuilt`, which failed without the fix.
