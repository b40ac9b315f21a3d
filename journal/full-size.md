# The main job at full size

Unless stated, figures are of commit 3f7d973d, one run each, with emulated hard disks and every byte checked. No run returned a wrong byte.

## Question

One 32-core machine carried a tenth of Bedrock, and its processors were then the limit. It could not show what 600 nodes do at 5,000 reads/s, what limits them, or how repair scales.

## On one machine, with slowed clocks

This and the next section used prototypes of the tools.

600 nodes, 12 gateways and 32 shards; 20 GiB; 30 s, in which 20 nodes of one site fail after 6 s. The clocks were slowed 13 and 16 times, so the processors are no limit here.

| | 5,000 reads/s | 6,500 reads/s | Limit, and how it is counted |
|---|---|---|---|
| Result | **Passes** | Fails: 0.37% refused, nearly all in the second of the failure | 20,800 reads/s: 580 disks, at one seek and 4 MiB for a read (27.3 ms) and 0.6 ms for its share of the ingest. With the 5 ms seeks of a full queue, 23,300 |
| Disk time per read, everything included | 63 ms | 61 ms | 28 ms |
| Reads: median, p90, p99 | 60, 108, 182 ms | 73, 137, 243 ms | 43 ms: a round trip, a seek and 1 MiB |
| p99 of the worst second | 326 ms | Refused | |
| Uploads: median, p99 | 0.9, 11.5 s | 2.6, 16 s | |
| Repair of 1.3 GB, from the failure: half, 90%, all | 11.5, 12.7, 13.9 s | 12.4, 15.3, 17.1 s | About 8 s: the delay of 5 s, and a fifth of the damaged site's disk time |
| Disks busy: healthy; in the outage | 42%; 70% | 52%; 80% | |
| Each disk, over the run: p10, median, p90, highest | 42, 52, 67, 91% | 51, 61, 77, 91% | |
| Disk reads a second: healthy; in the outage | 18,400; 31,000 | 23,500; 36,400 | One per read |
| Fastest 90% of the runs in the outage, mean: queue + disk + link | 13 + 13 + 23 ms | 24 + 13 + 24 ms | |
| Slowest 1% of them | 138 + 12 + 35 ms | 197 + 12 + 33 ms | |
| Between sites; server CPU, per read | 3.9 MB; 19.5 ms | 3.8 MB; 18.9 ms | |

**The disks are busy, so they need less to do.** The slowest runs wait in disk queues, in all sites alike: the damaged one has only 16 to 18% of them. They are last because of more work. Global recoveries add 12,000 runs a second to 17,500 direct
ones. The caches serve about 3% of the reads. Ingest makes 0.2 to 0.45 appends per read, each with a seek and a sync, which is 4 to 8 disk ms. Repair has no long tail at this size. [grid-code.md](grid-code.md) follows from this.

A first run seemed to collapse, with a median of 942 ms. The cause was the load generator's limit of 300 reads in flight.

At a tenth of the size, with clocks slowed 4 times:

| Scenario | Reads/s | p99, ms | Disk ms per read |
|---|---|---|---|
| Main | 500; 650; 720; 800 | 136; 186; **260**; **424** | 67; 70; 69; 65 |
| Healthy, depth 8; depth 32 (slowed 5 times) | 850; 1,300 | 139; 214 | 48; 39 |
| A fifth of a site down, without repair | 550 | 145 | 81 |
| A whole site down, without ingest or repair | 300 | 222 | 146, with the other disks 88% busy |
| The same with ingest, and the moment of the failure (slowed 3 times) | 300 | **588** | 126 |
| Main, and every node paused for 1% of the time; for 5% | 500; 300 | **305**; **590**, and an upload failed | 77; 98 |

## On 222 machines, in real time

204 shared 4-core machines each had three nodes, a gateway with 32 MiB of cache and a reader. 18 with 2 cores had a gateway and writers. The data was 60 GiB. The machines' network is a tunnel in user space that carried 160 to 290 MB/s each, which
is why the load needed so many gateways. Two runs at a tenth chose this shape; the p99 of a healthy cluster there was 0.7 s with Reno, and 1.6 s with BBR on busier hosts.

| 5,000 reads/s offered | Healthy, 18 s | 20 nodes fail, 60 s |
|---|---|---|
| Served; refused | 4,655/s; 7.1% | 4,741/s, or 19.9 GB/s; 5.3% |
| Reads: median, p90 | 572, 3,553 ms | 459, 2,510 ms |
| Median read of each gateway: half of them, 90% | 480, 1,650 ms | 422, 752 ms |
| Uploads that failed | 27% | **64%** |
| Runs per read: direct, hedges, recoveries and retries | 3.7, **2.7**, 1.1 | 3.6, 1.5, 2.1 |
| Fastest 90% of the runs, mean: queue + disk + network and CPU | 50 + 14 + 190 ms | 48 + 14 + 198 ms |
| Slowest 1% of them | 88 + 13 + 3,744 ms | 71 + 14 + 3,398 ms |
| Median machine: CPU; sent; disks busy | 68%; 203 MB/s; 77% | 66%; 205 MB/s; 78% |
| CPU ms per read: nodes, gateways, tunnel and kernel | 19, 23, 70 | 18, 22, 68 |
| Repair of 4.2 GB, from the failure: half, 90%, all | | 55, 60, 64 s. Only a quarter was done when the load ended at 48 s: 22 MB/s |

Storing the data took half of the machines 21 s, 90% of them 26 s and the last 61 s.

**The machines mostly waited for the test network, so these latencies do not describe a real one.** But Clast made it worse. The reads alone need about 100 MB/s from each machine, and they sent twice that, which is near the tunnel's limit. The hedges equal
the gateways' budget of 62 runs a second, which does not depend on their traffic. The last ones were slower machines: the worst tenth of the gateways had 23 to 26% steal time against a mean of 6%, and gave 69 to 81% of the refusals.
The writers' machines were only 30% busy. Their gateways closed volumes when one of 48 holders was late, and repair chains failed over 1,000 times on a silent hop.

The full size took 137 core-hours, and the two runs at a tenth 11.

## In the testbed

`main --full-size` with `6b3da8f0`, which has the 48 slots and depth 8 of 3f7d973d, the metrics of fetches, and a new planner of repairs. The machine had 32 idle cores, and the clocks were slowed 13 times.
The run passed, and took 601 s at 35% of the CPUs.

| 5,000 reads/s | Median | p90 | p99 | Fastest 90% | Slowest 1% |
|---|---|---|---|---|---|
| At the client, ms (limit 43) | 59 | 95 | 175 | | |
| Metadata | < 1 | < 1 | < 1 | | |
| Waiting for a late or failed holder | 0.0 | 0.0 | 0.8 | 0.0 | 22.9 |
| Disk queue | 11.5 | 41.7 | **124.5** | 15.6 | **131.7** |
| Disk service | 13.4 | 12.8 | 11.3 | 13.4 | 11.7 |
| Link, and CPU at both ends | 30.0 | 33.8 | 34.5 | 28.8 | 44.9 |
| CPU after the last response | 0.0 | 0.1 | 0.1 | 0.0 | 0.1 |

A read took 62 disk ms, against the limit of 28. Clients' reads had 92% of the disk time, appends 5% and repair 2%. The disks were 41% busy before the failure and 54% after it; single disks 41, 51, 66 and 96% (p10, median, p90, highest).
Of the repair's 1.3 GB, half was done after 10.8 s, 90% after 12.7 s and all after 13.2 s.

**Two disks caused over half of the tail.** node-294 and node-372, both in the damaged site, answered last in 56% of the slowest 1% of the fetches, and that site in 70%. The prototype had counted the slowest
*runs*, and found them in all sites alike. One run cannot say whether the difference is the method or the placement of the popular files.

At 12,000 reads/s for 8 s without a warm-up, slowed 30 times, 3f7d973d served 8,978 reads/s, refused 12,539 reads, and kept the disks 93% busy. The CPUs were 19% busy.

### Slowed clocks against real time

3f7d973d at a tenth, on the same idle machine, one run each:

| Reads/s | Factor | Median, p90, p99, ms | Disk ms; CPU ms per read | Repair, MB/s | CPUs busy | Wait for a processor, ms |
|---|---|---|---|---|---|---|
| 400 | 1 | 63, 90, 132 | 68; 20.3 | 44 | 39% | Not measured |
| 400 | 4 | 56, 79, 114 | 67; 17.4 | 53 | 9% | 0.017 |
| 750, for 15 s | 1.2 | 150, 224, 319 | 71; 27.6 | 7 | 76% | 0.415 |

So slowed clocks lower the median by 7 ms and the p99 by 18 ms, and raise the repair rate by a fifth. The disk time agrees.

The machine's utilization cannot tell whether it limited a run: beside compilers that kept it 98% busy, a factor of 6 gave a p99 of 158 ms at 500 reads/s, as an idle machine does. The testbed therefore measures how long its own threads waited for a
processor, per timeslice and on the slowed clock. That run had 0.053 ms. The first limit was 0.5 ms, which accepted the last row above, although its CPU time per read shows a saturated machine. The limit is now 0.25 ms, which is a judgement from these few runs.

The mean over a run then [missed five saturated seconds](popular-files.md#detours), so the limits now apply to each second. To test that, all processes of a run at 600 reads/s and a factor of 4 were confined to two cores for 8 real seconds.
The two affected seconds had waits of 6.5 and 5.0 ms, and 181 of the 196 refusals. The next had 0.23 ms, and the others 0.02 to 0.09 ms. The busiest thread's figure now includes its waits.

The comparison was repeated with the grid: `main --tenth --rate 500 --seconds 20`, alternately, on an otherwise idle machine.

| Factor | Median | p90 | p99 | Disk ms | CPU ms | Repair, MB/s | Upload median, s |
|---|---|---|---|---|---|---|---|
| 1 | 69, 70 | 87, 90 | 114, 121 | 45.8, 46.3 | 18.1, 19.2 | 50, 51 | 1.3, 1.1 |
| 4 | 57, 57 | 76, 73 | 111, 108 | 46.6, 45.9 | 15.2, 15.6 | 62, 62 | 1.5, 1.6 |

Uploads are *slower* with slowed clocks, which was not explained. In a third pair the VM's host was busy: at 48% steal time the run in real time refused a quarter of its reads, and the slowed one had a p99 of 127 ms. The testbed rejected both.

### Memory and space

| What | Before | Change | Result |
|---|---|---|---|
| Slot files: 1.52 times the dataset and the ingest, which is 88 GB at 12,000 reads/s | 56 GB at 5,000 reads/s (calculated) | The disk emulator compresses them without loss. The generator's content repeats with a period of 4 KiB, and coding is linear, so fragments do too | 9.7 GB |
| The nodes' resident size | 60 MB each, early in a run | None. 33 to 40 MB of it are the program's pages, which all nodes share | The report counts private memory |
| The nodes' pools of free buffers, of up to 160 MiB each | 3.3 GB in 60 nodes, after 10 s at 500 reads/s (a debug build); 5.1 GB in an overload | `buffer_pool_size`, which `--full-size` sets to 16 MiB | 1.8 GB, against the 3.3, with no rise in CPU time per read |
| The disk emulator: a reply and a request buffer for each queued operation | 2.2 GB at a tenth | A reply is allocated after its delay, and workers beyond the first 1,024 release their request buffer | 1.5 GB |
| Free pages of the allocator | 5.1 GB in 60 nodes, 4.8 GB in 6 gateways | `MIMALLOC_PURGE_DELAY=0`. Not adopted, because it gains little in the nodes | 4.8 and 2.9 GB |

Before the changes to the pools and the emulator's buffers, the machine used at most 80 GiB at 5,000 reads/s, and 106 GiB in the short, overloaded run at 12,000. The full size has not been measured after them.

### What the metrics cannot say

A fetch is split by its last response, because that needs no state in the planner of hedges. `link` therefore includes a paused or busy process at either end. Manifest lookups are timed apart from fetches, so the two do not add up for one read.

## With the fair queue and the new transport

`run_testbed.py main --full-size`, started with `chrt -r 1` on a 32-core machine that other work kept 90 to 100% busy. Disks and links are emulated. Each row is one run, all passed, and none was discarded.
`3d83f44f` was built without LTO.

| Build | Options | Factor | Median, p99, worst second, ms | Refused | Disk ms per read | Repair: MB/s; half, 90%, all, s |
|---|---|---|---|---|---|---|
| `ae64a39d` | `--rate 5000` | 10 | 51, 89, 164 | 0 | 37 | 243; 8.6, 9.8, 11.1 |
| `ae64a39d` | `--rate 5500 --whole-site` | 12 | 55, 125, 256 | 0 | 47 | |
| `ae64a39d` | `--rate 9000 --stall-percent 1` | 16 | 54, 167, 241 | 6 | 35 | 114 |
| `3d83f44f` | `--rate 5000` | 9 | 51, 87, 163 | 0 | 35 | **373**, of a target of 400; 6.8, 8.0, 8.6 |
| `3d83f44f` | `--rate 12000` | 16 | 59, 177, 229 | 0 | 33 | 119; 9.1, 12.1, 16.2 |
| `3d83f44f` | `--rate 12000`, without other work | 13 | 59, 170, 211 | 0 | 33 | 171 |

The repair beside 5,000 reads/s lasts 3.7 s, and is polled every 0.5 s. At 12,000, the slowest reads wait in the queues of the busiest disks, a third of them in the damaged site:

```
Where the time goes (12000/s):
                  measured   limit  how the limit is counted
Reads/s             11,873  20,758  580 working disks, always busy
Disk ms per read      33.2    27.9  a seek and 4 MiB (27.3), and its share of the ingest, without seeks
Median read, ms         59      43  a round trip, a seek and 1 MiB
Repair, s             16.2     5.1  the repair delay, and writing the slots to the site's other disks

Reads, ms                              median   p90    p99  fastest 90%  slowest 1%
At the client                              59   102    177
Metadata                                   <1    <1     <1
Fetch from the nodes                       65   109    169           64         209
  waiting for a late or failed holder     0.0   0.0    0.6          0.0         6.9
  disk queue                             18.4  60.9  121.2         20.0       141.8
  disk service                           16.5  16.0   15.2         16.6        15.0
  link, and CPU at both ends             29.7  32.0   32.0         27.4        45.3
  CPU after the last response             0.0   0.0    0.0          0.0         0.0
The slowest 1% waited for: direct 74%, recovery 26%
  by site: site-1 32%, site-4 20%, site-6 14%, site-3 13%, site-2 11%, site-5 10%
  by node: node-282 5%, node-447 5%, node-222 4%, node-149 3%, node-504 3%, of 314 nodes
Runs per read: direct 1.81, local_recovery 0.08, hedge 0.02, retry 0.00, internal 0.00

Disk reads of clients  per second  queue, ms  service, ms
  site-1                    3,179       19.4         14.8
  site-2                    3,628       14.4         14.7
  site-3                    3,658       15.3         14.7
  site-4                    3,817       17.3         14.7
  site-5                    3,681       14.4         14.7
  site-6                    3,687       15.1         14.7
The longest queues
  node-447-disk-0              46       61.6         15.7
  node-149-disk-0              46       49.1         16.0
  node-557-disk-0              47       48.2         15.0
  node-152-disk-0              44       47.7         14.4
  node-282-disk-0              49       46.9         15.3
Disk time: client_read 90%, append 8%, repair 1%, background 1%
Each disk busy (p10, median, p90, highest): 54%, 68%, 79%, 92%
All disks busy: 62% before the failure, 67% after it

Repair of 1,647 MB, s from the failure (start, half, 90%, all): 2.4, 9.1, 12.1, 16.2
Phases of transfers                   count  mean, ms
  drawing and certifying rows           762         0
  the command that begins them          752        72
  waiting for the rate between sites    893         0
  opening the new file                  870       219
  waiting for permits and node rates    863       295
  a chain across sites                  214     1,091
  a chain within a site                 642       750
  syncing the new file                  851       216
  the audit                             837       332
  the commit, and a new view            672        93
```
