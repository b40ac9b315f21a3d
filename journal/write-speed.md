# Write speed

The target for 8 writers is twice MinIO's rate or 90% of the disk's limit, at half of MinIO's CPU time. Both are missed.
Figures are single runs of `clast bench --workload put` with 64 MiB objects, 60 nodes and 2 gateways, on an 8-core Zen 5
VM with one ext4 disk. The machine drifted: one binary wrote 680 to 754 MB/s in five runs, and 565 MB/s 45 minutes later.
Only adjacent runs are comparable.

| | Clast | MinIO |
|---|---|---|
| 8 writers; 16 GiB for Clast, 8 GiB for MinIO | 568 MB/s, 6.7 CPU s/GB | 544 MB/s, 7.0 s/GB |
| One 2 GB PUT, including the client's generation of it | 306 MB/s | 255 MB/s |
| 4 KiB PUT, one writer | p50 22 ms, p99 42 ms, 80 ms of CPU | 9 ms, 21 ms, 40 ms |

## Roofline

| Writers | Bytes per write | Mode | MB/s | CPU s/GB |
|---|---|---|---|---|
| 8 | 4 MiB | Direct | 961 to 1,112 | 0.12 |
| 192 | One record | Buffered, `fdatasync` | 1,032 | 1.78 |
| 192 | One record | The same, then `POSIX_FADV_DONTNEED` | 1,146 | 1.89 |
| 192 | One record | Direct, `fdatasync` | 859 | 1.28 |
| 192 | Four records | Direct, `fdatasync` | 1,029 | 0.44 |
| 96 | 1 MiB | Direct, `fdatasync` | 1,008 | 0.36 |

These runs lasted 1.5 to 5 s. At 1.5x, 1,112 MB/s is 741 MB/s of user data, of which Clast reaches 77%. Direct I/O pays
only with several records per write. Records are aligned to 512 bytes, which at four records cost 1% against 4 KiB.

The passes over the bytes alone took about 3.7 s/GB in a profile, which is more than half of MinIO's total: MD5 1.1, sockets
1.2, disk writes and syncs 0.5, encoding and tags 0.3, BLAKE3 0.25, CRCs 0.25 and the miniSEED search 0.15. Most of the rest
is wake-ups and Raft: each PUT needs three commits on 23 voters, and a manifest copy on 48 holders.

## Attempts

Runs of 3 or 4 GiB.

| Change | Without | With | Kept |
|---|---|---|---|
| Direct I/O, 1 MiB appends, one active volume and MD5 lanes together | 515 MB/s, 12.2 s/GB | 754 MB/s, 6.9 s/GB | Yes |
| Direct I/O alone | 582 MB/s, 9.6 s/GB | 505 MB/s, 7.5 s/GB | Yes, for the CPU time |
| Three MD5 lanes alone | 10.4 s of gateway user time | 9.0 s | Yes |
| 100 ms between the commits of a busy volume, and 500 ms for chunks that no request awaits | 567 and 552 MB/s | 505 and 471 MB/s, no less CPU | No |
| A body waits up to 200 ms for a second MD5 lane (dev profile) | 552 and 599 MB/s | 491 and 541 MB/s, equal user time | No |
| 2 MiB appends, one in flight, commits 1 s apart | 680 and 741 MB/s | 686 and 729 MB/s | No |

Batching and the single active volume were not measured by themselves. A chunk that no request awaits still waits up to
150 ms for a shared commit. That is meant for a cluster that keeps up with its clients, where each chunk had a commit of its
own; its gain there was not measured.

Eight closed-loop writers are limited by latency, so every added wait lowered the rate. The next thing to try is a shorter
tail: after its last data append, a PUT makes four more round trips whose syncs queue behind other writers' data.

### MD5

One stream is a dependency chain, at 660 MB/s. Interleaving streams in scalar registers gave 1,320 MB/s for two, and about
1,500 for three; four were slower. Assembly barriers raised three to 1,850 but need `unsafe`. SIMD was rejected by reasoning:
vector operations have twice the latency on this core, so it needs five concurrent bodies to win, and slows each of them.

### Direct I/O

A node opens a second descriptor for each group of appends, and writes the aligned RPC payloads without a copy. On `EINVAL`
it repeats the write through the page cache, which covers file systems without direct I/O and 4 KiB logical sectors.

## Chunks of a killed gateway

They are still not released. Proving that nothing refers to them needs a fence that makes every catalog shard reject the dead
session's late inserts, and then a scan of all manifests and parts, since no index leads from a volume to them. Manifest
copies are unreferenced by design, and after a catalog recovery so may be acknowledged files. A mistake would destroy data,
while the leak is limited to the uploads in progress at a crash.

## Balancing took a quarter of the rate

A block trace of a PUT run showed 330 MB/s of *reads*. The balancer was moving slots that had just been written: placement
chose by slots per free byte with 10% jitter, while balancing wants slots per byte of capacity within 5%. With
`--rebalance off`, the next run of 6 GiB wrote 787 instead of 581 MB/s. The attempts above all had this noise.

Placement now has the balancer's measure, which departs from the design's "by free space"; free space only excludes a node.
Two gateways that place at once still leave a node one slot ahead, which the next volumes correct, so the balancer tolerates
twice its deviation while volumes are being created. Five runs of 4 GiB then moved nothing.

| Change, by itself | MB/s | CPU s/GB |
|---|---|---|
| None | 654, 664 | 6.8 |
| 2 MiB appends, one in flight | 628 | 6.5 |
| 4 MiB appends, commits 600 ms apart | 655 | 6.8 |
| Direct I/O for short records too | 656 | 6.7 |

So the guess about the four round trips was wrong: the disk is idle for only 4% of a trace. It spends 42% on data, 22% on
flushes and 30% on writes under 64 KiB, which are inodes, block bitmaps, Raft logs and manifest copies. All 60 nodes pay
those on one disk here.
