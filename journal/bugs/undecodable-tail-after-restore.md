# Keys in an undecodable tail got 404 after a restore

Found by code review. With every group restored from one backup, a key that was written later has its manifest copy beyond the committed length of a volume. While too few holders
ran to decode that copy, the key got 404 and accepted other bytes.

An interrupted write leaves the same tail, and nobody can tell the two apart without decoding it. A gateway now gives 503 for every answer that depends on an absence, but only if all of this is true:

- More slots have failed than the tolerance, so no promise of availability applies, and at most that many running holders lack the tail.
- An audit finds a manifest copy in the tail. One file is enough, because tags prove the kind of a record.
- Most voters of `cluster` have started since the holders opened their files. A restore stops all of them. Nodes report both durations from format 18, so no clocks are compared.

It does not repair that volume meanwhile, because new files would supersede the evidence.

The cost: after a crash of the whole cluster during a write, a gateway that starts without 11 or more holders of that volume refuses listings, queries and new keys until they return, are
being removed, or [the volume is finalized](suspected-tail-without-exit.md). Known keys stay readable, also one that the lost history withdrew.

If no holder of the volume ran, the key still got 404. [A later rule](../refusing-what-cannot-be-ruled-out.md) refuses that case too.

`test_key_in_an_undecodable_tail_is_not_denied_after_a_restore` was seen to fail with the unfixed program. `test_tail_of_an_interrupted_write_causes_no_refusal` checks the other side.
