# Memory that grows with the number of files

Open. Code review found two exceptions to the goal that nothing in memory grows per file. Neither loses data or gives a wrong answer.

**Withdrawn names in gateways.** A gateway must refuse every withdrawn key, and a read with a cached manifest asks no metadata group. It therefore has to tell *w* withdrawn keys
from all others by itself, which takes at least one bit for each. These designs were considered, and not built:

| Design | Why it does not fit |
|---|---|
| Hashes instead of names | Still grows per withdrawal, and a collision closes another file |
| A filter of fixed size, with a lookup for each hit | Once it fills, every read needs the `cluster` group, and fails while that has no leader |
| The flag in the cached manifest, with the cache cleared by each withdrawal | The shard does not know the withdrawal of an absent key, or one that it has lost. Only the copy in `cluster` closes those |
| A set on disk | A gateway needs no disk of its own |

The set grows only with an administrator's single withdrawals, not with the archive.

**Table indices in replicas.** lsm-tree 3.1.14 loads the top level of a partitioned index when it opens a table (`TwoLevelBlockIndex`), whatever the pinning policy. Its only alternative is an unpartitioned
index in the block cache, of which one miss loads the whole index of a table. Larger blocks have [already](metadata-scale.md) cut the top level to 0.7 bytes per file. Removing the rest needs a change of that library.
