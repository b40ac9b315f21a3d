# Short parts that arrive together share a stripe

## The problem

boto3 and the AWS CLI send parts of 8 MiB, ten at a time. With [staging](staging.md), each part cost all 50 holders a seek and a sync, a length commit and a catalog command on 23 voters each,
and a read from 32 disks in the completion. That made 365 disk ms per 4 MiB against 106 for PutObject, and over twice the CPU time. A profile showed no single cause: nearly two thirds was on the nodes, in work per request.

## Options

| Option | Verdict |
|---|---|
| Delay appends, so that parts share more of them | It saves neither the commands, nor the reads, nor the second write |
| Rewrite staged parts before the completion | It hides time, but saves no work |
| Each part lists a common stripe in a command of its own | Unsafe: if the first is refused or replaced, it releases the stripe that the second is about to name |
| **One stripe and one atomic command for the parts that wait at a gateway** | Built. A part joins only after its checksums are verified, and the last part of a group releases the stripe |
| Write every long group to an archive volume | A file of 100 MB would have two stripes, and by arithmetic its 4 MiB reads 3.7 seeks instead of 2.3. The main job reads each byte 45 times |
| ... and merge a short tail with its predecessor in the completion | It would leave a released range in the `cluster` group for each such file |
| **Stage the groups within the first two stripes of a file, unless they seem to be all of it** | Built. A file below 128 MiB keeps one stripe, and a longer one with ten parts in flight gets stripes of 80 MiB |
| **Keep staged stripes in memory for 30 s, unless another stripe needs it** | Built. The completion joins them without a read, a copy or a second hash of the sections |

The holders do not read a group's stripe again if the completing gateway wrote it within 30 s. They are probed, as for a long PutObject.

## Measurements

`3f7d973d` and the new build alternated three times on an idle VM with 32 cores. The changes above were not measured apart. The testbed's `workloads` uploads files of 50 to 120 MB in real time, on emulated disks and links:

| | `3f7d973d` | Groups |
|---|---|---|
| Disk ms per 4 MiB | 356, 372, 367 | 186, 187, 189 |
| Seeks; syncs per 4 MiB | 17; 17 | 8.7; 8.3 |
| MB between sites per 4 MiB | 15.2, 15.9, 14.9 | 10.5, 10.0, 10.3 |
| Median upload, ms | 2,376, 2,474, 2,572 | 1,729, 1,630, 1,597 |

The files above 84 MB, which have three fifths of the bytes, are still written twice. [upload-cpu.md](upload-cpu.md) has the CPU time, also of files of 1 GB.

boto3's `upload_file` wrote a miniSEED file of 370 MB to a small cluster with stripes of 32 MiB as 372 MB, in stripes of depth 8 and 12 and a tail. The indices of its parts were inline.

## Catching up

The mission asks for three times the usual ingest, which is 140 MB/s on 60 disks. These are single runs of `main --tenth --ingest-factor 3.01` at 500 reads/s, so two nodes also fail and are repaired.
Disks and links were emulated, and the clocks slowed 8 times on a busy 32-core machine. The build had groups, but not yet the unbuffered TLS transport or the common admission queue.

| | PutObject | Parts of 8 MiB |
|---|---|---|
| Result | Passed | Passed |
| Ingest, MB/s | 139 | 136 |
| Reads: p99, and p99 of the worst second, ms | 109, 157 | 95, 170 |
| Uploads: median, p99, s | 0.95, 2.3 | 2.3, 6.4 |
| Mean disk utilization; the appends' share of it | 34%; 20% | 39%; 28% |

## What remains

- A proxy that spreads the parts of one upload over gateways leaves no consecutive ones. They still share a staged stripe, but the completion reads them. That case was not measured.
- A client that sends one part at a time gains only the completion from memory, and each part waits up to 50 ms for others. rclone's four parts of 5 MiB never fill a stripe.
- The time index reads two symbols at each boundary between parts, and a part whose index exceeds 4 KiB stores it with an append of its own.
