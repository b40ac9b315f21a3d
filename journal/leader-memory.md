# The memory of a leader

A shard's leader had 802 MiB after 657,000 small PUTs, and was still growing. The sizing page promised about 75 MiB for a replica.

## Measurement

```sh
clast dev up --dir DIR --nodes 9 --sites 3 --profile small --catalog-shards 1
clast bench --cluster DIR/cluster.json --workload put --object-count 2000000 --object-size 100 --writers 512
```

The figures are `RssAnon` and `Threads` of the whole node, which also has slots and a replica of `cluster`. Each row is one run of a release build on
a 32-core machine that other work overloaded, so the runs reached different file counts, and their rates cannot be compared.

| Leader, at this many files | 100,000 | 300,000 | 430,000 | 580,000 |
|---|---|---|---|---|
| Before | 367 MiB, 134 threads | 434 MiB, 137 | 609 MiB, 206 | 641 MiB, 206 |
| 8 requests at once, each counted for 50 ms | 217 MiB, 73 | 249 MiB, 73 | 276 MiB, 76 | |
| 6 such queries, and 24 in all | 173 MiB, 48 | 190 MiB, 49 | | |
| A follower, before | 75 MiB, 18 | 108 MiB, 19 | 117 MiB, 19 | 122 MiB, 19 |

The memory followed the threads, not the files: it rose by 2.3 MiB for each of them, and in a step when their number did. Each PUT looks up its key, and
one read barrier releases all waiting lookups at once. tokio starts a blocking thread for each, up to 512, and under steady load none stays idle long
enough to exit. The number of threads is thus that of the worst burst so far, which only grows. We attribute the 2.3 MiB to the allocator's pages of each thread,
among which the block cache is spread, but did not profile them.

## Options

| Option | Result |
|---|---|
| Limit the runtime's blocking threads | Not tried: scans or a hung disk would then delay the application of entries |
| One small limit on queries | Not tried: a few long scans would block every lookup, and so every PUT |
| A permit that expires after 50 ms | The second row. On an overloaded machine any query takes 50 ms, so it bounds nothing |
| That, and a hard limit of 24 | Chosen. Commands of up to 16 KiB are also authorized without a thread. The two changes were not measured apart |

## A wrong guess that found other bugs

The first suspect was an old fjall snapshot. fjall keeps every memtable that was flushed after its oldest open snapshot, so memory then grows with each write.
This was not the cause, but reading the code showed three holders of old snapshots. None was measured.

| Holder | Now |
|---|---|
| The sender of a snapshot, for the whole transfer | It [exports files](replica-copies.md) instead |
| A step of a comparison, until the next one | It releases its view once that is hashed |
| A replica that cannot apply entries, but stores the log | It renews its view after each batch |

The top level of each table's index and filter [still grows with the files](memory-per-file.md).

## Beyond 657,000 files

The same command ran once on `ae64a39d`, to 871,000 files, with a load average of 200. The file count was read only three times.

| | Early | 786,000 files | 871,000, after a stall of the machine and elections |
|---|---|---|---|
| The shard's first leader | 150 MiB, 31 threads | 244 MiB, 61 threads | 200 MiB, 50 threads; its successor 204 MiB |
| Followers | 111 to 120 MiB, 18 or 19 threads | 126 to 143 MiB, 20 to 27 threads | 129 to 190 MiB |
| The first leader of `cluster` | 124 MiB, 23 threads | 147 MiB, 29 threads | 283 MiB, 56 threads; 305 MiB at most |

The memory still follows the threads and not the files, and it falls when they exit. Queries have at most 24; the others wait for the disk, and have only the runtime's limit.
