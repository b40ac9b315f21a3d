# The baseline

The tag `baseline` is commit `2262789c5d1c21da9d62b4aa958d30ed3779777b`: the first version in which
boto3 stores and reads files while nodes die and are refilled. Nothing in it was profiled.

## The baseline of the full size

Commit `3f7d973d` is the baseline of the main job on 600 nodes. With slowed clocks it passes at 5,000 reads/s and fails at 6,500; see [full-size.md](full-size.md).

These are its results under each hard condition, from `benchmarks/run_testbed.py main --tenth --time-dilation 6 --clast FILE` and the option shown, one run each. **The 32-core machine was 94 to 100% busy with
compilers and tests**, hence the factor of 6 instead of 4. The testbed's threads waited 0.03 to 0.05 ms per timeslice for a processor, and 0.13 ms with large files. No run returned a wrong byte or lost a file, and only the last refused reads.

| Condition | Reads/s | Result | Median, p90, p99, ms | Worst second | Disk ms per read | Upload p50, p99, s | Repair: half, 90%, all, s |
|---|---|---|---|---|---|---|---|
| None | 500 | Passes | 62, 95, 158 | 541 | 68 | 1.6, 4.0 | 12.9, 14.8, 15.7 |
| `--stall-percent 1` | 500 | **Fails** | 66, 125, **334** | 1,180 | 76 | 2.4, 5.0 | 15.2, 18.2, 21.0 |
| `--slow-nodes 2`, factor 4 † | 500 | **Fails** | 67, 116, **946** | 1,057 | 72 | 1.6, 2.5 | 13.6, 15.3, 15.8 |
| `--slow-site-ms 100` | 500 | **Fails** | 80, 181, **440** | 1,106 | 71 | 6.3, 15.8 | 13.7, 18.1, 22.5 |
| `--lasting-outage` | 500 | Passes | 72, 104, 147 | 594 | 86 | 1.7, 2.1 | |
| `--whole-site`, factor 5 | 300 | Passes, barely | 79, 140, 245 | 713 | 120 | 1.8, 6.6 | |
| `--disks-per-node 2`, factor 8 | 1,000 | Passes | 64, 105, 217 | 700 | 63 | 1.6, 8.8 | 11.3, 13.5, 13.8 |
| `--large-files --data-gibibytes 10` | 500 | Passes | 71, 106, 155 | 522 | 84 | 23.3, of one upload | 21.0, 25.4, 26.8 |
| `--cold-manifests --seconds 20`, factor 4 † | 500 | **Fails**: 451 refused | 98, 461, **refused** | Refused | 76 | 1.7, 9.1 | 13.0, 14.8, 15.9 |

- Two slow links of 60 are the worst condition. The p99 is just above the 0.8 s after which a read that is overdue is hedged.
- A prototype of the testbed had a p99 of 588 ms for the whole site at the same rate, with a factor of 3. The difference was not explained.
- The run with large files repairs 2.3 times as much as the first.
- † These ran later, with the machine at most 34% busy, and with the setting `manifest_cache_size` added to `3f7d973d`. The link emulator now charges slow nodes to their site's link too; before that, the row had 67, 115 and 954 ms.
- Cold manifests first meant a second dataset for the warm-up. That made only 3% of the reads cold, and passed with a p99 of 146 ms. Now every read asks the catalog. `0472e70b`, with the grid and that setting, failed too: 89, 367 and 5,145 ms, and 63 refused reads.
  Its slowest lookups took seconds, probably because a failed node led one of the two shards. A later build, still without reads from followers, passed in one run with a p99 of 122 ms.

## First figures of the tag

One run each on an 8-core machine, with a release build of `968fbae`, which is seven commits before the
tag. Other work ran at times, and it halved MinIO's closed-loop rates, so CPU per request is the
better comparison.

| | Clast | MinIO, 12 nodes |
|---|---|---|
| 4 MiB reads | 719/s, 9.7 ms of CPU | 146/s, 24.1 ms |
| 64 KiB reads | 9,996/s, 0.56 ms | 371/s, 13.7 ms |
| PUT, 4 GiB | 492 MB/s, 12.8 s/GB | 501 MB/s, 6.6 s/GB |
| Open loop with ingest, 100 s | 400/s through the outage: p50 26 ms, **p99 6.3 s** | 250/s, healthy: p50 236 ms, p99 2.9 s |

The outage run had no wrong byte, lost file or failed request. Repair completed 34 s after the
failure: 130 slots, 31 helpers per chain, and 26 network bytes per byte restored, 3.5 of them between
sites. With that p99 the run does not count as a main number.

`benchmarks/resources.py`, on the same build with the machine overloaded:

| | Measured | Target |
|---|---|---|
| Slot file bytes per file byte | 1.519 | 1.55 |
| `dev up`, new and after SIGKILL | 7.0 and 7.2 s | 15 s |
| Idle non-voter, before and after 8 GB of transfers | 1.6 and 7.6 MiB | 12 MiB |
| Gateway during four 2 GB transfers, 256 MiB cache | 571 MiB | 768 MiB |

## Our own S3 client

The initial plan was `object_store`. It has no bucket operations and cannot address keys with empty or
`..` segments, and the admin API needs signed requests too. `clast-client` is hyper with the
`aws-sigv4` crate. The CLI, the tests and the load generator share it.

The generator's content is one 4 KiB table XORed with a word per block, so checking every byte costs
about 0.25 ms per 4 MiB and needs no copy of the dataset. Receiving the bytes costs the client three
times as much.
