# Long links

## Problem

A stripe read takes 1 MiB from each of four nodes, and a gateway uses each of its connections rarely. Linux shrinks the congestion window of an
idle connection, and a new one starts with ten segments. TCP, and not the disk, then determines the latency of a read.

## Options

A Python client and server ran on the testbed's links (30 ms, 0.01% loss) on a 32-core VM. Each of 40 connections fetched 1.06 MB three times, after
a pause of 1 s each. The table has the medians of one run, in ms, of the first, second and third response.

| Sender | New connection | After 2 MiB of padding |
|---|---|---|
| CUBIC, Linux's defaults | 216, 156, 155 | 124, 125, 154 |
| Reno, Linux's defaults | 218, 156, 155 | 124, 125, 127 |
| BBR, Linux's defaults | 218, 55, 50 | 45, 44, 44 |
| CUBIC with the sysctl file | 217, 63, 33 | 33, 35, 36 |
| Reno with the sysctl file | 218, 62, 33 | **33, 33, 34** |
| BBR with the sysctl file | 216, 53, 51 | 47, 47, 47 |

The sysctl file alone saves four round trips on every later response, and BBR alone three and a half. The padding saves six on the first. The
file's buffer sizes were not measured separately; the two rows of BBR suggest that they gain nothing for a single response.

CUBIC and Reno are equal here. Reno was chosen because a prototype of the whole read path had a p99 of 303 ms with CUBIC and the sysctl, probably
from HyStart, and its best main number with Reno. A byte every 100 ms also keeps the window without the sysctl, but that would be 30,000 packets a
second for each gateway of 3,000 nodes.

## Decision

- A server uses Reno in place of CUBIC where the restart is off, and BBR where it is on. It logs a warning if it can have neither.
- A gateway keeps three connections to each node, and requests the padding once per connection. At 3,000 nodes that is 9,000 sockets and 6 GiB
  at start-up, from 16 nodes at a time.
- Nodes still connect on demand. All pairs of a site of 500 would be 250,000 connections, to save handshakes on a LAN. A chain across sites
  pays for its handshake once.
- Reads and appends already had separate connections, so neither waits behind the other.

## Results

`occasional --data-gibibytes 3 --seconds 15 --warmup-seconds 0` ran three times on each of two builds in turn, on 32 AMD EPYC cores, with 180 nodes,
stripes and the sysctl file. The first build also had the earlier emulators. A run has only about 45 reads of 4 MiB and 150 of 64 KiB, so its p99
is its slowest or second slowest read.

| Milliseconds | Connections on demand | Open and padded | Target |
|---|---|---|---|
| 4 MiB, p50 | 360, 358, 358 | 84, 85, 85 | 90 |
| 4 MiB, p99 | 430, 426, 430 | 147, 122, 150 | 200 |
| 64 KiB, p50 | 228, 227, 228 | 43, 43, 43 | 60 |
| 64 KiB, p99 | 350, 379, 319 | 106, 105, **130** | 120 |

## What remains

One loss during the padding ends Reno's slow start, and the window then grows by one segment per round trip. `ss` showed such connections with
windows of 85 to 482 segments, which took 60 to 410 ms per response. By calculation, this happens to 0.4% of the testbed's connections. BBR's
worst response in a quiet run was 67 ms, against 94 ms for Reno. On links that lose single packets at random, BBR should therefore be better, and
a host whose default is BBR keeps it.

## The emulators

| Change | Before | After |
|---|---|---|
| Disk: splice the reply from the backing file (`b92f9cd`), CPU µs per 1 MiB read | 756, 734 | 760, 826 |
| Disk: read after the delay, into a buffer that stays mapped | 839, 779, 647 | 765, 745, 452 |

These ran in turn on a busy 8-core machine. Splicing failed because a reply of 1 MiB and its header exceed the largest pipe, so libfuse copied
the data anyway. The remaining cost is two copies and the switches between threads.

The two builds above also ran `read-4mib --rate 500 --data-gibibytes 3 --seconds 6 --warmup-seconds 3`:

| Cores | Before | After |
|---|---|---|
| Disk emulator | 1.15, 1.12, 1.15 | 1.09, 1.06, 1.11 |
| Link emulator | 1.73, 1.68, 1.78 | 1.86, 1.83, 1.87 |

The link emulator got three queues per site, batched wake-ups, reused buffers and `tcp_tso_rtt_log = 20`, which were not measured separately. The
guess that they would make it cheaper was wrong: together they cost 7% more. They stay because one thread no longer limits a site.

The p99 of those short runs was 134, 283 and 344 ms before, and 214, 239 and 101 ms after, with the disks only 40% busy. That tail was not traced.
Connections with a small window are a candidate, which `--congestion-control bbr` would test.

FUSE splits a run into two requests. The disk emulator charged the second as a new read if it came 10 ms after the *scheduled* end of the first, so
its own late wake-ups added seeks. On a busy machine, 1,800 reads counted as 1,810 and 1,805. With the gap measured from the wake-up, they counted as
1,800 and 1,803.
