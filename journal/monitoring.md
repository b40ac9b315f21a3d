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
