# Overload and slow clients

## Problems

All four were found by reading the code.

| Problem | Cause |
|---|---|
| About 70 stalled downloads block their access key for 2 minutes | Each holds at least one 4 MiB segment of the key's 288 MiB |
| One key's uploads delay all others, and are refused only after 30 s | The write budget was one FIFO semaphore with an unbounded queue |
| A paused node pins memory outside the write budget | Its send queue holds 4 MiB of 128 KiB slices, and each slice keeps a 4 MiB chunk alive: 128 MiB |
| An XML body has no timeout, and an upload can live on one byte a minute | The timeout was in the write path, and any byte restarted it |

## Stalled downloads

A shorter send timeout would break clients that pause, such as a reader of a stream that computes
between reads. Smaller segments would only move the threshold. Spooling to disk would write data that
the nodes already have. We drop the buffers instead, only while another read waits, and fetch them
again later. The read resumes with 512 KiB and doubles, so a client that stays slow does not fetch
4 MiB for each socket buffer that it takes. The other three options were not built.

We thought that this bounded the memory. In the first overload test, a gateway with an 8 MiB read
budget grew by 341 MiB: it had admitted about 700 stalled downloads in turn, and hyper kept 0.5 MiB
for each. Those send buffers now have a budget of their own.

## Uploads

Writes now use the admission queue of reads. Only the first chunk of a request is refused quickly;
refusing later chunks would discard finished work just when capacity is short. Reads hold back a
quarter of their budget from any one key. Writes do not, because an archive usually has one ingest
key, and its pipeline would shrink from 47 chunks to 35.

## Frames for a paused node

Tying each slice to its reservation would make the budget exact, but three paused nodes could then
hold all of it and stop every write. The connection is closed instead, once its writer is blocked
and no call is left on it. That fails no call and frees the buffers within 0.5 s.

## Timeouts

The old timeout ran on decoded bytes, so a client with 1 MiB aws-chunked chunks needed 17 kB/s. The
new one runs on the raw body of every request, counts only the time spent waiting for the client,
and asks for 16 KiB per period.

## Rolling restarts

The first test tied each boto3 client to one gateway, with 10 attempts. On a machine with a load
average of 120 that gateway was away for over 10 s, and one request used up its attempts on a closed
port. That measured start-up time against boto3's backoff. The test now sends successive attempts to
alternate gateways, with the same number of attempts.

## Open

Connections are limited as a whole, not per address or key, so idle connections of one client can
use them all until they time out.

With the load generator on the servers' 8 cores, write successes under fivefold overload were 17% to 53% of the peak, where
0.1.0 once had 82%. We suspected a regression or the disk. But in alternating runs commit `f34a392`
gave 47% and 36% against 37% and 47%, and tmpfs was no better (34% and 24%). With the generator on other cores the share was
113% and 115%. A profile of the shared case had 78% of its samples clearing new pages, 24 points of them in the gateway, and
up to 262 bodies had arrived slowly enough to be spooled. Spooled bodies wait for memory a second time, so a limit on their
number may help. That was not tried.

## Runs of the overload benchmark

In `taskset -c 0-7 python3 benchmarks/overload.py`, one key offers a gateway without a cache five
times its peak rate of 4 MiB requests, and a second key offers 5% of that peak. Each column is one run, with
the servers on 8 cores of a 32-core VM:

| | Reads, 30 s | Writes, 5 s | Writes, 15 s | Writes, 15 s, clients on 16 other cores |
|---|---|---|---|---|
| Peak rate | 1,160/s | 151/s | 139/s | 136/s |
| Successes under overload, as a share of the peak | 94% | **53%** | **22%** | 113% |
| Errors of the first key | Only `SlowDown` | Only `SlowDown` | Only `SlowDown` | Only `SlowDown` |
| p99 of the second key, which had no error | 140 ms | 2.8 s | 10.7 s | 0.8 s |
| Peak resident size of the gateway | 621 MiB | 775 MiB | 760 MiB | 806 MiB |

For the last column, `CLAST_PROGRAM` is a script that starts `clast bench` under `taskset -c 16-31`. With the clients on the
servers' cores, writes miss the target of 80%, and the benchmark fails. The worst such run reached 17%, with a peak of 926 MiB.
Most of the CPU time then goes to mapping new memory, which is slow on these VMs.
