# The baseline

The tag `baseline` is commit `2262789c5d1c21da9d62b4aa958d30ed3779777b`: the first version in which
boto3 stores and reads files while nodes die and are refilled. Nothing in it was profiled.

## First figures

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
