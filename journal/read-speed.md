# Where a read's CPU time goes

All runs used 8 pinned cores of a 32-core VM, 60 nodes, no gateway cache and 32 closed-loop readers
of 4 MiB, with the baseline's code. Each figure is two runs of 4 s.

## The limit

A read must copy each byte three times (into the gateway, out of it, into the client), hash it once
and compare it once. In the profile those parts, with the clearing of socket pages, take about 3 ms
of CPU, which would allow 2,600 reads/s on 8 cores. The baseline spent 11.3 ms with the client.

## Attempts

| Change, by itself | Reads/s | Server CPU per read | Kept |
|---|---|---|---|
| None | 670, 708 | 10.0 ms | |
| `SCHED_BATCH` for all servers | 613, 655 | 10.5 ms | No |
| No address randomization, so that 60 processes could share branch predictions | 682, 695 | 9.8 ms | No |
| Reno in place of BBR, as the system default | 880, 933 | 7.5 ms | Yes, for loopback sockets |
| Reno and `SCHED_BATCH` | 920, 1,014 | 6.9 ms | No: p99 rose from 63-87 to 78-133 ms |

The first guess was wake-up preemption: a node runs as soon as one request arrives, so it never
answers two per wake-up. There is indeed one context switch per fragment, but `SCHED_BATCH` alone
lost. A flat profile by function hid the real cost. Grouping samples by system call and interrupt
showed 7% of all time in timer interrupts and more in arming them, which was BBR's pacing.

Clast now chooses Reno when it creates a loopback socket. This helps clusters on one machine only,
and MinIO was not tried with Reno, so part of the ratio to MinIO may come from it.

## What is left, with Reno

| Share of all CPU time | |
|---|---|
| Gateways: BLAKE3 | 10% |
| Gateways: socket copies and page clearing | 16% |
| Gateways: other user code | 12% |
| Gateways: other kernel time, mostly TCP | 17% |
| Nodes: user code, about 35 µs per fragment with no hot function | 11% |
| Nodes: kernel | 18% |
| Client | 12% |

A node's user time looks like cold caches, because each wake-up serves one fragment. Not tried:
link-time optimization, another allocator, one page-cache probe in place of two, and fewer gateway
threads.

rustls reads 4 KiB per system call, according to its source. Encrypted connections now have a 48 KiB
input buffer and send a whole fragment at once. Those two changes were not measured by themselves.

## Writes

On a fresh VM, 4 GiB of PUTs ran at 294 MB/s. A quarter of all CPU time went to clearing new
page-cache pages, probably because the hypervisor had not mapped them yet. Nodes' user code took 15%,
with Raft prominent, and MD5 took 8%. Full chunks now share a length commit for up to 150 ms, which
was not measured by itself. Direct I/O, or dropping pages after the sync, is the next thing to try.
