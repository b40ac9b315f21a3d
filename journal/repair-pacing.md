# Repair yields to reads

The disks' queues have since [replaced this window](repair-concurrency.md).

## The problem

The baseline's p99 in the outage run was 6.3 s at 400 reads/s. The first suspect was the 10 paused
nodes. A p99 for each second, with repair delayed by 12 s, showed otherwise. At 650 reads/s on 8
cores, the second of the failure had a p99 of 323 ms and the next three were under 80 ms. Latency
rose to 9 s only when repair began: it moves 26 bytes per byte restored, as fast as 32 processes per
chain can run.

## Options

| Option | Result |
|---|---|
| Fixed token buckets | Kept as upper bounds. A rate that is safe on a saturated machine wastes an idle one |
| A lower thread priority (nice 8) for appends, recoding, audits and encoding | Worse in both pairs of runs: p99 4.7 s against 3.0 s, and 9.5 s against 7.2 s. The runs of a pair used different cores. Not kept |
| A window on running spans that follows the latency of fragment reads | Kept |

The window halves when the p90 of fragment reads exceeds twice its recent minimum plus 20 ms, and
otherwise grows by a quarter. A relative threshold was chosen because disks and inter-site links
make any fixed one wrong somewhere. A gateway with no reads does not pace, nor does a volume within
one loss of its tolerance, and one span starts each second in any case.

## Result

The runs with the window were at 620 reads/s, in a build with fault injection. That rate turned out
to be above the capacity of the 8 cores even before the failure, so the backlog grew throughout, to
3 s after 45 s. It had no step at the start of repair, which moved 2.4 GiB and did not complete.
Pacing cannot create capacity: the main number at twice MinIO's rate needs cheaper reads and writes.
[figures-with-48-slots.md](figures-with-48-slots.md) has the runs at lower rates.
