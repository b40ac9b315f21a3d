# Which history may touch a slot file

## The problem

With every `raft/` directory deleted, nodes with default settings created an empty cluster. It issued volume 1 and
generation 1 again, opened the old files of those names at length 0, and collected the others. `cluster recover` had
refused to run, because it recognized a cluster only by its replicas and peer caches. A script that deleted the
directories of a 16-node cluster showed both.

Reading the code showed two relatives. The recovery epoch came from the fences alone, which are in `raft/` too. And a
gateway that is paused across a recovery still holds requests that were right in the lost history.

The options were compared by reasoning, not by measurement.

## Binding data to a cluster

| Option | Verdict |
|---|---|
| A slot file vetoes a bootstrap | Needed, but not enough: wiped nodes that reach no holder can still create a cluster, which the holders then join |
| The origin in each slot header | Exact, but a new slot format, and it says nothing about existing files |
| A `history` file in each data directory | Chosen. It also keeps the signed fences on every disk |
| Refuse to join whenever slot files have no `history` file | A node that lost `raft/` before its upgrade could never return. Instead it joins a cluster that has registered its name before, or that was recovered |
| Start each cluster's generations at a random number | Chosen too, for files that are copied to a member of another cluster. The number comes from the hash of the template matrix, so it needs no command and no stored field |

When no node knows the origin, the first plan drew a new one. Every gateway with a peer cache, and every node that
returned later, would then have ignored the recovered cluster. Such a recovery uses origin 0, which continues any other.

## The next epoch

Finishing a recovery writes a write epoch of its range into every intact slot header, so slot files show the epoch. Nodes
are untrusted and there are only 1,023 epochs, so a claim may exceed what a fence or more than `tolerance` nodes confirm by
at most 32. Slot files do not show a recovery of shards alone, so 8 epochs are skipped when nothing else is left.

## A gateway that was paused

| Request | What it could do after a recovery |
|---|---|
| `ReleaseRanges` | Release offsets that were reused |
| `DeleteSlot` | Delete a superseded file that the recovery had made current again |
| `OpenSlot`, `Deallocate` | Remove an uncommitted tail that the recovery had adopted, on a holder that was not given a new write epoch |
| `PutPart`, `CompleteUpload`, repeated | Queue chunks for release that a restored manifest refers to, because the shard no longer knows the upload |
| `ResumeAccessKey`, `CreateAccessKey`, `SetAnonymousRead` | Undo the suspension of access |
| `MarkRangeDamaged`, `RecordFinding`, `MarkSlotsLost` | Blame a holder on the basis of a stale entry |
| `Append`, `BeginTransfer`, `Deliver`, `RunChain` | Nothing: they only add bytes, which no command can commit |
| Commands with a session, a volume epoch or a revision | Nothing: those numbers move to a new range |

Fencing each command would leave every later one unfenced by default. The epoch travels in the envelope of a proposal
instead, and the leader checks it before logging, so it also works before format 2 is active. A check in the gateway alone
would miss a request that is already in a socket buffer. `ReleaseRanges` has its write epoch as well.
