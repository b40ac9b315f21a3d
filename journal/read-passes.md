# The passes over each byte of a read

## Problem

[cpu-roofline.md](cpu-roofline.md) counted 16 passes, and set targets for the servers' CPU time with TLS on every link: 0.63 times that of `3f7d973d` for 4 MiB, 0.53 times for 64 KiB,
and 0.44 times with a site down. Reads on idle disks had also become [slower with depth 16](layout-and-depth.md).

**All three CPU targets are missed**, the last one narrowly. A whole file is as fast as before, and a 4 MiB read remains 3 to 4 ms slower.

## Results

An idle Zen 3 VM with 32 cores and without AVX-512. "New" is `c77d33e7`, which also has the grid and depth 16, but not the fair queue. The builds alternated three times.
The CPU rows are nine runs of 2.5 s with 128 readers, 60 nodes, 2 gateways without a cache, and 2 GiB on tmpfs. The latencies are of the testbed's `workloads`, with its healthy reads only.

| Median and range | `3f7d973d` | New | Ratio | Target |
|---|---|---|---|---|
| CPU ms for 4 MiB | 19.6 (19.2 to 20.3) | 18.0 (17.3 to 18.9) | 0.92 | 0.63 |
| ... for 64 KiB | 1.06 (1.05 to 1.10) | 1.04 (1.01 to 1.06) | 0.98 | 0.53 |
| ... for 4 MiB with a site down | 58 (53 to 62), with 35 to 175 failed reads in each run | 26.7 (26.1 to 28.2) | 0.46, mostly from the grid | 0.44 |
| Aligned 4 MiB, median ms | 56.3 (55.8 to 56.3) | 59.6 (59.1 to 59.6) | 1.06 | 1 |
| ... p90; p99 of each run | 87; 117, 120, 122 | 68; 96, **371**, 97 | | |
| Unaligned 4 MiB, median ms | 55.0 (54.8 to 55.0) | 59.4 (58.9 to 59.4) | 1.08 | 1 |
| Whole file, median ms | 157 (144 to 161) | 157 (156 to 160) | 1.00 | 1 |

The disk alone needs 4.8 ms more for a run of depth 16. The p99 of 371 ms was spent on a link, and was not examined.

`run_testbed.py main --rate 800`, in real time, **passed two of five runs**. The processors were 67 to 71% busy, at 18 CPU ms per read, except in the run with steal time. The causes of the other two failures were not examined.

| Build | p99, ms | Refused reads | Steal time | Result |
|---|---|---|---|---|
| `c77d33e7` | 330; 146 | 77; 0 | 1%; 0% | Failed; passed |
| `5fa56c6f`, with the fair queue | 3,834; 440; 185 | 64; 0; 0 | 12%; 1%; 0% | Failed; failed; passed |

`compare.py tls tls-64kib tls-site-down read-4mib read-64kib --seconds 3` ran once on the same VM, from the page cache, with MinIO from conda-forge:

| Reads/s in three runs, and CPU ms per read | Clast | MinIO |
|---|---|---|
| 4 MiB | 1,831, 1,581, 1,780; 15.3 | 1,241, 1,249, 1,269; 22.9 |
| ... with TLS | 1,390, 1,372, 1,388; 18.4 | 846, 829, 811; 31.4 |
| ... and a site down | 989, 958, 987; 27.3 | |
| 64 KiB | 28,189, 28,201, 28,130; 0.80 | 2,448, 2,409, 2,467; 12.3 |
| ... with TLS | 20,988, 21,359, 21,008; 1.06 | 1,961, 1,805, 2,009; 15.1 |

One run of `put tls-put --put-gibibytes 8` on its disk, before the [changes to uploads](upload-cpu.md), gave 416 against MinIO's 587 MB/s, and 365 against 469 with TLS.

**Even without any TLS, this VM needs 15 ms for a read**, where the target with TLS is 12.4. A Zen 5 VM needed 9 with TLS before these changes. The likely reason is memory bandwidth,
because 512 MiB are in flight and about ten passes miss the caches. That VM was not profiled.

## What a pass costs

CPU ms per 4 MiB on one thread of a busy Zen 5 VM. *Cold* bytes are in no CPU cache.

| Pass | Cold | Hot |
|---|---|---|
| Copy, with either its source or its destination cold | 0.32 to 0.55 | 0.03 |
| BLAKE3 | 1.0 to 1.2 | 0.55 to 0.7 |
| ... with a prefetch 32 KiB ahead; after a linear pass over the symbol | 1.0 to 1.1; 1.0 | |

**Counting passes was the wrong guide.** Ten hot copies cost as much as one cold one, and most of the passes that can be removed are hot.

## Each change

| Change | Own gain | Kept |
|---|---|---|
| The unbuffered interface of rustls (`clast-tls`), with one buffer of 255 KiB per thread | Two threads moving cold runs of 2 MiB, medians of 11 rounds: 1.15 to 1.01 ms for the receiver, and 1.16 to 1.14 for the sender. Buffers of 63 and 127 KiB gained nothing | Yes. An idle connection also gives up its buffer of 48 KiB |
| Hashing each symbol on its connection's task, as it arrives | BLAKE3 took 2.5 times as long as the gateway's AES decryption, and now takes 1.8 times. The CPU time after a fetch's last response is 0.1 ms | Yes |
| 4 MiB of padding on a new connection instead of 2 | The idle p90 fell from 93 to 68 ms, and the median from 63 to 60, on two VMs of one kind. By calculation, 2 MiB leave a window of 1.9 MB, which is less than a run, so each connection's first run took two round trips | Yes |
| No copy for the connection's send buffer | 0.55 of 19 ms at equal rates, in nine runs on a Zen 3 VM with a busy host | No. A stalled client would keep two runs instead of 512 KiB, which no eviction frees |
| That copy from the allocator instead of the buffer pool | None | No |

In rustls 0.23, the unbuffered interface still copies each record once in each direction. Version 0.24 will not, but it is a pre-release, and both copies are hot.

## What stands in the way

Shares of the servers' time on the Zen 5 VM, by `perf record`, with 60 nodes on tmpfs:

| | 4 MiB, 260 reads/s | 64 KiB, 3,700 reads/s |
|---|---|---|
| `pread`: the copy and its page lookups | 12% | 7% |
| Copies in user space, three of them cold | 11% | 6% |
| AES-GCM, three times | 8% | 4% |
| BLAKE3 | 5% | 3% |
| Socket copies, and the kernel's clearing of their pages | 8% | 3% |
| The rest: TCP, wake-ups, allocation, HTTP and the idle cluster's 0.5 cores | 56% | 77% |

No function of the rest has over 4%. Page faults, which the earlier profile had at 18%, are under 1% on loopback and about 3% of the servers' time in the main scenario.

| Not built | Most that it could gain | Why not |
|---|---|---|
| Read, encrypt and send 256 KiB at a time | 8%: a cold write and a cold read on the node | The pieces are separate disk requests, or reads on the network thread |
| `splice` to a pipe on the disk thread, and pieces from there | The same | A pipe holds 1 MiB, and a user's pipes 64 MiB. A file system without a page cache copies once more |
| A part of a symbol with a BLAKE3 proof | About 10% of a 64 KiB read: two thirds of the bytes sent, but not those read or hashed | A new request, whose result the caches cannot store |
| Send the first half of a run while the disk reads the second | 2.6 ms of latency: half of the 5.2 ms by which the link phase exceeds the round trip | It needs partial responses, and on a real disk another request can come between the halves and cost a seek |
| Answer the client before the whole first segment is verified | About 2 ms of latency, by estimate | A failure would be a broken response instead of a 503 |
