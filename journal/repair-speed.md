# The cost of repair

The refill of a node cost as much CPU as MinIO's, and the repair of 20 nodes of one site moved 26 bytes
per byte restored. The targets were twice MinIO's rate or the disk's limit, and half its CPU.

Every figure is from one unthrottled run on an 8-core VM with one disk, timed from the first staged
file to the last commit. CPU is that of all servers, per GB restored. Compare only within a table.

## Roofline

A single loss reads 7 bytes per byte restored, sends 7, writes 1 and audits 1. The disk reads 1.7 to
1.9 GB/s and writes about 1.06, so a refill from uncached helpers cannot exceed about 185 MB/s. In the
profiles, a loopback transfer with its CRC and product cost about 0.7 CPU s/GB, which makes 5 s/GB.

## Sources

After m losses in a group, each of about 32 helpers received and sent m - 1 rows. The traffic between
sites needs that, but not the traffic within one. Now all helpers of a group but one are *sources*: they
send their stored range once, with `sendfile` if it is cached, and compute nothing.

| 7 of a site's 15 nodes, 250 MB | Bytes sent per byte | MB/s | CPU s/GB |
|---|---|---|---|
| Released build | 24.5 | 60 | 77 |
| Lasting buffer pool, mimalloc, one signature check for each ticket, CRC and product chunk by chunk | 24.7 | 81 | 67 |
| ... and sources | 15.5 | 77 | 57 |
| ... ... computing on the runtime's thread, 4 batches in flight (not kept) | 17.3 | 83 | 58 |
| ... ... with direct writes and audit reads, 4 batches in flight | 16.2 | 106 | 45 |

About half of those samples were not repair: the dead voters were replaced meanwhile, and the script
requested the status 25 times a second. The changes of the second row were not measured apart. The
saving grows with m: the test that loses one node and then 8 + 2 sends 9.7 bytes per byte, instead of 23.5.

Sources have four costs.

| Cost | Answer |
|---|---|
| The combining hop sees rank 15 instead of 9 | I4 holds. The first version allowed any source of the same site, and a review found that several chains could then add up to 32 in a cluster of one site. Sources now stay within the hop's group |
| It receives 6 more rows, so `node_repair_rate` would slow a volume sixfold | The role rotates from span to span |
| It buffers them | It asks its sources only once the upstream rows have arrived, for two batches at a time |
| A trace needs one path upstream, and released nodes refuse sources | After a failure the transfer uses the linear chain. A cluster of both versions repaired three losses under either version of the gateway |

## The page cache

This VM returns free pages to its host, and a buffered write cost 3.7 CPU s/GB, nearly all of it in
allocating pages. Newcomers now write directly, and chains and audits read directly what is not cached.
That also keeps repair and scrub from evicting what clients read. The price is one more disk read for
the audit, and a cold first read of each recoded slot.

| One node, cached helpers, 150 MB, frequent status requests | MB/s | CPU s/GB |
|---|---|---|
| Released build | 92 | 26.6 |
| Sources, buffered, 8 batches of 256 KiB | 106 | 20.9 |
| Linear chain, direct, 4 batches of 1 MiB | 260 | 16.9 |
| **Sources, direct, 2 batches of 1 MiB** | 332 | 13.9 |
| Sources, direct, 3 batches of 512 KiB | 293 | 14.0 |
| ... computing on the runtime's thread | 317 | 13.6 |

Computing on the runtime's thread gains too little to let a batch delay reads.

## Result

| Refill of one node | MB | MB/s | CPU s/GB |
|---|---|---|---|
| Cached helpers: released build | 204 | 78 | 25.2 |
| ... now | 204 | 137, 330 | 10.2, 11.0 |
| Uncached helpers: released build | 340 | 187 | 20.7 |
| ... now (the first run under `perf`) | 305 to 340 | 100, 141, 147 | 15.4, 13.1, 12.1 |
| MinIO, about half cached | 520 | 145 | 29.4 |

"Now" includes link-time optimization and the changes to the transport. CPU is 0.35 to 0.45 of MinIO's.
Twice its rate was reached in one run only. With uncached helpers the rate is 80% of the disk's limit,
and *lower* than before: the audit adds a ninth pass over the one disk, and direct reads have no read-ahead.

The last profile, with uncached helpers: `sendmsg` 24%, `recvfrom` 9%, direct reads 11%, wake-ups 12%,
CRC 5%, products 5%, page faults 2%. Certification is under 1%: it takes [3 to 10 ms](certifier.md), is
cached, and is skipped for unit rows.

## Pacing

A paced span was 1 MiB, as long as its proof. It is now 4 MiB, and the window starts at its minimum,
a duty cycle of 1/16, instead of at one running span. This change was not measured by itself.
