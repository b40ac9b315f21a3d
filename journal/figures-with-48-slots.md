# Figures with 48 slots

These results were in docs/ until the grid and depth 16 became the defaults. They describe the layout `groups` at depth 8, unless they say otherwise, and have not been repeated.
[performance.md](../docs/performance.md) has the current ones.

## On the testbed

Each command follows `TMPDIR=/dev/shm benchmarks/run_testbed.py`, and ran on a shared VM with 32 AMD EPYC cores.

### A tenth in real time

**The highest passing rate is 500 reads/s**, which passed in three of three runs. Without the sysctl file, it passed in two of three.
The first column lists every run of a release build of `cfc338f`, in order, and the others those of `ed72444a`.

| `main` with | `--rate 500` | `--rate 500 --no-sysctl` | `--rate 550` | `--rate 600` |
|---|---|---|---|---|
| Result | **Passed, passed, passed** | Failed, passed, passed | Failed, failed, failed | Failed |
| Read p99, ms (limit 250) | 161, 167, 140 | 258, 224, 241 | 283, 696, 255 | 354 |
| p99 of the worst second, ms (target 500) | 358, 311, 399 | 1,081, 909, 1,024 | 428, `failed`, `failed` | 729 |
| Refused reads | 0, 0, 0 | 0, 0, 0 | 0, 199, 13 | 3 |
| Repair, MB/s (target 40: **missed**) | 33.8, 36.9, 39.1 | 28, 34, 30 | 23, 21, 27 | 20 |
| Bytes between sites per read, MB (target 4.0) | 3.7, 3.7, 3.7 | 3.7, 3.7, 3.7 | 3.8, 3.8, 3.7 | 3.7 |
| Steal time, % | 0.1, 0.1, 0.1 | 0.5, 0.1, 1.3 | 0.1, 1.8, 1.6 | 0.1 |

Above 500, [the machine's processors](slow-connections.md#what-limits-the-rate) saturate during repair, so a run at 500 can also fail on a busy host:
`f18e290` had a p99 of 163 ms at 11% steal time and 338 ms at 24%, and refused 4% of the reads at 37%.

The runs of the first column alternated with three of `f18e290`, which precedes the [fixes](../CHANGELOG.md), at up to 0.3% steal time. They show no cost of the fixes in this scenario.
`f18e290` had a p99 of 156, 144 and 164 ms, repaired 31 to 35 MB/s, and used 17.1 to 18.8 ms of CPU time per read, against 17.7 to 18.9 ms.
Before files were stored as interleaved stripes (`8d55c92`), the scenario passed at 160 reads/s.

### Stripe depths

Each row is one run of `ed72444a`: `degraded --max-stripe-depth DEPTH --seconds 6 --warmup-seconds 2 --gateway-options='--write-memory 512MiB'`. The last three add
`--nodes 180 --failed-nodes 20 --data-gibibytes 6 --concurrency 120`. The processors were 81 to 98% busy and up to 4% of the reads were refused,
so the costs say more than the rates.

| Nodes down | Depth | Aligned: reads/s; disk ms; MB between sites | Unaligned: the same | Whole files: GB/s; disk ms per file |
|---|---|---|---|---|
| A whole site, 10 of 60 | 4 | 411; 119; 5.9 | 377; 130; 6.3 | 3.8; 1,122 |
| | 8 | 339; 138; 6.8 | 330; 142; 7.1 | 4.1; 773 |
| | 16 | 227; 162; 11.6 | 236; 156; 10.8 | 3.5; 654 |
| 20 of 180 | 4 | 462; 165; 5.1 | 432; 179; 5.4 | 3.9; 1,239 |
| | 8 | 366; 141; 6.1 | 359; 150; 6.1 | 3.8; 793 |
| | 16 | 277; 150; 7.0 | 281; 147; 7.2 | 3.8; 655 |

### Other scenarios

Rows without a link are of `ed72444a`. The others are of development builds, which the linked journal entries describe.

| Command | Runs | Result | Target |
|---|---|---|---|
| [`read-4mib --rate 200 --seconds 10 --warmup-seconds 2`](run-reads.md) | 1 | 49.5 disk ms per read; p50 56 ms, p99 206 ms | 50 disk ms |
| [`read-64kib --rate 1000 --seconds 10 --warmup-seconds 2`](run-reads.md) | 1 | 9.3 disk ms per read; p50 42 ms, p99 54 ms | 10 disk ms |
| `occasional --data-gibibytes 3 --seconds 25 --warmup-seconds 2`, 4 MiB | 1 | p50 83 ms; p99 606 ms, which is the only late read of about 80 | 90; 200 ms: **missed** |
| The same run, 64 KiB | 1 | p50 43 ms; p99 136 ms | 60; 120 ms: **missed** |
| [`degraded --nodes 600 --failed-nodes 20 --data-gibibytes 10 --rate 400 --seconds 8 --warmup-seconds 3`](slow-connections.md) | 1 | Aligned: 79 disk ms and 4.1 MB between sites per read, p99 371 ms. Unaligned: 84 ms, 4.2 MB, 176 ms | |
| `burst` | 1 | p99 below 250 ms from 3 s after the burst. 3,257 refusals, 99% of them within 367 ms | 5 s |
| [`overload-disks --seconds 15 --warmup-seconds 3`](slow-connections.md) | 1 | 100% of the peak of 966 reads/s, and no repair. The processors were the limit, with the disks 77% busy | 85% |
| `overload-links --data-gibibytes 2 --seconds 15 --warmup-seconds 3` | 1 | 90% of the peak, and no repair. **The peak is only 46 reads/s** of a possible 104, because hedges double the traffic | 85% |
| `put` | 1 | 159 disk ms per 4 MiB; 577 MB/s | 150 disk ms: **missed** |
| `put --gateway-options='--volume-size 1TiB'` | 1 | 129 disk ms per 4 MiB; 558 MB/s | 150 disk ms |
| [`put --part-size 8MiB --data-gibibytes 3`](staging.md) | 1 | 226 MB/s | 140 MB/s |
| [`main --rate 500 --part-size 8MiB`](staging.md) | 1 | Passed with a p99 of 195 ms | 250 ms |
| [`repair-idle`](repair-concurrency.md) | 1 | 62 MB/s, beside two other testbeds | 100 MB/s: **missed** |
| [`repair-idle --nodes 180`](repair-concurrency.md) | 1 | 107 MB/s | 200 MB/s: **missed** |
| [`repair-saturated --seconds 18 --warmup-seconds 2`](repair-concurrency.md) | 1 | 24 MB/s beside 900 reads/s | 25 MB/s: **missed** |

### Popular data

Each scenario ran once, with a development build without LTO that the [journal](disk-cache.md#measurements) describes.
[caching.md](../docs/caching.md) explains the mechanisms.

In `quake --seconds 10 --warmup-seconds 4`, the 16 files were on **176 of 180 disks** (target 150), and served **1,223 uncached reads/s** (target 900).
The machine was the limit, with its CPUs 93% busy and the disks 30%. At that overload, 29% of the closed loop's reads were refused.

| `disk-cache --warmup-seconds 1` | Warm | After a restart | During a scan | Closed loop | Target |
|---|---|---|---|---|---|
| Successful reads/s | 395 | 406 | 406 | 1,138 | |
| Hit rate, % | 100.0 | 99.6 | 99.6 | 86.7 | 85 |
| Disk time per read, ms | 0.3 | 0.5 | 17.7 | 6.7 | 6 when warm |
| Bytes between sites per read, MB | 0.001 | 0.011 | 1.725 | 0.471 | 0.36 when warm |
| Read p50; p99, ms | 8; 20 | 6; 70 | 12; 76 | 51; `failed` | |
| Steal time, % | 13 | 8 | 33 | 46 | |

The caches were in `/dev/shm`, so these runs do not show the limits of an SSD. The third column covers the first 15 s of a scan of 42 s, and its
costs include the scan's own. The closed loop followed the whole scan and saturated the CPUs, and 4% of its reads were refused.

## On loopback, against MinIO

On the same 32 cores, Clast serves 4 MiB reads 1.6 to 2.5 times as fast as MinIO, depending on the processor, and 64 KiB reads 10 to 13 times.
With a whole site down, it is slower than a healthy MinIO. MinIO uploads 1.2 times as fast.

### Method

```sh
cargo build --release --locked
scripts/install-test-tools && .venv/bin/python scripts/install_conda_packages.py peers minio-server
export PATH="$PATH:$PWD/peers/bin"
python3 benchmarks/compare.py read-4mib read-64kib get-2gb site-down depth-1 depth-1-site-down tls tls-64kib --seconds 3
python3 benchmarks/compare.py put --put-gibibytes 8
python3 benchmarks/compare.py main-600 --rate 2200 --main-seconds 30
```

| | |
|---|---|
| Clast | The default profile, 60 nodes in six sites, and 2 gateways without a cache. Verification and fsync are on |
| MinIO | `RELEASE.2025-01-20T14-49-07Z`: 12 processes as one 8+4 erasure set |
| Load | `clast bench` on the same cores, checking every byte. Four closed-loop readers per core choose uniformly among files of 64 MiB |
| Network | Loopback, unencrypted unless stated. Clast sets Reno there, with which MinIO is [no faster](read-speed.md). Between machines, Clast always uses TLS |
| Machine A | A 32-core AMD EPYC VM without AVX-512 or GFNI. Its host took about 2% of the CPU time or less, but 5% during MinIO's TLS runs and 9% during `main-600`. The TLS and depth 1 runs used `--object-count 32 --duration 2500ms` |
| Machine B | A 32-core Zen 5 VM, with a build without link-time optimization. **Its host was busy**, and took about 10% of the CPU time in the healthy 4 MiB runs of both systems, and up to 29% in others |

Figures are of commit `cdacd1ee`, or of `bf56c57` for the two TLS rows. Those marked † are of a build with [four experiments](read-cpu.md) that are not in the product. On machine A,
that build was 7 to 15% faster than `bf56c57`. Each value is one run, and ratios are of medians.

### Reads and uploads

| Work (scenario) | Machine | Clast | MinIO | Ratio | Target |
|---|---|---|---|---|---|
| 4 MiB reads/s (`read-4mib`) | A | 1,796, 1,765 | 1,037, 1,143 | 1.6x | 3.5x, **missed** |
| | B | 2,866, 2,884, 2,656 † | 1,137, 1,142, 1,122 | 2.5x | |
| ... with TLS on every link of both (`tls`) | A | 1,443, 1,442, 1,449 | 752 | 1.9x | 3x, **missed** |
| Unaligned 64 KiB reads/s (`read-64kib`) | A | 28,481, 27,859 | 2,137, 2,084 | 13x | 25x, **missed** |
| | B | 19,650, 19,517, 20,210 † | 1,822, 1,989, 1,983 | 10x | |
| ... with TLS (`tls-64kib`) | A | 21,242, 22,252, 21,040 | 1,829 | 12x | |
| One 2 GB GET, MB/s (`get-2gb`) | B | 1,549, 1,843, 1,640 † | 706, 695, 748 | 2.3x | 2x |
| PUT of 8 GiB by 8 writers, MB/s (`put`) | A | 881 | **1,033** | 0.85x | 2x, or 90% of the disk's limit; **missed** at 75% |

| Server CPU per read on machine A | Clast | MinIO | Clast with TLS | MinIO with TLS |
|---|---|---|---|---|
| 4 MiB | 14.9 ms | 24.4 ms | 17.5 ms | 33.1 ms |
| 64 KiB | 0.76 ms | 13.5 ms | 1.06 ms | 15.8 ms |

An upload costs Clast 7.9 CPU seconds per GB, and MinIO 6.5.

On a quiet 32-core Zen 5 VM, commit `39f8113` served 3,490 reads/s of 4 MiB at 7.5 ms each, 2,770 with TLS at 9.0 ms, and 38,300 of 64 KiB.
MinIO did not run there.

### A whole site down

A lost run is decoded from up to 32 others, so [deep stripes](../docs/architecture.md#stripes) cost CPU time in an outage. These are 4 MiB reads/s with 10 of the 60 nodes killed,
and no repair.

| Machine | Layout | Healthy | Site down | Server CPU per read, site down |
|---|---|---|---|---|
| B | Depth 8 (`site-down`) † | As above | 1,086, 1,025, 711 | 21-27 ms |
| B | Depth 1 (`depth-1-site-down`) † | 1,846, 2,049, 1,716 | 1,951, 2,042, 2,297 | 11-13 ms |
| A | Depth 1 † | 1,827 | 1,811 | 15.4 ms |
| A | Version 0.2.0 | 2,659 | 2,531 | 10.8 ms |
| A | Depth 1 with TLS † | 1,558 | 1,472 | 17.9 ms |
| A | Version 0.2.0 with TLS | 1,600 | 1,548 | 16.4 ms |

In the third run at depth 8, 121 requests failed. Depth 1 **misses** its target of being as fast as 0.2.0. That version read on its network threads, so that one
hung disk could block a node, and it used `sendfile` on unencrypted connections.

### 600 nodes, of which 20 fail

`main-600` runs 600 nodes and 6 gateways with TLS on every link. Reads of 4 MiB arrive in an open loop, half with uniform and half with Zipf (0.9) keys, and ingest runs at
0.093 MB/s per read/s. After a fifth of the run, 10 nodes of one site are killed and 10 more are paused.

The target of 2,200 reads/s is **missed**. In one run on machine A, Clast served 986 reads/s of the 2,200 offered, the median read waited 22 s, and 4,281 reads failed.
No write failed. A read cost 24 ms of server CPU with ingest and repair, so the servers alone would need about 53 such cores.

### Commands

`benchmarks/commands.py` times every command and endpoint. These are milliseconds, from one run of each version on machine A. Version 0.2.0 ran
in another VM of that type.

```sh
.venv/bin/python benchmarks/commands.py --workloads small large directory --large-size 2000000000 --file-count 500
```

| Input | Operation | 0.2.0 | `8d55c92` | `cdacd1ee` |
|---|---|---|---|---|
| 1,000 bytes | PutObject | 16 | 23 | 26 |
| | GetObject | 6 | 6 | 5 |
| | CopyObject | 15 | 24 | 33 |
| | CompleteMultipartUpload | 13 | 21 | 31 |
| | `clast put`; repeated | 26; 12 | 55; 50 | 40; 23 |
| | `clast get`; `clast verify` | 15; 10 | 23; 47 | 17; 30 |
| 2 GB | PutObject | 3,736 | 3,893 | 3,815 |
| | GetObject | 911 | 1,072 | 1,249 |
| | CopyObject | 17 | 369 | 356 |
| | CompleteMultipartUpload | 20 | 415 | 352 |
| | `clast put`; repeated | 2,285; 133 | 2,744; 1,058 | 2,795; 1,070 |
| | `clast get`; `clast verify` | 4,131; 122 | 6,886; 469 | 1,649; 441 |
| 500 files of 4 KiB | `clast put`; repeated | 2,262; 117 | 3,912; 2,505 | 3,835; 335 |
| | `clast get`; repeated | 283; 97 | 462; 448 | 359; 110 |

For a copy, a completion, a repeated `put` and `verify`, every holder reads and checks its fragments, so their time grows with the size of the
file. Version 0.2.0 checked none. `clast get` of 2 GB includes an fsync, and has taken from 1.6 to 7 s with a single version.

### Figures of version 0.2.0

These have not been repeated since the disk queues and interleaved stripes were added. Unless stated, they are of commit `a47926d` on 8 Zen 5 cores, from the
named scenarios of `compare.py` at that commit. The `wan-` scenarios need `--fault-program`.

| Work (scenario) | Clast | MinIO | Target |
|---|---|---|---|
| [A 4 KiB PUT](write-speed.md) | 22 ms | **9 ms** | |
| Unthrottled refill of a node (`refill`) | 322 MB/s, at the disk's limit | **331 MB/s** | 2x, or the limit |
| ... server CPU | 10.0 s/GB | 17.5 s/GB | 0.5x, **missed** |
| 614 reads/s with ingest, while 20 of 180 nodes fail (`main`) | p99 475 ms | | 250 ms, **missed** |
| 1,700 reads/s on 32 cores without TLS, while 20 of 600 fail (`main-600`) | p99 444, 54, 68 ms | | |
| 4 MiB reads/s, as the reference for the next rows | 1,058-1,086 | | |
| ... decoding all 32 symbols (`dense`); with AVX2 (`dense-avx2`) | 865-906; 661-665 | | |
| ... from the one disk, which is the limit (`cold`) | 333-344, at 16 ms of server CPU | | |
| ... with 600 nodes (`nodes-600`); with 1,000 (`nodes-1000`) | 824-863; 749-817 | | |
| 300 clients on two files (`crowd`) | 3,031/s, with one fetch per chunk and gateway | | |
| 64 KiB at 1,000/s, 30 ms between sites, 3 nodes 300 ms slow (`wan-slow-nodes`) | p50 34 ms, p99 37 ms | | p99 150 ms |
| One 2 GB GET, 30 ms between sites (`wan-get-2gb`) | 1,526-1,548 MB/s, 67% of the undelayed rate | | 50% |

#### Several machines

A build from shortly before commit `5b74297` ran on twelve 8-core VMs, set up as in [deployment.md](../docs/deployment.md), with TLS on every link and 30 ms
between six sites. Each site had one VM with 100 nodes, and one with a gateway without a cache and its own `clast bench`.
**The test network is the limit**: plain TCP delivered 364 to 480 MB/s to each gateway, or 600 reads/s in all. Speeds vary
between these VMs, and each figure is one run.

| Gateways in use | 1 | 2 | 4 | 6 |
|---|---|---|---|---|
| Closed-loop reads/s | 85 | 175 | 288 | 432 |

| Outage of 20 nodes, with ingest | p50 | p99 of each gateway | Repair completed within |
|---|---|---|---|
| 120 reads/s | 47-50 ms | 159, 178, 182, 182, 251, 289 ms | 26 s |
| 240 reads/s | 56-59 ms | 340-459 ms | 31 s |

#### Resources

One run of `python3 benchmarks/resources.py`, on 8 cores of a 32-core VM:

| | Measured | Target |
|---|---|---|
| Slot file bytes per file byte | 1.519 | 1.55 |
| `dev up`, new; after SIGKILL | 3.6 s; 1.7 s | 15 s |
| Memory of the largest idle non-voter; 30 s after 8 GB of transfers | 4.1 MiB; 4.7 MiB | 12 MiB |
| Peak memory of a gateway during four 2 GB transfers, with a 256 MiB cache | 680 MiB | 768 MiB |
