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
