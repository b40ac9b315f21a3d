# The CPU time of uploads

The targets are 0.57 times the CPU time of `3f7d973d` for PutObject, 0.51 times for parts of 8 MiB, and 1.5 times MinIO's rate. **Only that for the parts of large files is met.**

## Measurement

`clast bench --workload put` on loopback, with TLS on every link, 60 nodes, 2 gateways and tmpfs, on an idle VM with 32 cores. MinIO had 12 processes and 8+4 coding. The builds alternated, and each cell is the median and range of three runs.
The new build has [groups of parts](part-groups.md) and the [pacing of all appends](upload-pacing.md), but not yet the unbuffered TLS transport.

| Server CPU ms per 4 MiB | `3f7d973d` | New | Ratio | MinIO |
|---|---|---|---|---|
| PutObject of 50 to 120 MB, 8 writers | 46 (45 to 48) | 47 (47 to 49) | 1.02 | 41 |
| ... in parts of 8 MiB | 104 (101 to 168) | 75 (73 to 78) | 0.72 | 62 |
| PutObject of 1 GB, 4 writers | 45 (41 to 74) | 42 (41 to 44) | 0.95 | 40 |
| ... in parts of 8 MiB | 111 (95 to 128) | 49 (48 to 53) | 0.44 | 55 |

| MB/s | `3f7d973d` | New | MinIO |
|---|---|---|---|
| PutObject of 50 to 120 MB, 8 writers | 1,579 (1,544 to 1,626) | **1,107** (1,096 to 1,150) | 1,676 |
| ... 32 writers | 1,501 (1,282 to 1,599) | 1,444 (1,291 to 1,636) | 2,624 |
| ... in parts of 8 MiB, 8 writers | 1,003 (651 to 1,033) | **889** (856 to 909) | 1,619 |
| PutObject of 1 GB, 4 writers | 1,308 (1,170 to 1,644) | 1,326 (1,319 to 1,391) | 1,310 |
| ... in parts of 8 MiB | 930 (824 to 1,101) | 1,140 (1,120 to 1,192) | 1,848 |

The rates in bold **fell**, although the median request took as long or less. Each of those runs lasts about 4 s. For the first second the pacer holds a gateway to 770 MB/s of files, and four such files nearly fill its `write_memory`. The two causes were not separated.

## Where the time goes

One profile of PutObject on a busy machine, scaled to the 38 ms that the processes used:

| Part | ms per 4 MiB |
|---|---|
| Gateway: MD5 3.4, BLAKE3 1.8, coding and tags 1.2, copies 1.0, AES 0.7, CRCs 0.6, the miniSEED search 0.5, the kernel 3.8, the rest 2 | 15 |
| Nodes' network threads: receiving, decrypting and checking the records about 3; the rest is mostly messages of Raft and probes | 10 |
| Nodes' Raft threads, for four commands per file on 23 voters each, and heartbeats. No function has a tenth of it | 7 |
| Writing to tmpfs, which direct I/O to a disk does not need | 6 |

What stands in the way of 0.57:

- The grid stores 4% more bytes, and a file below 128 MiB is hashed twice, because its blocks are shorter than the symbols of its sections. That is 0.9 ms.
- MD5 is the ETag, and [lanes](write-speed.md#md5) help only while bodies overlap.
- I8 needs the four commands in order, and the testbed's files are the shortest of the mission's.
- Page faults are no longer a cause: a warm gateway has 11 per 4 MiB and the nodes 32. In the first uploads after a start, the nodes have 1,100, and the total doubles.
- The idle VM needed more CPU time than the busy one, for MinIO too. Its tmpfs took pages that the VM had never touched, which probably adds the same amount to every column and brings the ratios closer to 1.

Hashing each section as it arrives, in one pass with the CRC and the index, therefore showed no gain in CPU time. It takes MD5 off the end of a request, and lets groups reuse the hashes.
