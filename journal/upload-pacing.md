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
A gateway that only ingests is not paced, although it can hurt the reads of its site in the same way. That case was not measured.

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
