# Status, metrics and the status page

## The verdict

The first `clast status` subtracted unavailable slots from the tolerance. That is too optimistic when ranges are
damaged, and it cannot tell "beyond the certificate" from "unreadable". Counting each damaged slot as lost would be
wrong the other way: scattered rot in 20 slots would read as data loss. The margin is now evaluated at the start of
every damaged range, and the rank is computed only below zero, once per matrix and slot set. The pass visits every
slot, so it runs on a blocking thread. It was not timed at 140,000 volumes.

The gateway composes the sentences, so that the command, its JSON and the page cannot disagree. In a trial on an
overloaded machine the metadata lost its quorum, and the advice also asked to unblock each repair that had failed for
that reason. Without a quorum that advice is now omitted.

## Node metrics

| Option | Problem |
|---|---|
| An HTTP listener on each node | 600 more ports, and a node holds no access key with which to authenticate a scraper |
| A gateway relays each node's text | An untrusted node could emit any series, such as a healthy loss margin |
| Counters in every probe response | Three gateways would pay for them at every probe, scraped or not |
| **Typed counters over RPC, at scrape time** | Needs a live gateway; one response has 30 series per node (1,777 at 60 nodes) |

## Plots

If the browser computed rates from counters, the plots would be empty just when an operator opens the page after an
alert. The gateway keeps 360 samples of 5 seconds instead. Read latency is the time to the first verified bytes,
because the time to the last byte mostly measures the file's size and the client. Quantiles come from an HDR histogram
that each sample resets; the Prometheus buckets are a factor of two apart, too coarse for a plot.

The page builds all content from text nodes. Its content security policy requires trusted types, so a later use of
`innerHTML` fails in the browser test instead of becoming an injection.

## Read health, and status without a quorum

A health check that requires every catalog shard fails on all gateways when one shard is down, and a load balancer then stops the reads that
still work. One that checks only local state keeps a gateway that is cut off in the pool for `access_cache_ttl`. `/health/read` tells the two apart: it passes if any
shard answers, or else if enough holders of one volume do. That takes at most 48 probes, whatever the size of the cluster.

A starting gateway could have stored its last report. That would be stale exactly when it matters, and the operator's question is which voters
to restart, so the gateway asks them instead.

## The cluster's read and write rates

The page showed only the reads of the gateway that served it. Gateways accept no calls, so one cannot ask the others.

| Option | Problem |
|---|---|
| Counters in each lease renewal | A new logged field, and so a format version, for a number that nobody needs to keep |
| The sum of all nodes' counters | 600 calls per sample, and they count fragments: no cache hit, but every hedge |
| Write rate from the lengths of volumes | It gives no reads |
| **Signed samples, exchanged through three nodes** | Three calls per gateway in 5 s. The report counts the gateways whose sample is missing |

A sample carries the renewal count of its gateway's lease, so a replayed one is recognized without comparing clocks.

## Advice that conflicted

Each sentence had its own condition, so one node could appear in "restart it", "start the voters that are down" and "run `clast cluster remove`",
below "do not remove any node". One function now selects at most one action per node. Without a quorum no node can be marked as down, so the advice
named none; the report now asks every voter, and gives no advice that rests on the old state.

Whether a site is indispensable is a question of rank. Counting slots would raise a false alarm as soon as three nodes are down, because 3 + 8 exceeds
the tolerance of 10 while the rank is still full. An elimination for each volume and site would make 840,000 per report at 140,000 volumes. The report
adds up the ranks that the groups can have, eliminates only where that leaves no spare dimension, and stops at a site's first such volume. It was not timed at that size.

## A hung gateway

A timeout of 5 s for the status request would have shown a hung gateway in time, but a report without a quorum can itself take that long, and the page would have
been grey just when it is needed. While a report is pending, the page instead requests a static file each second, with a timeout of 3 s.
