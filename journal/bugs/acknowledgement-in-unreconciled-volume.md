# A repeated write was acknowledged while a reconciliation displaced a slot

Found by the simulation (seed 2694 of 7ce31d7). After a recovery without six holders, a repeated write was acknowledged although one slot of its manifest copy was lost (P1, W2, I8).

The copy was in an unreconciled volume, whose missing slots had been repaired. One repair chose a node that had just returned with the original, longer file of another slot. All nine holders
confirmed the record to the write. The reconciler then adopted the original file, and since a node holds only one slot (I3), the repaired slot became lost without any failure. A returning file
with another row can displace a slot in the same way (I1), so no choice of files avoids this.

A chunk in an unreconciled volume now counts as degraded. A repeated write, a copy or a completion stores it again in an ordinary volume, and `clast verify` reports reduced redundancy
until the volume is reconciled. The cost is that a server-side copy of such a file takes space.

Test: `repeated_write_does_not_rely_on_the_slots_of_an_unreconciled_volume`, seen to fail without the fix.
