# Integrity: blame, quarantine and the scrub

## The problem

Repair already audited every new slot, so nothing was polluted. But it blamed whichever hop a chain's error named, and
blamed the last edge for every failed audit. A hop that passed audits and lied in the middle of a chain could fail a
repair forever, and a last hop could get honest helpers excluded by inventing errors.

## Only direct answers count

| Option | Why not, or why |
|---|---|
| Believe relayed errors | One liar can accuse any edge upstream of it |
| Each hop signs its output | Names the liar itself, but hashes and signs every batch of every healthy repair. Not built |
| A diagnostic rerun whose output is discarded | A liar behaves during the rerun, and lies again afterwards. Not built |
| Traced runs that also fill the new slot | Chosen. The liar either lets the repair advance or exposes an edge |

The initial design audits both sides of every hop and takes the first bad edge. A proof is 1 MiB per row, so 32 hops
that carry 7 rows would send about 450 MiB. The gateway instead walks upstream from the newcomer, stops at the first hop
that does not blame its input, and audits only that hop's output. The order matters for a second reason: a sender that
is audited after its receiver has retained everything that the receiver saw, so a trace needs no sealing.

## Ways to frame a node or stall a repair

All of these came from reading the code as an adversary. No test had found them.

| Attack | Guard |
|---|---|
| Report a damaged range that ends inside a record. Plans split there, and every honest helper then reports the partial record as damage | A damaged range ends only at a record with a valid tag |
| Report a false end of one chain. The span ended at the minimum over its chains, so the other chains failed their audits | Each chain is audited to its own end |
| Request a range off the record boundaries, so that two honest hops upstream both fail | A traced hop reads its own records before it forwards a request |
| Claim that deliveries fail. A newcomer was given up after two senders did so | It takes more than 10 senders, or the gateway's own failed request |
| As a newcomer, report the staged file lost. That aborts all transfers of the volume, and the node was chosen again | After two interruptions, slots are repaired one at a time |
| Accumulate 11 bad peers against one node over the years | Quarantined and removed peers do not count |
| Tie with an honest node for the most excluded edges, so that the planner drops the wrong one and loses rank | The planner backtracks |

## Quarantine

A quarantined node was not a helper, so quarantining 17 holders, for example after a software bug, would have made
intact data unrepairable. Refusing a quarantine that costs rank would leave a known liar in service. Quarantined nodes
are now simply the most expensive helpers.

The initial design has no rule for a node that lies only to readers. Nodes send reads straight from the page cache, so a
bad record alone does not distinguish rot from a lie. An audit of that record does. One false read may be a flipped bit
in memory, so quarantine takes more than 10 slot files.

A failed proof covers up to 1,024 records. Marking all of them would let one forged record in each of 17 slots block
repair, so the gateway bisects, with a budget of 64 failed proofs.

## Scrub

A cluster-wide pass with a cursor needs someone to start it, and leaves data written just after its start unaudited for
almost two intervals. Sleeping between batches forgets its position in time at each restart. Instead each volume starts
at a fixed phase of the interval, its ID times the golden ratio, and what is due is a function of the clock and the
committed offset.

## Tests

Wrong guess: the first I4 test made nodes report slots lost. Probes deliver those reports up to a second apart, and a
repair took 0.1 s, so a "triple loss" was three single repairs, which showed in the 8 nodes that received rows. The test
now destroys the holders, and 44 nodes receive rows for 10 losses.

## Measurements

| Measurement | Profile | Result |
|---|---|---|
| Highest rank of a chunk at any node, from its own row and the rows that it received, of 32 needed | Default code | 7 for one loss; 14 or 15 for ten losses that include a whole group |
| Polluted slots after one forged repair and after each of three honest ones | Small, 9 slots | 0, 0, 0, 0 with the audit; 1, 3, 3, 5 without |
| The same with six honest repairs | Default code | Always 0 with the audit; 1, 1, 1, 1, 1, 1, 2 without |

With `CLAST_TEST_INJECTION_COUNT=1000`, the test runs the default code on 72 nodes, with 10 colluders drawn anew in each round. On a 32-core machine,
a release build of commit `a47926d` ran all its tests in 80 s. In 16 rounds:

| Measurement | Result |
|---|---|
| Injected faults | 1,049 in repairs, 1,221 in reads and 7 in slot files |
| Wrong reads, polluted slots on honest nodes, unfinished repairs | 0 |
| Quarantines | 54, none of an honest node |

Without the audit, one repair of 19 of 576 slots polluted 5 slots on honest nodes.
