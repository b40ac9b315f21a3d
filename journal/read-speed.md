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

rustls reads 4 KiB per system call, according to its source. Encrypted connections now have a 48 KiB
input buffer and send a whole fragment at once. Those two changes were not measured by themselves.

## Second pass, on an 8-core Zen 5 machine

Runs of 2 s on 2 GiB. The machine's speed drifted by 10% within minutes, so each row has its own
reference, taken in the same half minute, and gains under 5% are uncertain.

| Change, by itself | 4 MiB reads/s, before | After | 64 KiB | Kept |
|---|---|---|---|---|
| Huge pages for the gateways' glibc heap | 892 | 951 | +5% | As part of the next row |
| mimalloc, preloaded, with huge pages | 920 | 993 | +5% | In gateways. An idle node grew from 2 to 11 MiB, so nodes turn huge pages off |
| mimalloc without huge pages | 920 | 953 | +7% | In nodes |
| The above built in, responses written without a queue, one page-cache probe, revocations polled in another task | 920 | 1,006 | +18% | Yes. The last three were not measured separately |
| 4 threads per gateway instead of 8 | 1,006 | 1,017 | +10% | Yes: `dev up` divides the cores among its gateways |
| The same on 32 cores, 16 instead of 32 | 4,090 | 4,636 | +8% | |
| Fetches start on a fixed grid of 4, 8 or 12 ms | 972 | 1,038, 1,073, 1,058 | | No: it delays the reads of an idle gateway too |
| Fetches wait while the nodes are busy, and start when they no longer are | 1,013 | 1,030 | | No: the groups fell apart |
| Fetches wait for a full group or 10 ms, once the nodes are busy | 970 | 1,029 | | Yes (`read/grouping.rs`). p99 fell from 65 to 54 ms |
| hyper's write buffer at 128 KiB or 2 MiB instead of 408 KiB | 972 | 831, 864 | | No |
| A send buffer of 128 KiB towards the client, to keep socket pages in the cache | 972 | 766 | | No |
| Thin link-time optimization, against an incremental build | 1,121 | 1,180 | +5% | Yes. A cold build takes 30 instead of 29 CPU-minutes |

Wrong guesses:

- **Hashing on the connection's task**, so that the symbol is certainly in L2. The profile showed the
  same 28 µs per symbol for 4 MiB reads as for 64 KiB reads, where it is in L2 anyway. Not built.
- **Fewer reads in flight**, so that their buffers fit in L3. Eight readers cost the same 7.4 ms per read
  as 32. With 128 readers the cost fell to 6.1 ms, because a node then answers several requests per
  wake-up. That led to the groups.
- **Reno flatters the comparison.** In a network namespace, MinIO served 340 and 345 reads/s with BBR,
  and 321 and 363 with Reno.

What remains of about 7.5 ms per read: the three copies and page clearing take 1.7 ms, BLAKE3 0.8 ms,
and the client's comparison 0.15 ms. The rest is per fragment: TCP and socket page handling (2.7 ms), user
code with cold caches (1.6 ms), and scheduling. Groups cannot help a cluster of 600 nodes, where two
concurrent reads rarely share a node.

## TLS

513 reads/s at 12.7 ms of server CPU became 607 at 10.7 ms, with the allocator and three changes that were
measured together: a pooled buffer that is not zeroed, AES-128 in place of AES-256, and 240 KiB instead of
64 KiB per HTTPS write. The remaining 40% loss is four passes of AES-GCM (1.8 ms), two copies on the node
where `sendfile` needs none, and the copies inside rustls. The test machines' kernels have no kTLS.
A record layer of our own over the extracted secrets might save 1 ms of 13, which does not justify replacing
rustls.

## Cold reads

The first method evicted the files once and read for 0.5 s, which mixed hits and misses. With continuous
eviction, reads ran at 290 to 300/s with or without TLS, at 32 to 33 disk reads each and 1.4 GB/s from the
disk, and half of the CPU time was idle without TLS: the disk is the limit. An encrypted connection now
asks for the whole range in one `RWF_NOWAIT` call, which also starts the disk read as one request.
Direct I/O might save the page-cache work, about 4 of 18 ms, and was not tried. `store/uncached.rs` does it for
repair, at the cost of one more disk read for its probe; client reads would then never fill the page cache.

## What the second pass missed

The comparison gave 2.8x MinIO for 4 MiB reads; two runs 12 minutes later would be 3.1x against the same MinIO figures. Direct
appends cost reads something: the page cache now fills by random reads, in 4 KiB pages instead of large folios, and
`filemap_get_read_batch` rose from 1% to 2% of the profile. Scaling from 8 to 32 cores fell from 3.3-3.7x to 3.1x between
builds that differ in that among other things, on different VMs.

The outage at 2.0x leaves about 10% of the CPU time idle, and its p99 was 303 ms. On 8 cores of a 32-core VM it was 255 ms at
760 reads/s. With 600 nodes on 32 cores, a run at 2,000 reads/s (p99 1.6 s) shared the VM with a churn run and is not
listed in the docs, so the highest passing rate lies somewhere between 1,700 and 2,200.

## Third pass: cold code

A node's user time was 10% of all CPU time, with no hot function: even an empty function took 0.1 µs, the price of a TLB
miss in a VM. Rates drifted by 30% within a minute, so this pass compared shares of CPU time in alternating runs.

| Change, by itself | Result | Kept |
|---|---|---|
| Fewer allocations per request, foldhash, and no lookup in the descriptor cache | Nodes' user time 10.3% to 9.3%; no visible change in rate | Yes |
| Each process copies its code to private huge pages | No gain | No |
| The code's shared mapping gets huge pages (`code_pages.rs`) | 10.2% to 7.9% | In 0.2.0. Since removed: it needed `unsafe` outside the codec, its gain was per request, and stripes need an eighth of the requests |
| Page cache filled by sequential reads, for large folios | 3%, within the noise. Random reads and `POSIX_FADV_WILLNEED` create none | No |
| BLAKE3 with 32 instead of 16 lanes | Best case 27% faster; median 0 to 11% on shared cores, or 1% of a read | No |
| Smaller fetch groups | 6% more CPU time | No |
| Each node pinned to a core, with `SCHED_BATCH` | 11% less CPU time in an open loop, 6% in a closed one | No: it would help only this benchmark |
