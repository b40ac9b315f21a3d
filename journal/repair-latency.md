# Where a transfer's time goes

## The problem

At full size, repair beside 5,000 reads/s ran at 243 MB/s against a target of 400, with the disks 35% busy. It restores 1.36 GB in slots of about 4 MB, all at once, so its rate is that of the
slowest volume: two steps, each with two Raft commands and a chain. Gateways now time each phase (`clast_repair_phase_seconds_total`), and the testbed prints the means.
