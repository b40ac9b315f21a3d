# Reading from the site that has the bytes

## The problem

A plain read of 4 MiB sends 3.9 MB between sites, because its gateway is in the right site for a sixth of its runs.

## Options

| Option | Verdict |
|---|---|
| Redirects | A signature covers the host |
| Forwarding between gateways | The bytes cross sites all the same |
| The layout in a header of HEAD | A file of 2 GB has about 200 ranges, which is too long for some proxies |
| Gateways publish their URLs in `cluster` | Less to configure, but a voter could then direct clients to a server that verifies nothing |
| Send each read whole to its best site | One request, but 9% of an unaligned range is elsewhere, which is 0.4 MB by calculation |
| **`?layout` with configured URLs, and a request for each site that a read touches** | Built. Sites change only between runs, so splitting adds no seek |

## The shared cache

A run's owner was any gateway. Owners supplied 24% of the symbols in the first plain run below, so five sixths of those would have crossed sites again: 0.8 MB per read by calculation, above the target of 0.6 by itself.
The owner is now a gateway in the holder's site. A plain read crosses sites as often as before, and in the first run with layouts no symbol came from another gateway.

An owner does not know the site of a reported key, so it lists every run for which it is the first choice of its own site. That adds its own copies of other sites' runs to the listing, and needs no new message.
Each site now owns an equal share of the runs, however many gateways it has.

## Measurements

`main --tenth --rate 1000 --time-dilation 8`, with emulated disks and links, and a build of `3885d17d` without LTO. The runs alternated on a 32-core machine that compilers kept busy. Bytes between sites include ingest and repair.

| Option | MB between sites per read | Median, p99, ms | p99 of the worst second | Refused | Disk ms; server CPU ms |
|---|---|---|---|---|---|
| None: plain S3 | 3.92 | 60, 131 | 190 | 0 | 32.9; 13.2 |
| `--layouts cached` | 0.37 | 29, 93 | 317 | 0 | 32.6; 11.5 |
| `--layouts cached` | 0.37 | 25, 86 | 137 | 0 | 32.5; 10.5 |
| `--layouts cached` | 0.38 | 27, 101 | 160 | 0 | 32.5; 9.5 |
| `--layouts uncached` | 0.33 | 25, 80 | 102 | 0 | 32.2; 9.8 |

Two more plain runs **failed and were rejected**, because threads waited 1.9 and 1.0 ms for a processor, where 0.25 are allowed. They had 4.05 and 3.94 MB between sites, and 399 and 40 refused reads.
The old choice of owners was not run beside the new one.

The testbed's clients are equally close to all sites, so the 30 ms leave the read altogether. A real client pays its own round trip to each site instead, and one more for a layout that it lacks.
The bytes of a popular range now all leave through the gateways of one site. No burst on a single range was measured with layouts.
