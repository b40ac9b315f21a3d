# A repeated write was acknowledged beside a degraded revision

Found by the simulation (`LostSlot`, seed 180 of the test suite), which is also its only test.

Two gateways repeated the write of one key. The first stored new chunks and proposed a revision, just as three holders were killed and given old disks. Its command
took effect a second later, after an election. The second gateway was verifying the original chunks meanwhile, and acknowledged while that revision was pending.
The first one published the revision, found it degraded, and replaced it 0.15 s later. No read failed.

A write that has verified a key's records now reads the key again, and starts over if it has changed. That costs one catalog query for each write that audits stored records.

A revision that is reserved after this query can still be degraded for a moment. Closing that would need a check of the holders between a reservation and its
publication, and a way to give up a reservation.
