# Shards from a backup went unnoticed beside a current `cluster`

An independent tester (a model) restored only the catalog replicas. Later keys got 404 and accepted other bytes, and an upload that was open in the backup expired, which
freed the completed file. Both proofs of a lost history needed an old `cluster`.

Each shard now counts its changes, and `cluster` records the count with the commit of each manifest copy, which precedes the acknowledgement. Gateways compare the two
before they serve a request, every 2 s, and before an expiry or a release of unreferenced ranges. A reservation carries the count that its sender knows, and a shard that
is behind refuses it. The log index was rejected as the counter, because the elections and rejoins after a restore advance it beyond a few lost entries.

This needs format 16. It costs one more row in each reservation and in each commit of lengths, and one read of each group per gateway every 2 s. A gateway that starts while a
shard has no quorum delays requests for about 10 s. See also [restored-shard-under-running-gateway.md](restored-shard-under-running-gateway.md).

Tests: `old_shards_refuse_requests_until_a_recovery` and `shard_that_lacks_a_copied_reservation_refuses_changes_until_its_recovery`.
The first fails with the unfixed program.
