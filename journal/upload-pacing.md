# Uploads overflow a site's link

## The problem

With the [shared cache](shared-cache.md), `main --tenth --rate 1200` kept the disks only 67% busy, and the slowest 1% of the fetches still took 475 ms, of which 347 were on the link.
TCP retransmitted up to 88,000 segments in a second, where the emulator's random loss explains about 300.

A site's link of 10 Gbit/s carries 800 MB/s of reads and queues 37 MB. A stripe of 80 MB sends 104 MB to other sites, on 42 connections whose windows are all open. That
overflows the queue, and each read connection that loses a packet halves its window, which Reno [regains only slowly](slow-connections.md).

## Options

| Option | Verdict |
|---|---|
| BBR for appends | Its timers are the kernel's, so slowed clocks cannot test it. It had [no effect](slow-connections.md) on the rate of uploads |
| `SO_MAX_PACING_RATE` | The same, and it limits each connection instead of their sum |
| Start the 50 appends one after another | The last holders would look slow, and pipelined stripes could overtake each other |
| Reduce a shared rate after each loss | It needs `TCP_INFO`, and learns only by causing the damage |
| A fixed limit | It would slow a single upload on an idle cluster, and a dedicated ingest gateway |
| **One limit for a gateway's connections, only while it serves many reads** | Built, in the transport. All holders advance together, 144 KiB at a time |

The limit is the highest of 256 MB/s, a quarter of what the gateway receives, and twice what it sent in the last second. So lasting ingest doubles it every second, and only bursts wait.

## Measurement

`main --tenth --rate 1200`, slowed 5 times, with emulated disks and links. One build ran with and without the pacer, side by side on a 32-core machine, at a higher priority than other work:

| | Without | With |
|---|---|---|
| Reads: p99, and p99 of the worst second, ms | 181, 436 | 146, 194 |
| Late reads, of 36,000 | 200 | 19 |
| Slowest 1% of the fetches, ms on the link | 315 | 78 |
| Retransmitted segments; timeouts | 180,000; 14 | 35,000; 1 |
| Uploads: median, p99, s | 1.6, 7.8 | 1.2, 4.0 |

Uploads became faster too, probably because they had lost packets themselves.

## A gateway without reads

It was not paced at first. At depth 16, the median PutObject of `workloads` then took 1,245 ms instead of 885. The guess was that a stripe is encoded only when all of it has arrived. **That was wrong.**
Timers in one run of each column, slowed 6 times on a busy machine, gave these medians:

| ms | Links of 10 Gbit/s | 100 Gbit/s |
|---|---|---|
| Receiving; encoding | 25; 8 | 28; 5 |
| The append: half of the holders; four fifths; **the last** | 159; 249; **625** | 76; 86; **146** |
| ... of which the last was at its disk | 32 | 52 |
| The length commit | 62 | 70 |
| Reservation, manifest copy, its commit and the publication | 278 | 263 |
| The request | 1,114 | 510 |

One stripe overflows the link's queue by itself. Some connections then keep a small window, and every later stripe waits for the slowest of 42.

| Option | Verdict |
|---|---|
| Send the unit rows during the reception | Their headers need the hashes of all symbols, so it changes the wire, for at most the 33 ms of the first row |
| Limit the bytes in flight with `SO_SNDBUF` | It needs no rate, but would cap lasting ingest over long round trips. Not built |
| Replace slow connections, as for reads | It treats the damage, and the next burst repeats it. Not built |
| **Start every gateway at 1 GB/s** | Built. Lasting ingest still doubles the limit every second |

`workloads` in real time, alternating on an idle VM with 32 cores. The new build also hashes sections as they arrive, which was not measured by itself:

| PutObject | `3f7d973d`, depth 8 | Depth 16, paced |
|---|---|---|
| Median, ms | 803, 844, 1,008 | 733, 713, 688 |
| p90, ms | 1,466, 1,491, 1,671 | 848, 877, 856 |
| Disk ms per 4 MiB | 134, 135, 134 | 106, 103, 105 |

The rate suits links of 10 Gbit/s. A faster link loses up to 0.1 s per stripe, which [shows on loopback](upload-cpu.md). A slower one, or one that several gateways fill at once, still overflows.
