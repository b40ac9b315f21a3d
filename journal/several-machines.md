# The real load on several machines

## Question

600 nodes and six gateways on one 32-core VM fell behind at 3,000 reads/s with ingest and an outage, with
4% of the CPU time idle. One machine therefore cannot show whether Clast carries 5,000 reads/s through the
outage with TLS and 30 ms between six sites, or whether throughput grows with the number of gateways.
