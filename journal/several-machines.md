# The real load on several machines

## Question

600 nodes and six gateways on one 32-core VM fell behind at 3,000 reads/s with ingest and an outage, with
4% of the CPU time idle. One machine therefore cannot show whether Clast carries 5,000 reads/s through the
outage with TLS and 30 ms between six sites, or whether throughput grows with the number of gateways.

A later run on that machine passed at 1,700 reads/s and missed at 2,200.

## The test network

Twelve 8-core VMs, a storage machine and a gateway machine in each site, were joined by user-space tunnels.
Plain TCP from all six storage machines delivered 420 to 554 MB/s to each gateway machine, and 364 to
480 MB/s with 30 ms between sites, while using more than two cores at each end. That is about 100 reads/s
per pair of machines, at any latency. At a load that leaves the tail intact, 5,000 reads/s would take
several hundred machines that mostly run tunnels, so the test stayed below the limit.

## Result

[figures-with-48-slots.md](figures-with-48-slots.md) has the figures, which are from a build shortly before commit `5b74297`. Throughput grew 5.1 times from one
gateway to six, and reached 71% of plain TCP. No request failed in either outage.

The tail at 240 reads/s missed 250 ms. The first guess was repair traffic, but without any failure or
ingest the same rate gave p99 from 178 to 332 ms, with no TCP timeout on the two storage machines that were
sampled. Most of the tail therefore seems to be queueing in the tunnels, where one read takes 10 ms. That
was not confirmed with plain TCP. Whether Clast carries 5,000 reads/s on a real network is still unmeasured.
