# Stripes for multipart uploads

## Problem

boto3 and the AWS CLI send parts of 8 MiB, and rclone of 5 MiB. A part was cut into stripes by itself, so it had depth 2, and nearly every
real file would have missed most of the gain of [stripes](stripe-geometry.md).

## Options

| Option | Result |
|---|---|
| Let concurrent parts share a stripe | Not built. Parts arrive in any order at any gateway, and a rejected part could release its sibling's data |
| Write parts to ordinary volumes, rewrite them, and release their ranges | Not built. Each part would leave a released range, of which a volume holds 16,384, and a killed gateway's parts would stay forever |
| Stage short parts, and rewrite them in the completion | Chosen. No manifest refers to a staging volume, so no mistake in freeing one can lose a file |
| Also rewrite consecutive parts before the completion | Not built. It would hide the rewrite's time, but only one gateway would know those stripes. The simple form met the target |

A rewrite first reads a whole stripe into read memory, and only then reserves write memory. The default budget holds five stripes, so a read
that held a reservation would stall the appends. A gateway reads four stripes at a time, past its cache. Rewritten stripes are only probed
before the acknowledgement, like those of a PutObject.

A staging volume is created on demand, because most gateways are idle writers and an open volume cannot be deleted. `clast put` avoids staging
with parts of 32 MiB, the last of which absorbs the remainder. That raises its memory for 8 requests from 128 MiB to between 256 and 512 MiB.

## Measurements

On the testbed, in a VM with 32 cores, against `8d55c92`. Three to five testbeds ran at once, except for `main`, so upload times are pessimistic.
The client runs used `exec --gateway-options='--volume-size 1TiB' -- benchmarks/uploads.py`. Each figure is one run unless three are listed.

| | `8d55c92` | Staging | Target |
|---|---|---|---|
| 2 GB with boto3, completion included | 15.9, 11.5, 13.2 s | 22.4, 16.5, 15.3 s | At most 1.5x |
| Disk time per 4 MiB read of that file | 261, 261, 265 ms | 56.2, 52.0, 51.1 ms | 55 ms |
| `put --part-size 8MiB --data-gibibytes 3` | | 226 MB/s | 140 MB/s |
| `main --rate 500 --part-size 8MiB` | | Passes: p99 195 ms, none refused | 500 reads/s |

| Disk ms per 4 MiB read | boto3 | AWS CLI | rclone | s5cmd | s3fs | `clast put` |
|---|---|---|---|---|---|---|
| Files of 50 MB | 48.8 | 43.4 | 43.5 | 53.8 | 51.4 | 50.0 |
| One file of 1 GB | | 50.6 | 55.0 | 47.0 | 48.4 | 49.8 |

Each of these is the mean of 200 reads. All 50 MB files have one stripe of depth 12, so that row shows the noise: about 5 ms either way.
The highest passing rate of `main` was not searched, and the disk time of parts spread over gateways was not measured by itself.

Staging is expensive per byte. Per 4 MiB it took 429 disk ms, 147 CPU ms and 15 MB between sites, where PutObject took 156 disk ms and 74 CPU ms in
another run. That pays because `main` reads 45 bytes for each one that it writes.

## Checks of stored chunks

`verify`, repeated writes and copies made holders read in the append class. They now use the background class, and a gateway requests at most 16 MiB from a
holder at a time. The limit counts bytes, since a limit of a few requests would make small files wait for round trips. One request covers records
that are up to 256 KiB apart, and `clast put` checks 128 small files in one call.

| One run each | `8d55c92` | Now |
|---|---|---|
| Median 1 MiB PUT alone, and beside a repeated `put` of 1 GiB | 359 and 476 ms | 242 and 291 ms |
| That repeated `put` | 1.0 s | 0.9 s |
| Repeated `put` of 300 files of 4 KiB | 17.8 s | 5.5 s |

The first row does not show the gain: with 48 slots the old build was only 1.3 times slower, and the known slowdown of 12 times, with 9 slots, was not
measured again. The batch and the merging of requests were not measured apart, nor against 0.2.0.

A copy in parts of 8 MiB still has each stripe verified by four parts and by the completion, because each acknowledgement needs all chunks of the stripe.

## What a killed gateway leaves

Its committed stripes in ordinary volumes are known to no one, so I10 allows only a mark. A search in every scrub would find all of them, but
would also mark the stripes of uploads in progress. The search therefore covers only the write epochs in which an ended session [may have had uploads](bugs/unmarked-stripes.md).

## Wrong guesses

- The first staging pool opened a volume only when a part was waiting or the current one was a minute old. That suits volumes of 1 TiB, but one of
  the testbed is full after 16 parts. The pool now opens a successor at half the size. The `put` and `main` figures above precede that change.
- The harness first gave the uploads before a kill 3 s. On a busy machine it then interrupted no completion, and passed. With 10 s, in a quieter run, three kills interrupted four.
