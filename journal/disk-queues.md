# A queue for each disk

## Problem

All slot I/O ran on the runtime's shared blocking threads, some of it inside the RPC layer. Nothing divided a disk's time: a gateway paced
repair by its own read latency, and repair fell to 4-7 MB/s beside heavy reads. Sectors that return EIO after 7 s were never repaired, because
an audit tried each 4 KiB page and timed out first.

## Decisions

- **Reads first, with deficits.** Fair queueing would put a repair operation in front of reads whenever repair is below its 20%, which is nearly
  always. A class instead overtakes reads only after a continuous busy period of 1.5 s (0.25 s for appends).
- **Sixteen reads in flight, but one background operation.** A deep queue shortens seeks, and each background operation in it delays reads.
- **Shares count modelled cost.** With several operations in the device, the time of one cannot be measured. The first metric used the time
  between completions, and credited repair with 7% while it transferred a fifth's worth.
- **No watchdog thread.** Waiting requests and probes notice a stall, so an idle disk has no thread and no timer.
- **Overload is judged by the age of the oldest request**, which needs no estimate of the device's speed. At first a hung disk therefore
  looked overloaded for its first 10 s. A disk that finishes nothing now answers as stalled.
- **Read errors are remembered**, so the search for bad sectors advances even if every caller times out.

## Each mechanism alone

One emulated hard disk under the slot store, with no network: Poisson arrivals of 1 MiB reads, and four streams of 4 MiB repair reads. One
run of 40 s each, unoptimized test build, 8-core machine at a load average of 2.

| Load | As built | Variant |
|---|---|---|
| 50 reads/s | p99 63 ms | |
| ... and 25 MB/s of repair | p99 72 ms | One operation in flight: 261 ms. Repair without waiting for spare time: 77 ms. Busy period of 0.15 s: 76 ms |
| 40 reads/s | p99 52 ms | |
| ... and unlimited repair | p99 72 ms, repair 70 MB/s | Without waiting for spare time: 226 ms, 95 MB/s |
| ... as adjacent 1 MiB requests | p99 69 ms, repair 70 MB/s | No merging: 58 ms, 47 MB/s |
| 240 reads/s offered | 100 served | Four in flight: 82. One: 67 |
| ... and unlimited repair | 78 served, repair 38 MB/s | No deficits: repair expires after 30 s |

The gain from the long busy period is within the noise at this load.

## Clusters

Optimized test build on a 32-core VM, one run of 20 s per phase, with the two scenarios side by side. The gateways still wrote depth 1, paced
repair themselves, and sent scrub audits in the repair class.

| Scenario | Result |
|---|---|
| `overload-disks` | 305 reads/s in the closed loop. Of 914 offered, 558 succeed, with no repair and 0.77 hedged fragments per read. The rate rises because long queues over 6 GiB merge: 17 seeks per read instead of 31. A real archive would not gain that |
| `maintenance --rate 130` | p99 142 ms healthy, **2,654 ms during scrub**, and 132 ms during scrub and repair. The cause of the middle figure is not established; the overload scenario ran at about that time |

That figure did not recur once scrub had its own class and at most one volume per gateway on this cluster. One run of
`maintenance --rate 130 --max-stripe-depth 1 --seconds 12`, alone on 32 cores, had a p99 of 131 ms when healthy, 216 ms during scrub, and 136 ms
during scrub and repair. The read path and the TCP settings had changed too, so the run does not isolate a cause.

It does show why the middle phase is the worst. Scrub added 14 points of disk utilization and 1.9 MB between sites per read there, but only 5 points and 0.8 MB
in the next phase. Shortening the interval makes every volume due at once, and a slot of 4 MiB needs a whole proof of 1 MiB. Gateways used to start 48
volumes together, which is 38 audits on each disk, in a class that takes 20% from disks that reads already kept up to 83% busy.

## The cost on loopback

A cached read now changes threads twice. With 60 nodes at depth 1 on the same VM, two runs each:

| | Through the queue | `pread` on the runtime's thread |
|---|---|---|
| 4 MiB reads/s; server CPU per read | 2,692 and 2,594; 9.8 and 10.2 ms | 3,126 and 3,178; 8.2 and 8.0 ms |
| 64 KiB reads/s | 29,321 and 30,510 | 35,565 and 36,505 |

That is about 60 µs per request, which a stripe of depth 8 pays 4 times per 4 MiB instead of 32. The loss of `sendfile` was not measured.
Trying `RWF_NOWAIT` on the runtime's thread could recover most of the difference. It was not built, because a miss starts read-ahead outside the queue, on
a thread that every disk needs.
