# What the grid and the depth each gain and cost

## The question

The grid and depth 16 became the defaults together, and were measured only with aligned 4 MiB reads. No other request should have become slower or take more disk time.

## Method

The testbed's `workloads --data-gibibytes 3 --seconds 5 --warmup-seconds 1`, in real time, with emulated disks and links and without caches. [performance.md](../docs/performance.md#each-kind-of-request) compares
the defaults with `3f7d973d` in three runs each. The tables here have one run for each column, two at a time on 16 cores each. **The VM's host took up to 22% of the CPU time**, so latencies are good to about 5 ms for ranges and 20% for files.
Disk times vary by about 3%, and by 10% in an outage of the layout `groups`, where they depend on the slots that the failed nodes held.

A first attempt on a machine with a load average above 200 was useless even for disk times: one of them was 486 ms instead of 77.

## Layout and depth, with files of 50 to 120 MB

| Disk ms | `3f7d973d` | Groups, 8 | Groups, 16 | Grid, 8 | Grid, 16 |
|---|---|---|---|---|---|
| Aligned 4 MiB; unaligned | 50; 54 | 50; 53 | 41; 42 | 50; 53 | 42; 42 |
| ... with 2 nodes of a site down | 81; 82 | 70; 88 | 85; 82 | 56; 62 | 47; 47 |
| ... with the site down | 144; 145 | 144; 166 | 168; 184 | 77; 90 | 67; 62 |
| 64 KiB: healthy; 2 down; site down | 9.4; 16; 54 | 9.4; 17; 57 | 9.2; 19; 55 | 9.4; 11; 15 | 9.2; 10; 14 |
| Whole file: the same | 738; 714; 752 | 704; 713; 757 | 647; 619; 640 | 711; 763; 704 | 643; 663; 656 |
| PutObject, per 4 MiB | 139 | 139 | 102 | 145 | 104 |
| Parts of 8 MiB, per 4 MiB | 350 | 358 | 345 | 382 | 360 |
| **Median latency, ms** | | | | | |
| Unaligned 4 MiB, with 2 nodes down | 62 | 60 | 63 | 60 | 63 |
| PutObject | 1,081 | 831 | 1,122 | 942 | 1,098 |
| Parts of 8 MiB | 2,884 | 2,474 | 2,720 | 2,638 | 2,327 |

- **The grid gains only in an outage**: a quarter of a range's disk time with a fifth of a site down, and half with all of it. At depth 16 it gains 45% and 60%. It costs 4% more bytes for each upload, and nothing for healthy reads.
- **The depth gains only in seeks**: 17 to 22% for ranges, 10% for whole files and 27% for PutObject. Without the grid, it makes an outage of a site dearer.
- **The depth costs latency on idle disks.** On a quiet host, the median range took 5 to 6 ms longer, which is the transfer of a run that is 1 MiB longer. The median PutObject took 1.03 to 1.34 s instead of 0.87 to 0.94.
  Such a file is now one stripe, so receiving, encoding and sending it no longer overlap. Both remain, because the main job needs the disk time.

## Depth 32

A last stripe may be twice as deep, so files of up to 128 MiB are one stripe at depth 16 already. With `--large-files --data-gibibytes 8`, and `--write-memory 1GiB` for depth 32:

| Disk ms (median latency, ms) | `3f7d973d` | Grid, 16 | Grid, 32 |
|---|---|---|---|
| Aligned 4 MiB | 52 (56) | 37 (61) | 30 (74) |
| Unaligned 4 MiB | 59 (56) | 44 (61) | 36 (68) |
| Aligned; unaligned, with the site down | 149; 158 | 57; 71 | 47; 62 |
| Whole files: seeks per 100 MB between sites | 75 | 42 | 31 |

Depth 32 saves another fifth for large files, but adds 7 to 13 ms, and does not fit in the default write memory. The layout `groups` at depth 32 ran only with the smaller files, where it equals depth 16.

## Time queries

`fdsn --stations 40 --data-gibibytes 3 --seconds 5 --rate 300`, with files of 80 MB. The figures are of two runs of `3f7d973d` and three with the grid.

| | Median, ms: `3f7d973d` | Grid, 16 | Disk ms: `3f7d973d` | Grid, 16 |
|---|---|---|---|---|
| One station | 178, 174 | **209, 209, 207** | 92, 92 | 96, 96, 101 |
| ... again | 106, 105 | **138, 138, 137** | 38, 41 | 44, 43, 44 |
| All stations | 278, 275 | 289, 303, 288 | 2,547, 2,723 | 2,807, 2,761, 2,978 |
| 64 queries at once | 164, 166 | 177, 184, 180 | 29, 30 | 30, 30, 30 |
| 300 queries/s from the cache | 130, 128 | 143, 152, 153 | 0.4, 0.4 | 0.4, 0.4, 0.4 |
| `--sample-rate 12500`: one station; all | 191; 600 | 198; 599 | 130; 3,836 | 122; 3,565 |

The first three rows have 30, 30 and 3 queries, and their disk time includes the idle cluster's own. The fourth shows that a query's disk time has not changed.

**Every query had become a round trip slower**, whatever the layout. It now [lists the pending changes](late-publication-backdates-change.md) beside its search, so each shard's leader gets two reads at once.
The first starts a confirmation of the leadership, and the second had to wait for the next one.

Letting two confirmations overlap gained nothing (the last two runs above have that), because openraft keeps one heartbeat in flight for each follower.
Where confirmations take over 10 ms, an idle leader now waits 2 ms for further reads before it starts one. In one run on a busy machine, the medians of the first five rows became **179, 109**, 288, 175 and 143 ms.
Concurrent queries thus remain 10 to 15 ms slower, probably because each also waits for its gateway's previous listing. The listing and the wait have since been [removed](late-publication-backdates-change.md#the-last-three-gaps).
One run with 0.3 GiB and clocks slowed 8 times then gave 109, 108, 186, 189 and 126 ms for those rows. It has no matching run of `3f7d973d`, so the fourth row is not shown to have recovered.

## Appends

| For a file of 85 MB, on each slot | Seeks and syncs | Disk ms |
|---|---|---|
| The least for P1: the bytes, and one sync | 1 | 12 + 16 |
| Measured: the stripe, and the manifest copy | 2.0 (1,887 appends for 19 files on 50 slots) | 43 |
| `3f7d973d`: two stripes on average, and the copy | 3.1 | 59 |

A node makes one write and one `fdatasync` for all appends that are waiting, so it has nothing to remove. A real file system adds a journal commit for the new length, which preallocation would avoid, but [the length is what a restart checks](slot-files.md).

The manifest copy costs 0.9 disk ms per read of the main job, or 2%. It could share the stripe's append only if it were written before the stripe is committed and the key reserved, which I8 forbids. To share the next file's append, an upload would wait about a second at full size.
Neither was built. The main job's appends take about 3 disk ms per read: 1.5 for the stripe, 0.9 for the copy, and the rest presumably for opening the testbed's volumes of 128 MiB, which the default of 1 TiB makes rare.

An append delays the reads of its disk by its seek, transfer and sync. By the disk model that is 28 ms for 85 MB, 35 ms for the deepest stripe, and 58 ms for the longest group. The nodes measured a mean of 30 ms over stripes and copies, against 24 ms at depth 8, on a busy machine.
