# The tail of the outage run

The target is a p99 of 250 ms at twice MinIO's rate. **It is still missed.** Runs used 180 nodes on an 8-core VM whose
closed-loop capacity drifted between 850 and 1,425 reads/s within half an hour, so most changes below could not be timed
by themselves.

## A backlog that feeds itself

The guess was a lack of CPU time. But a run with 25% idle time had seconds with a p99 of 700 ms, even before the outage.
Profile samples in windows of 100 ms showed those seconds spent clearing new pages. This VM returns free memory to its
host, and maps it again at 50 to 200 MB/s. Each queued read took new buffers in the gateway, the kernel and the client,
which delayed the others, and five seconds later the buffers were released again.

| Cause | Change |
|---|---|
| The buffer pool was trimmed every 5 s | A busy process trims it every 2 minutes |
| The pool kept at most 160 MiB | 224 MiB in a gateway. The published runs had 384 MiB, which broke the memory target (783 MiB) |
| The kernel copied up to 4 MiB for each slow client | `TCP_NOTSENT_LOWAT` of 1 MiB |
| A gateway on 4 threads admitted reads for 8 cores | The budget follows the threads |
| A gateway stopped for 300 ms, probably while its descriptor table grew | The table is enlarged before threads start |
| Nodes mapped 300 to 500 MB/s during repair | Short spans have short batches, and a node reuses larger buffers: 60 to 300 MB/s |
| The client's allocator released and mapped its buffers, and its writers mapped 512 MiB while timed | It keeps freed memory, and maps those buffers first |
| Repair started a span every second, at 0.3 CPU-seconds each, however long reads queued | Under overload it waits 4 s, four times in a row at most |

Two attempts were wrong. A long purge delay in the nodes' allocator made the churn test fail. Mapping the writers' buffers
after the warm-up paused the load for 10 s, so the timed run began cold, with a p99 of 1.4 s in its first second and 918 ms
in all. The warm-up now includes the ingest and ends directly before the timing.

## Result

The previous release and the new build, each with its own client, ran at the same time on 8 cores each of a slow 32-core
VM. That build did not yet limit the 4 s waits to four.

| Reads/s | p99 before | After | Repair traffic in 45 s, before | After |
|---|---|---|---|---|
| 600 | 2,933 ms | 557 ms | 7.1 GiB | 3.4 GiB |
| 560 | 1,130 ms | 477 ms | 8.2 GiB | 4.7 GiB |

Part of the gain is therefore slower repair. At twice MinIO's rate on the 8-core VM, p99 was 418, 420 and 598 ms; the previous
release had once reached 303 ms there, on another day. Ingest and repair together leave under 10% of the CPU time idle, and
their bursts then queue reads. A lower priority for background threads and a fetch group delay of 30 ms changed nothing in
overloaded runs. In a simulation the cache hits 16% where a perfect one would hit 20%. The next gain has to come from cheaper
ingest or fewer wake-ups per fragment.

## Long round trips

With 30 ms between sites, one download ran at 380 MB/s in some runs and 960 in others. The read-ahead window doubled at each
wait and shrank by half of each finished segment. When a whole window arrives at once the two cancel, so the window stayed
wherever it was. With a quarter instead of a half, it ran at 1,600 MB/s on a faster VM, 65% of its undelayed rate.

Hedging added 6.6% when the delay began, because the latency estimate rose from near zero by 2% per sample. With a minimum
step it added 1.6%.

## Bursts of ingest

Runs of 20 s at 750 reads/s had their worst seconds 4 s after the failure, with a p99 near 1 s. `448e5a4` had that peak in one run
of three and later builds in nearly all; the profiles differ in no way that we could attribute to a change.

| Guess | Result |
|---|---|
| The hedge tokens run out, so reads wait for the 1 s limit | Wrong: 4,045 of 4,096 were left, and all 20 breakers opened within 200 ms |
| Uploads that a paused holder blocked arrive all at once | The profile agrees: up to 40% of the CPU time maps new buffers in nodes and gateways |
| The volume opener's 4 s probe is what blocks them | A probe timeout of 0.4 s left the peak where it was in three runs. Reverted. The probe before an upload's commit also takes 4 s, and was not shortened |

`write/smoothing.rs` limits full chunks to twice their recent rate while reads are congested. A fixed rate would starve an
ingest that has to catch up. Adjacent runs, by itself and before the 1.5 s limit on its delay was added:

| | Without | With |
|---|---|---|
| Read p50, ms | 76, 74, 147, 250 | 41, 38, 352, 46, 41 |
| Read p99, ms | 1,114, 922, 791, 1,720 | 864, 651, 1,163, 1,008, 778 |
| p50 of a 64 MiB PUT, s | 0.9, 0.9, 1.1, 1.1 | 1.1, 1.0, 1.5, 1.0, 1.3 |

It is kept for the median. The gain in p99 is within the noise.

With 600 nodes at 1,700 reads/s, the first run of `a47926d` had a p99 of 444 ms. Alternating runs on that VM then gave 57 and 54 ms for
`448e5a4`, and 54 and 68 ms for `a47926d`, so we attribute the first to the host.
