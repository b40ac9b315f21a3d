# Ten years of metadata

The earlier benchmark gave all volumes one matrix. After years of repair nearly every volume has its own, so it understated
the table: 140,000 volumes take about 500 MiB on the wire, not 274 MB. It also ran no gateway, and so missed the worst
problem, the gateway's own loops. docs/metadata.md has the current benchmark and its figures.

## The gateway

One run each on an overloaded 8-core machine, so only CPU time and sizes are given. The two builds also differ in their
allocator.

| Volumes | 14,000, before | 14,000, after | 140,000, before | Cause of the difference |
|---|---|---|---|---|
| Table on the wire | 49.6 MiB | 10.0 MiB | | LZ4 over each page |
| Start-up, CPU | 0.56 s | 0.50 s | 6.4 s | |
| First 12 s, CPU | 1.64 s | 0.90 s | 11.9 s | Readable nodes in a hash set; each site's imbalance computed once |
| Next 12 s, CPU | 0.49 s | 0.30 s | 8.4 s | The same, and a cheaper scrub scan |
| Status report, CPU | 120 ms | 30 ms | 2.6 s | Healthy volumes skip the analysis |
| Queueing after 20 deaths, CPU | 1.32 s | 0.62 s | | |
| ... longest time without yielding | 220 ms | 25 ms | | Scans yield |
| Memory | 80 MiB | 67 MiB | 739 MiB | Slots of 24 bytes, not 40; no index by node |

The index of each node's volumes had 6.7 million entries, and 20 deaths touch 85% of the volumes anyway, so a scan replaced
it. A packed format for slots and matrices was considered; compression removes the same redundancy with no second format.

The scrub scanned every slot of every volume after each task, which is quadratic when many volumes are due. It now keeps a
queue between scans. That case was found by reading and is not measured.

Each page of the table took a quorum round, about 820 in all, which would be 25 s more at 30 ms between sites. Only the first
needs one.

## The store

- With two workers, 27% of the CPU time of loading was fjall's first worker passing a compaction request back into its own
  queue while the second compacted. One worker avoids that but can block on its own full queue, so there are three.
- fjall compresses only from its third level, so a shard below a few GB took 2.5 kB per file. All levels are compressed now.
- The top level of each table's partitioned index and filter is always in memory, whatever the pinning policy. Blocks of
  16 KiB instead of 4 make the index a quarter as large. Both settings apply to keyspaces that are created from now on.
- A replica could keep 900 table files open, and now keeps 256.

## Listing

Every shard returned a whole page. With each returning its share, a page of keys from 8 shards went from 26 to 12 ms. A page
of common prefixes still costs 1,000 seeks in every shard, because every shard has keys under every prefix. It went from 164
to 423 ms in these noisy runs; larger, compressed blocks make a seek dearer, and the first round is wasted.

## The shard count

At 1.3 kB per file, 2.9 billion files make replicas of 234, 117 or 58 GB with 16, 32 or 64 shards. Every listing and time
query costs a quorum round in every shard, and 32 shards already give each of 48 nodes 16 seats and 68 threads. 32 is the
smallest of these for which a node's two seats fill less than half of a 500 GB SSD.

Memory still grows with files: in two full tables, 65 kB of 116 MB were pinned index. Removing that needs a change in fjall.

## Loading the benchmark

With one request per manifest, 2 million took 177 s on 32 cores, and a profile showed thread wake-ups first. A log entry now
carries 64 files, which each replica passes to the real machine one by one.

Replacing a shard's leader took 10.6 s for 70 MiB in one run and 1.4 s for 60 MiB in another. The clock probably started early
in the first, at the deletion of an old replica; it now starts only when a new one appears.
