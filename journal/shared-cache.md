# One cache for all gateways

## The problem

At 10,000 reads/s, [a few disks were saturated](popular-files.md) while the mean was 71%, and all 12 caches held the same file and a half.

## Options

| Option | Verdict |
|---|---|
| Cache in the nodes' memory | 600 nodes would hold the testbed's whole dataset, and nothing of a real archive. It would only defeat the scenario's rule that the data is 8 times the caches |
| Send every read through the run's owner | A miss, which is 70% of the reads here and more in a real archive, would cross sites twice |
| The same, with an owner in the holder's site | No second crossing, but every byte passes through two gateways, which is about 40% more CPU time by calculation |
| Each gateway guesses from its own counts which runs their owners hold | It sees a run at the cache's margin every 2 s, and an unpopular one every 7 s. Telling them apart takes longer than a burst lasts |
| No owners: each gateway publishes what it happens to hold | The parts of one run end up in different gateways |
| Owners read from the nodes for others | They would need the caller's admission, memory and timeouts, and a late answer would prove nothing |
| **Report misses to owners, ask only for listed runs, and send them what they would store** | Built. An owner answers from memory or not at all |

Only the last was built; the others were rejected by calculation. The owner is chosen by run and not by file, because the first file alone draws 3 GB/s.

- A gateway's own request counts a quarter if another gateway could supply the run. With full weight, a twelfth of the first file's requests (0.54% of all) is about the cluster's requests for the file at the margin (0.7%),
  so each gateway would again spend two thirds of its memory on the same file.
- An absent run is listed only with 1.25 times the score that it would displace. Copies to owners are then 0.7% of the bytes that reads return, and 1% of the requests to owners find the run evicted.
- Gateway certificates allow only client authentication, and bundles of earlier releases must keep working. The caller therefore verifies the owner's certificate as a server would verify a client's.

## What failed

The first version cancelled a late request, counted it, and suspended an owner whose recent share of failures exceeded 0.3. At full size, late requests rose from 10 to 447 a second, three seconds after the failure. Hits fell by 40% for
three seconds, the popular disks saturated again, and 367 reads were refused, where 360 are allowed. What delayed the first responses was not found. By reading, three things amplified it:

1. A cancelled response still occupied its connection, which now looked idle and got the next request.
2. All requests that one pause had delayed counted as separate failures, so the suspension lasted for seconds.
3. A read whose disk was backlogged was refused, although its owner was about to answer.

A request now runs to its end, a connection with a late request gets no other, and the read takes whichever answer comes first. That needs no failure counts.

## Measurements

All runs have emulated disks and links and slowed clocks, on a 32-core machine.

| `main --tenth --rate 1200` | A cache for each gateway, slowed 6 times | Shared, first version, slowed 5 times, two runs | Shared, as built |
|---|---|---|---|
| Median and p99, ms | 99, 295 | 66, 211; 63, 187 | 63, 181 |
| Disk ms per read; mean disk busy | 42.0; 84% | 34.0, 32.5; 68%, 65% | 32.7; 65% |
| MB between sites per read | 3.68 | 4.01, 3.92 | 3.93 |

The cost is 7% more bytes between sites, because a hit is now usually in another site. What remained of the tail was [on the links](upload-pacing.md).
