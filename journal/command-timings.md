# The time of every command

`benchmarks/commands.py` times every command and the S3, FDSN and monitoring endpoints; the commands cover the admin API.
A full run fails if `--help` lists a command that it has not timed. The station proxy is left out, because its time is the
upstream server's. Figures are from 60 nodes on an 8-core machine, one run unless a range is given.

## Before the fixes

| Operation | 1,000 bytes, loaded machine | 2 GB |
|---|---|---|
| `put` | 0.20 s | 6.2 s |
| PutObject in one request | 0.05 s | 10.1 s |
| `get` to the cluster's disk, with fsync | 0.04 s | 10.3 s |
| GetObject | 0.03 s | 1.1 s |
| `verify`, or `put` or `get` of content that is present | 0.02 s | 0.7 s |
| UploadPartCopy, which computes an MD5 | 0.04 s | 4.6 s |
| CopyObject, CompleteMultipartUpload | 0.05 s | 0.04 s |
| `scrub --wait` | 0.5 s | 1.3 s |
| `fragment export` | 0.3 s | 0.5 s |
| Reports, listings, ranges, metrics, status page | At most 0.04 s | At most 0.03 s |

| 300 MB of miniSEED | 3 channels | 9,000 in sequence | 9,000 alternating |
|---|---|---|---|
| `put`, and the cluster's CPU time | 1.0 s, 4.7 s | 1.2 s, 5.9 s | 1.7 s, 8.0 s |
| One window | 9 ms | 9 ms | 15 ms |
| Availability of all channels | 6 ms | 100 ms | 90 to 130 ms |
| One minute of up to 3,000 channels | 35 ms | 300 ms | **890 ms** |
| `waveform get` of everything | 0.7 s | 1.5 s | **15.7 s** |

`get` looked like the worst case, but 1 GB from a cluster on tmpfs took 1.3 and 2.3 s, against 0.8 and 1.6 s for `dd`
with fsync. The 10 s were probably spent waiting for a disk that had just taken 3 GB of fragments.

## Fixes

The later build also has a new allocator and other changes to the read path. The 3-channel rows show their share.

| Change | Operation, 300 MB | Before | After |
|---|---|---|---|
| Read 2 MiB of an answer at a time, in file order and in ranges of up to 512 KiB | Everything, alternating | 15.7 s | 1.6 to 1.7 s |
| | One minute of 3,000 alternating channels | 890 ms | 130 ms |
| | Everything, 3 channels, cached | 0.53 to 0.63 s | 0.34 to 0.39 s |
| | The same, not cached | 0.7 to 1.3 s | 0.9 to 1.0 s |
| Derive no catalog rows for parts; one string per channel; hash maps | `put`, alternating: time | 1.5 to 2.0 s | 1.0 to 1.2 s |
| | The gateway's CPU time | 3.4 to 3.8 s | 2.1 to 2.6 s |
| | The same with 3 channels | 1.4 to 1.7 s | 1.3 to 1.5 s |
| Hash a local file on all cores | `verify` | 0.16 to 0.20 s | 0.05 s |

In the profile of the alternating upload, `memcmp` of channel codes took 9% of the gateway and the allocator 18%.

## 20 GB

One run, while a build ran at the lowest priority. The source is sparse, and the cluster and the download share one disk.

| Operation | Time |
|---|---|
| `put`; of content that is present | 34 s; 1.9 s |
| `get`; of content that is present | 39 s; 13 s |
| `verify` of the download | 9.3 s |
| GetObject | 25 s |
| `scrub --wait` | 5.5 s |
| `cluster drain --wait` | 4.1 s |
| CopyObject, `fragment export`, `stat`, ranges, reports, listings, metrics, status page | At most 0.2 s |

## What is still slow

- At 1 GB, alternating channels cost 13.4 to 13.8 s of cluster CPU against 8.5 to 10.7 s. Each part stores a directory of
  all channels, and 23 voters insert 9,000 rows. A smaller index for parts would need a second index format.
- `put` of 200 files of 4 KiB took 105 to 110 ms of cluster CPU per file, at 24 to 30 files/s on a loaded machine. Each file
  is two appends to 48 nodes and three Raft commits, less what concurrent uploads share.
- On a loaded machine, `cluster drain --wait` and `remove --wait` of a nearly empty node took 3 to 4 s, `dev up` 3.4 s,
  `cluster recover --apply` 4.7 s, `simulate` 14 s and `demo` 30 s. Other administrative commands took under 0.4 s.
