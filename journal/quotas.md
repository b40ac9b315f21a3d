# Bucket quotas

Nothing can be deleted, so one runaway script used space for ever. A bucket's keys are hashed over all shards, and any gateway writes to any of them, so no single state machine knows its size.

| Option | Overshoot | Cost |
|---|---|---|
| Each shard enforces its share of the quota | None, but refusals begin early: a file of 2 GB does not fit in a 32nd of 50 GB | Shares would have to move between shards |
| One group reserves bytes for each upload | None | A Raft write before each upload and part, and reservations that leak when a gateway fails |
| Gateways poll the totals | The upload rate times the interval, so unbounded while a gateway cannot poll | Nothing per upload |
| **Samples, and a limit on the bytes that a gateway admits between two** | 256 MiB and one request for each gateway | One read of every shard after 2 s or 256 MiB |

Only the last was built. Its permit covers just the command that reserves the key or records the part, not the body or the check of the holders, so a long copy delays nobody. That needs the shards to count reserved keys
and open parts. A completion moves its bytes from one to the other in one command, so it needs no check.

A sample may already include some of the gateway's own recent commands. The sum of both therefore admits a write, but never refuses one: a refusal needs a sample that is later than the request and suffices alone.
With less than 256 MiB per gateway left, every admission needs such a sample. Otherwise two alternating gateways would fill a small quota twice.

An SDK retries an upload whose response was lost. If that upload has filled the bucket, a refusal would report a stored file as failed, so a write to an existing key or part is exempt.

The status is 403, with the code `QuotaExceeded`. With files of 1 KB to 120 MiB, the AWS CLI, mc, s5cmd and `clast put` sent each refused request once and printed the message. rclone made its usual three passes.

## Measurements

48 clients uploaded files of 256 KiB through 6 gateways into a quota of 50 MiB, until each was refused. Three runs ended at 50.25, 50.5 and 53 MiB.
