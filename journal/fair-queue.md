# One fair queue

## Problem

Independent testers (models) used `3f7d973d` with their clients' default settings, and were refused while it had capacity to spare.

| Use | Result | Cause |
|---|---|---|
| 100 downloads with boto3, on 2 cores | 64 to 91 failed | They are 1,000 requests. Send buffers and the load shedder refused at once, and boto3 makes three attempts within 3 s |
| A gateway's restart | boto3 gave up after 0.15 s | That is its whole backoff for a closed port, or for any error but throttling |
| 57 slow anonymous queries | Any other got 503 after 100 s | All anonymous clients were one access key |
| One greedy key | The others' median rose from 7.5 to 330 ms. At 8,500 connections all got 503 | Memory was shared fairly, but it admits seconds of work to disks and threads, which are FIFO. Connections were shared by address |
| 5,000 callers of one window | 552 succeeded | Each held 1 MiB of a pool for which nothing could wait |

A read passed a load shedder, two memory queues, two query pools and a queue for the disk requests of queries, each with its own rule.

## Design

There is now one queue, with a policy that has neither I/O nor a clock. A read asks for its send buffer, its data and its fetches in one step. The shedder and the queue
of disk requests are deleted. Two refusals remain outside it, because they depend on the plan of a fetch: a disk with a backlog of 0.5 s, and the memory of recoveries.

### How long to wait

The burst of 1,000 requests needs a queue of tens of seconds. Recovery from an overload within 5 s allows about one. For the first seconds, both look the same.

| Option | Verdict, by calculation |
|---|---|
| One long timeout | After an overload, the backlog takes the timeout divided by the spare share of the capacity |
| Last in, first out | Recovers at once, but in a closed loop the old requests starve, and so do half of their retries |
| Refuse by the estimated wait | Has the backlog of the long timeout, or the failures of the short one |
| **First attempts wait 1 to 5 s, and repeated ones 45 s** | Chosen. A client that comes back has shown that it still wants the answer |

botocore 1.45 sends `amz-sdk-request: attempt=N`. It ignores `Retry-After`, and follows `x-amz-retry-after` for up to 5 s beyond its own backoff (`retries/standard.py`). A caller that forges the attempt number
reorders only its own requests. Clients that all retry can still build a backlog of 45 s, which delays only their own caller.

### How many fetches

A fair order helps only if requests wait in the gateway. So two windows limit the bytes in flight, and each is scaled once per round by its target over the measured latency.

| Window | Target | Why |
|---|---|---|
| Of the gateway | A congestion delay of 200 ms | N requests at random among M servers keep them N / (N + M - 1) busy. 90% needs nine at each, or 150 to 230 ms |
| Of one caller, while light ones read | Twice the lowest mean latency of the nodes, and 2 ms of waiting for a thread | A read takes the longest of its runs. Cache hits show no latency of the nodes |

One window with the tighter target would have capped 300 equal callers at that latency too. The lowest latency is learned, because no model covers disks, links and TCP alike. If a caller has been held
below 32 MiB for 10 s, it is learned again.

### Restarts

No header can help at a closed port. With a socket unit, the address would be configured twice, and `systemctl stop` would leave the port open. So the gateway binds it, and passes it to systemd's file descriptor store.
Connections then wait for up to the 30 s of the old process's drain, or for as long as the gateway cannot start. A proxy does better with a closed port, so a gateway with `trusted_proxies` stores nothing.
The test plays systemd's part of the protocol. It was not run under systemd itself.

## Measurements

All runs used release builds without LTO, on a 32-core machine with a load average of 150 to 450 from other work. **The testbed rejected every run with slowed clocks, because threads waited too long for a processor.**
So the counts of failures are meaningful, and latencies and rates are pessimistic. Each row is one run. The build is `47a0951c`, without the changes of the read path just before it, unless the row says otherwise.

| Run | Result |
|---|---|
| The testers' script with 100 downloads, on 2 cores | All finished, in 53 s |
| Their script with 80 slow queries | Three further queries of the same address took 0.2 to 1.0 s |
| `crowd --data-gibibytes 0.5 --stations 300`, real time | All 5,000 callers succeeded within 29 s, and again from one address. They fetched 0.92 times as much as one query per gateway. At most 1,186 MiB per gateway. Beside 200 stalled downloads, a query took 149 ms |
| The same with one gateway and 12 nodes | **280 and 1,347 failed**, see below. The fetches were those of one query |
| `greedy` on `ae64a39d`, clocks slowed 4 times | Light median of 77 ms when idle, and 1,423 ms beside the greedy key. 89 of 300 failed at 8,500 connections |
| `greedy --seconds 8 --data-gibibytes 3`, slowed 8 times | 83 and 116 ms, while the greedy key got 1,034 reads/s. At 8,500 connections 91 ms, and **1 of 240 failed**, see below |
| The same with one gateway and 12 nodes, slowed 5 times | 69 and 176 ms. But the greedy key fell from 138 to **23 reads/s**, and **57 of 240 light reads failed** at 8,500 connections, see below |
| `main --tenth --rate 1200 --seconds 15`, slowed 14 times | No refusal, but a **p99 of 408 ms**. 733 of the 836 late reads were in the first six seconds, in which threads waited 0.4 to 1.7 ms per timeslice |
| The same, slowed 16 times | No refusal, but a **p99 of 1,434 ms**, again in the seconds with such waits. The fetches alone, which exclude the queue, had a p99 of 1,385 ms, and of 417 ms in the first run |
| `overload-disks --data-gibibytes 4 --seconds 8`, slowed 8 times | 1,639 reads/s with the disks always busy, after 1,229 in the closed loop. Recovery after 3 s |
| `overload-links --data-gibibytes 2 --seconds 15`, slowed 3 times | **77 reads/s** of the 88 needed, and **recovery after 9 s**. The closed loop had 57, so the overload was only 1.6 times the links' capacity |

## What failed

| First version | Effect | Change |
|---|---|---|
| The gateway's window could shrink to 8 MiB | Processor waits and retransmissions raise the delay too, and no window lowers that. `main` had 355 refusals with its disks 72% busy, and `overload-links` 46 reads/s | It keeps 64 MiB, and 0.6 s of the recent throughput |
| A full step up in each round | By reasoning, the next round sees only a part of it, and steps again | The square root of the ratio |
| A light caller had no fetch in flight | One with 10 reads/s never counted as light, and waited 490 ms in the test's model | Up to 16 MiB |
| A wait of 1 s behind any 32 waiters | By calculation, it refuses 25 reads/s offered to a gateway that serves 20 for a while, as on machines with steal time | Only above 1.5 times the admissions |
| A caller's window could stay at 8 MiB for 30 s | The 23 reads/s above | 16 MiB and 10 s. **Not measured again** |
| A connection was refused while 128 replaced ones were open | A greedy key that reconnects at once keeps that many open. This is inferred from the code and the message of the failures | It waits up to 2 s. **Only a unit test covers it** |
| A query was admitted with 32 KiB, and then grew by its lines | Admitted queries filled the pool, and failed to grow | 1 MiB until it is parsed. **Only a unit test covers it** |

## Open

- Slow downloads of several callers can fill the pool of large queries, with 128 of them. Queries of up to 8 MiB still pass.
- A gateway without light callers keeps the disks' queues at 200 ms, which the light callers of other gateways wait in too.
