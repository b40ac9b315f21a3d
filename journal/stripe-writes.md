# Writing stripes

## Problem

On the testbed a PutObject took about 270 ms of disk time per 4 MiB, of which 29 ms transfer data. The rest is one seek and one sync on each of
48 disks per append. Reads need the records of a stripe to be adjacent as well, so a stripe became the unit of every step of a write.

## Roofline

This is arithmetic from the testbed's disk model. An append costs 48 x (8 + 8) = 768 ms before its first byte. A file of 85 MB has about two stripes
and a manifest copy, which gives 3 x 768 / 20.3 + 29 = 142 ms per 4 MiB. Appends that wait for the same disk share a seek and a sync, which lowers
that. Opening the testbed's volumes of 128 MiB raises it.

## Result

`benchmarks/run_testbed.py put`, one run each of one build without cross-crate LTO, on a shared 32-core VM:

| `--max-stripe-depth` | Disk time per 4 MiB | Rate of 8 writers | CPU per 4 MiB |
|---|---|---|---|
| 1 | 254 ms | 544 MB/s | 62 ms |
| 8 | 156 ms | 417 MB/s | 74 ms |

**The target of 150 ms is missed, and the rate fell.** The cause of the lower rate was not traced. The writers are a closed loop, and a
stripe is hashed and appended only once all of it has arrived, so less of a file's work overlaps. The next things to try are starting MD5 during
the reception, and letting manifest copies, which are a third of the appends, wait briefly for another request's stripe.

## Choices

The rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| Memory | One reservation for a whole stripe | One per chunk: concurrent uploads each hold half a stripe, and none can finish |
| Small budgets and volumes | The depth falls until a last stripe fits. A stored stripe that exceeds the budget is rewritten alone | Refusing such settings, which worked before |
| Buffers | Pooled sections of 4 MiB in file order. Symbols are slices, so only blocks that span two sections are copied | One buffer per stripe: last stripes have every length, so the pool would seldom have one |
| Section hashes | Derived from the symbol hashes of a full stripe. A short one is hashed again during its append | Hashing every byte twice |
| A late holder | After twice the time of most holders plus 300 ms it is probed, and silence ends the volume. One that answers still gets 3 s | A shorter timer for all: a busy disk would make its volume's stripes be written twice |
| A holder fails before the acknowledgement | Committed stripes stay in memory until their request ends or a reservation would wait | Keeping them unconditionally, which deadlocks a file larger than the budget |
| Slow bodies | A stripe is spooled once its rate shows that it needs over 1 s, checked every 250 ms | Waiting the whole second: the default budget holds 5 stripes where it held 47 chunks |
| The spool's limit | Counts written bytes. When it is full, a stalled body is refused if others wait | Counting whole stripes: 128 requests of one byte would fill 4 GiB |

With 300 stalled uploads and a temporary directory of 256 MiB, 130 MiB stayed free and a fast PUT succeeded.

## Copies in parts

boto3 copies a large object in parts of 8 MiB, and none of them covers a stripe of 32 MiB. Sharing only covered stripes would have stored every such copy
again, at depth 2. A gateway cannot know at UploadPartCopy whether the other parts will follow. So a copied part lists every stripe that it touches, with
an offset, and owns none of them. The completion shares the stripes that consecutive parts cover, and writes the remaining bytes. Manifests still consist
of whole stripes. The price is that four parts each have the holders verify the same stripe.

## What failed

A test that expects a failed volume to be empty began to time out. The hole that discards an uncommitted tail ended exactly at the last record, inside
a disk block, which therefore stayed allocated. The hole now extends beyond the end of the file.
