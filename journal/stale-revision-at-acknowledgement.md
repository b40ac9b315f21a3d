# A concurrent revision can be degraded when a repeated write is acknowledged

Open. The simulation found it once (`LostSlot`), in a build that no longer exists, so it has no seed and no test.

Two gateways repeated the write of one key. The first stored new chunks and proposed a revision, just as three holders were killed and given old disks. Its command
took effect a second later, after an election. The second gateway had verified the original chunks meanwhile, and acknowledged while that revision was pending.
The first one published the revision, found it degraded, and replaced it 0.15 s later.

No read failed. For that time the key had less redundancy than the acknowledgement promised. A fix would check the holders again between the reservation of a revision and its
publication, and give up a degraded revision of a key that is complete.
