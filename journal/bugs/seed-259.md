# Fault schedule 259: a repair deallocated valid staged records

## Problem

The harness reported `DestroyedRecord` for a record of a visible key in `27-0-34235514525.slot`. The volume table lists that generation as an
uncommitted transfer, and the record's range as undecodable but not released. Four holders were down, and three had read errors.

| Time | Event in volume 27 |
|---|---|
| 14:31:20.401 | A span at offset 454,656 fails, so a chain has already delivered the range before it |
| 14:31:20.814 | Spans start at offset 0 again. Progress is committed only every 10 s |
| 14:31:21.917 | The last attempt at offset 0 fails on a helper's damage. Too few helpers remain |
| 14:31:23.814 | The harness reports the hole in the staged file, whose `audited_length` is now the whole volume |

A transfer omits a range that its helpers cannot produce, and it deallocated that range to remove what failed chains had left there.
It assumed that nothing in the range was valid, although an earlier chain can have filled it. No committed slot lost a record, but these
fragments were destroyed exactly when the range lacked rank.

The first suspects were recent changes of the write and release paths. None is involved. The deallocation is older than all of them.

## Options

| Option | Result |
|---|---|
| Exempt staged files from the check | Hides the loss of fragments that can make a range decodable |
| Deallocate nothing | Invalid records stay in a committed file, and repair never uses the valid ones |
| Commit progress after each span | Costs a Raft write per span, and misses a span that was delivered but not audited |
| Audit the omitted ranges of the staged file (chosen) | Costs one audit, only in a transfer that omits something |

The audit follows the last span, when the file is synced and accepts no deliveries. A range that passes is no longer omitted, and only a range that
fails is deallocated. If a checkpoint has already listed a valid range as omitted, its records are kept, but it still counts as damaged.

The test `a_resumed_transfer_keeps_the_valid_staged_records_of_an_undecodable_range` stops the coordinator between a span and its audit, and then damages the helpers.

A review of this fix found two more gaps: [failed-audit-calls.md](failed-audit-calls.md) and [unused-fragments.md](unused-fragments.md).
