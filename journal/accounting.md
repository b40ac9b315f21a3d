# Accounting without slowing reads

## Problem

A data centre with 300 groups must report who read what, limit and rotate keys, and keep those keys through a disaster recovery.
Reads may become at most 3% slower, and nothing in consensus may grow with the number of requests.

## Decisions

The rejected options were not built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| How handlers describe a request | One task-local record per connection, whose strings are reused | A request extension needs an allocation per request, and an error response of s3s does not carry it back |
| Where requests are summed | A map per thread, committed every 10 s as a numbered batch | A shared map puts all cores on one lock. Parsing access logs needs every gateway's file, and a log may drop lines |
| Where sums are stored | Daily rows in the first catalog shard | The `cluster` group, whose state should stay small |
| Totals of earlier formats | A cursor in the state machine counts 2,048 keys per command, and a publication counts only below it | A gateway's scan races with publications. One command for all keys would stall a large shard |
| A limit over several gateways | Active gateways exchange rates each second, and take what the others leave | A limit per gateway gives N times the rate. A fixed Nth gives a client of one gateway too little |
| Log rotation | The writer compares the inode before each batch | A signal, which an operator can forget |
| What an import may do | It adds keys as suspended, and applies the file's revocations | Usable keys: an export cannot show a later revocation |

Two traps showed up in the design. A recovery listed every bucket with an anonymous grant as formerly public, which would have told the operator
to open an embargoed one; those are now listed with their dates. And a scheduled `key export` after a disaster would have replaced the only copy
of the keys with an almost empty file, so it refuses to drop a key.

## Cost

Measured on a shared 8-core AMD EPYC machine with a load average of about 35.

A throwaway single-threaded program, compiled with `rustc -O`, ran the `accounting` modules of `clast-api` and a copy of `add_usage` on in-memory responses. It had 11 runs
of 2,000 requests and a counting allocator. The times exclude the log's writer thread, and the key has no limit.

| Frames in the body | Accounting | Median ns per request | Range | Allocations per run |
|---|---|---|---|---|
| 1 | None | 179 | 176 to 221 | 8,000 |
| 1 | Usage | 414 | 409 to 430 | 8,005 |
| 1 | Usage and log | 1,596 | 1,505 to 5,678 | 8,008 |
| 32 | None | 615 | 604 to 644 | 8,000 |
| 32 | Usage | 2,067 | 1,766 to 6,973 | 8,005 |
| 32 | Usage and log | 3,308 | 2,813 to 10,517 | 8,008 |

Usage therefore adds 0.2 to 1.5 µs per request and the log 1.2 µs, and only a connection's first request allocates.

A first attempt profiled a whole gateway of an unoptimized build with `perf`, under `clast bench` on cached data. Usage had 6.1% of the samples at 4 KiB and 4.1% at 4 MiB,
and together with the log 17.9% and 9.6%. That build has optimized dependencies and an unoptimized workspace, so it overstates the share. Release builds have not been compared end to end.
