# The time of every command

`benchmarks/commands.py` times every command and the S3, FDSN and monitoring endpoints; the commands cover the admin API.
A full run fails if `--help` lists a command that it has not timed. The station proxy is left out, because its time is the
upstream server's. Figures are from 60 nodes on an 8-core machine, one run unless a range is given. They predate format 2,
except in [the last section](#the-cost-of-format-2-and-of-the-fragment-checks), which has its own method.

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

## The cost of format 2 and of the fragment checks

Version 0.3.0 adds [a Raft commit](publication.md) to each write and a metadata read to each FDSN query. Completions, copies,
a repeated `put` and `verify` now have [every holder check its fragments](repeated-writes.md).

Release builds of `c04a748` (0.2.0) and `7bf3c68` ran alternately, three times each without a warm-up, on an otherwise idle
32-core AMD EPYC VM with 128 GiB, no GFNI and one ext4 disk. Both used the script of `7bf3c68`, with a wrapper that skipped
the commands that a build lacks. Every run passed. `standalone` was left out.

```sh
for workload in small large directory waveforms administration; do
    CLAST_PROGRAM="$build" .venv/bin/python benchmarks/commands.py --workloads "$workload" \
        --large-size 2000000000 --file-count 500 --waveform-size 200000000
done
```

Figures are medians in milliseconds, with the range in parentheses. A ratio is given only where the ranges do not overlap.
The host was shared: the VM's cores waited for it for 17 to 113 s in all per run of about 90 to 100 s. One run of each build
had small-file times of up to several times the others', so these runs cannot resolve the cost of one Raft commit.

| Input | Operation | `c04a748` | `7bf3c68` | Ratio |
|---|---|---|---|---|
| 1,000 bytes | PutObject | 19 (19-69) | 28 (24-58) | |
| | CopyObject | 20 (17-36) | 52 (20-64) | |
| | CompleteMultipartUpload | 18 (15-54) | 35 (20-42) | |
| | `put` | 49 (35-74) | 43 (41-158) | |
| | Repeated `put` | 16 (13-21) | 43 (39-94) | 2.7 |
| | `verify` | 26 (13-30) | 36 (35-66) | 1.4 |
| | `stat` | 14 (12-21) | 20 (18-47) | |
| 2 GB | PutObject | 4,039 (3,684-4,056) | 3,803 (3,718-3,839) | |
| | CopyObject | 28 (20-29) | 305 (304-327) | **11** |
| | UploadPartCopy | 3,060 (2,893-3,076) | 3,694 (3,680-3,834) | 1.2 |
| | CompleteMultipartUpload | 24 (22-28) | 363 (318-373) | **15** |
| | GetObject | 1,219 (1,030-1,234) | 1,074 (965-1,123) | |
| | `put` | 2,040 (1,758-2,401) | 3,379 (3,018-3,481) | **1.7** |
| | Repeated `put` | 148 (134-151) | 1,098 (1,076-1,153) | **7.4** |
| | `verify` | 150 (141-202) | 437 (356-458) | 2.9 |
| | `stat` | 13 (12-19) | 21 (19-38) | |
| | `get` | 1,720 (1,591-7,047) | 2,523 (1,627-2,839) | |
| 500 files of 4 KiB | `put` | 2,802 (2,698-2,991) | 4,364 (2,914-5,843) | |
| | Repeated `put` | 167 (141-188) | 2,171 (2,145-2,271) | **13** |
| | `get` | 473 (359-505) | 469 (425-472) | |
| | Repeated `get`, first two runs | 107, 104 | 405, 412 | 3.9 |
| | `status` | 15 (14-17) | 20 (20-25) | 1.3 |
| 200 MB of miniSEED | `put`, 9,000 alternating channels | 617 (600-983) | 709 (674-841) | |
| | Dataselect, one window of that file | 6.8 (6.8-14) | 6.5 (5.9-7.0) | |
| | Dataselect, one minute of 3,000 channels | 148 (142-271) | 126 (124-133) | 0.85 |
| A nearly empty cluster | `dev down` | 79 (77-85) | 189 (164-265) | 2.4 |
| | `dev up` after that | 751 (744-826) | 1,400 (1,361-1,437) | 1.9 |
| | `cluster recover --apply` | 8,446 (6,598-9,384) | 8,940 (7,677-9,320) | |

| New command | Milliseconds | Condition |
|---|---|---|
| `cluster format` | 13 (12-15) | |
| `cluster ok-to-stop` | 27 (26-30) | Every node answers |
| `bucket waveforms` | 15 (15-17) | The bucket is already marked |
| `integrity unreadable` | 14 (12-16) | No file is unreadable |
| `volume finalize` | 19 (19-21) | The volume is reconciled, so no slot file is scanned |
| `waveform reindex` | 48 (46-49) | The index of the alternating file is current, so it is not rebuilt |

The causes below come from reading the code. Nothing was profiled.

- **Copies and completions now take time in proportion to the file.** The holders read 1.5 times its size. On hard disks
  that will take longer than here. `put` uploads a large file in parts, so it pays for the check at its completion.
  It lost 1.3 s rather than 0.3 s, probably because appends bypass the page cache, so that its check reads from the disk.
  PutObject needs no such read, because the holders have confirmed their records within the same request.
- **A repeated `put` asks 48 holders about each file and its manifest copy.** In the first run it took 29 ms of cluster CPU
  per small file, against 0.3 ms before and 51 ms for the upload itself. A request that checks many files could share those calls.
- A repeated `put` of 2 GB takes 2.5 times as long as `verify`. It hashes before the check instead of during it, and it
  probably finds fewer fragments in the page cache, since `verify` follows a download.
- A repeated `get` calls `stat` for each file, which now reloads the manifest instead of answering from the gateway's cache.
- A node now reports that it is stopping, which probably explains `dev down`. The cause of the slower `dev up` was not investigated.

## Fewer requests for small files

A linearizable read waits for the next confirmation round of its Raft leader, and rounds are 5 ms apart. Eight concurrent files with one such read each
therefore take about 0.6 ms per file, however idle the machine is.

| Change | Effect |
|---|---|
| A batch inspection returns content hashes and absent keys, so an unchanged small file needs no `HEAD`, `stat` or index request | With the batches themselves, a repeated `put` of 500 files fell from 2,505 ms in `8d55c92` to 335 ms; 0.2.0 took 117 ms |
| A repeated `get` compares with the cached manifest, and an inspection loads its manifest once less | A repeated `get` of 500 files fell from 407 to 110 ms, in one run each |

The remaining gaps on large files are the holders' checks, which P1 requires.
