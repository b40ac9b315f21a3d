# Bucket quotas

Nothing can be deleted, so one runaway script used space for ever. A bucket's keys are hashed over all shards, and any gateway writes to any of them, so no single state machine knows its size.

| Option | Overshoot | Cost |
|---|---|---|
| Each shard enforces its share of the quota | None, but refusals begin early: a file of 2 GB does not fit in a 32nd of 50 GB | Shares would have to move between shards |
| One group reserves bytes for each upload | None | A Raft write before each upload and part, and reservations that leak when a gateway fails |
| Gateways poll the totals | The upload rate times the interval, so unbounded while a gateway cannot poll | Nothing per upload |
| **Samples, and a limit on the bytes that a gateway admits between two** | 256 MiB and one request for each gateway | One read of every shard after 2 s or 256 MiB |

Only the last was built. Its permit covers the command that reserves the key or records the part, and the append of a group of short parts, but not the body or the check of the holders, so a long copy delays nobody. That needs the shards to count reserved keys
and open parts. A completion moves its bytes from one to the other in one command, so it needs no check.

A sample may already include some of the gateway's own recent commands. The sum of both therefore admits a write, but never refuses one: a refusal needs a sample that is later than the request and suffices alone.
With less than 256 MiB per gateway left, every admission needs such a sample. Otherwise two alternating gateways would fill a small quota twice.

An SDK retries an upload whose response was lost. If that upload has filled the bucket, a refusal would report a stored file as failed, so a write to an existing key or part is exempt.

The status is 403, with the code `QuotaExceeded`. With files of 1 KB to 120 MiB, the AWS CLI, mc, s5cmd and `clast put` sent each refused request once and printed the message. rclone made its usual three passes.

## Measurements

48 clients uploaded files of 256 KiB through 6 gateways into a quota of 50 MiB, until each was refused. Three runs ended at 50.25, 50.5 and 53 MiB.

`benchmarks/commands.py --workloads quotas --file-count 1000`, on 60 nodes, in one run of a development build on a 32-core machine with a load average of about 400. Times are medians; the CPU time is that of all servers, idle work included.

| | No quota | Far from it | Near it |
|---|---|---|---|
| PutObject of 4 KiB, 51 times | 231 ms; 329 ms of CPU | 154 ms; 346 ms | 119 ms; 341 ms |
| PutObject of 100 MiB, 3 times | 1.17 s; 2.0 s | 0.95 s; 1.6 s | 0.93 s; 2.1 s |
| `clast put` of 1,000 files, once | 47 s; 109 s | 55 s; 125 s | 66 s; 165 s |

The noise exceeds the cost of a single upload. The directory was 29% and 42% slower near the quota on 12 and on 60 nodes, where every upload waits for a sample. A refusal of 100 MiB took 195 ms, which includes boto3's checksum.
