# The testbed

## Problem

Every benchmark ran on loopback from the page cache, where Clast serves about 1,000 reads/s on 8 cores. A prototype with emulated hard disks
and 30 ms links carried 130. It started a cluster and ran a command; each figure took a script of its own, so nobody could repeat them.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where scenarios live | In `clast bench`; in Python around it | Python. Namespaces, FUSE and root do not belong in the product, and the servers must be any build. `clast bench --kill` also works only on a `clast dev` cluster |
| The measured period | Sample before and after the process; let it print its phases | Phases. The process also warms up and reads back every ingested file, which would be charged to the reads |
| File sizes | Random; a golden-ratio sequence of the index | The sequence. 76 files are always 6.06 GiB, and the ten or so uploads of a run have the same sizes in both builds |
| Repair progress | `clast status` or `/metrics`; bytes written to the disks; the volume table | The table. The first two ask every Raft group, including voters that the scenario has just paused, and disk writes include ingest |
| Start of the repair rate | The failure; the first transfer | The first transfer. Detection and the delay take 6 to 7 s, and a node's 170 MB would take 1.7 s at 100 MB/s |
| p99 during repair | That of the run; the highest of any second; merged histograms | Merged histograms of the repair's seconds. A faster repair would otherwise hide behind the healthy seconds |
| Scrub load | `clast scrub`; a short interval | The interval at which a disk is read as fast as a full 20 TB one. `clast scrub` is unpaced, which is not what runs beside users' reads |
| Data on 180 nodes | 6 GiB; 0.1 GiB per node | Per node, so that the failed node holds as much as on 60 |
| Ingest in the main number | Offered only; also required | Required. A build could otherwise pass by refusing writes |
| Rebuilding the emulators | By modification time; by a digest of the source | The digest, because a copy to a machine without a compiler need not keep times |

## Validation

The disk and link models are the prototype's, unchanged. With 0.2.0 as the servers:

| | Prototype | Testbed |
|---|---|---|
| p99 of the main scenario at 130 reads/s, 32 cores | 208 ms | 184, 202 and 211 ms |
| Repair in those runs | 8 to 10 MB/s | 6.9 to 8.6 MB/s |
| Disk time per 4 MiB written | 276 ms | 262 to 266 ms |
| Disk time, seeks and traffic per 4 MiB read | 263 ms, 30, 3.6 MB | 268 ms, 30.5, 3.7 MB (3 GiB in 64 MiB volumes, 8 saturated cores) |
| Disk time per 64 KiB read | 12.5 ms | 12.4 ms (2 GiB, 8 saturated cores). An earlier run with 0.5 GiB and 2 s of warm-up gave 19.7 |

[figures-with-48-slots.md](figures-with-48-slots.md) compares 0.3.0 with 0.2.0. Reads and repair do not differ. The median PutObject beside reads rose from
1.12 to 1.43 s, with ranges that do not overlap, and 8 writers fell from 448 to 389 MB/s, with ranges that do. Disk time and traffic per byte
are the same, which suggests more sequential steps per upload, as [publication](publication.md) has. That cause was not isolated.

## What failed, and what is still distorted

- With 0.5 GiB of data a read cost 245 ms and 25 seeks. A disk then holds so few files that the head is often in the right one.
- `/metrics` on `0.0.0.0` answers 403 without HTTPS and a key. The admin endpoints now listen on loopback, and are read from within their site.
- At 30 Mbit/s per site the dataset could not be stored: with 7 uploads at once, no volume committed a chunk in 50 s.
- Slots moved by rebalancing count as restored bytes, so the overload scenarios turn rebalancing off.
- A proof has 1 MiB even for a 4 MiB slot, so the scrub doubled the traffic between sites at 14 reads/s. At full size a proof covers 128 MiB.
- The first second of the main scenario had a p99 of 160 to 436 ms, where most have 110 to 180. Reads stop between the warm-up and the
  measurement while the warm-up's uploads are read back, so TCP probably restarts slowly. This errs against Clast, and is left as it is.
- Only `main` and `put` have run on an idle machine. The others ran for seconds, with little data, on saturated cores. There, `overload-links`
  at 100 Mbit/s kept only 29% and 35% of the peak with 0.2.0, where the prototype kept all of it at 500 Mbit/s. That needs a proper run.
