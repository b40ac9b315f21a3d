# Metadata state machines

## Duplicate commands

The Raft client retries after a failover, and a paused gateway can deliver a command much later.
Three duplicates would lose data:

- A repeated create or reopen that returns the volume's *current* entry can give its sender another
  gateway's write epoch, so two writers would use one address.
- A repeated part upload can bring back a part whose chunks were released when it was replaced.
- A transfer or append that was acknowledged before a node restarted on an old disk can commit
  after the node's restart check. Registration therefore seals that node's volumes and aborts
  transfers to it.

We considered one table of recent request IDs and responses for all commands, and did not build it.
It needs an expiry rule, and a duplicate that arrives after expiry still needs a fence. Each command
is fenced by the state that it changes instead. The cost is one permanent row per volume and per
closed upload.

The test transport applies every command twice and compares the responses. Tests also replay the
whole history in reverse and check that the revision has not moved.

A first version of the site limit counted sites. The first node of a fifth site would then have
stopped all writes, because 4 x 10 + 1 < 48. The limit now applies once the nodes can satisfy it.

## Replicating the volume table

A snapshot plus a bounded log of deltas needs two formats and a fallback for a slow reader. A log
with one row per entity, moved to the end on each change, needs neither: the first load is a read
from revision 0. The committed length is a separate entity, so an advance and the refresh after it
return 95 bytes, where a volume entry takes about 2,000. docs/metadata.md has the current figures.

## Storage engine settings

With fjall's default options, the first load of 14,000 volumes took 4.75 s and a node's restart
49 ms (249 slots), and the benchmark had not reached 140,000 volumes when it was stopped after about
6.5 minutes. By default fjall does not partition the filters and indices of its first three levels.
Our guess, not confirmed by a profile, was that these blocks do not stay in a 16 MiB sharded cache.
Partitioning them at every level gave 1.39 s and 9 ms (214 slots). The median advance and refresh
went from 32 to 51 microseconds. Each figure is one run of the dev profile on a busy 8-core machine.

## Open problems

- Each repair or release rewrites the whole volume entry, including its released ranges.
