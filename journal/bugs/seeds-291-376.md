# Fault schedules 291 and 376

Both seeds failed on commit 40a1df3, and neither failure is a loss of data. The causes come from the
logs and the code. Both seeds, and seed 365, passed once after the review below.

## Seed 376: a race in the checker

The checker reported that gateway 2 called the data safe although a record was undecodable.

| Time | Event in volume 30 |
|---|---|
| 11:33:49.337 | A slot move commits. |
| 11:33:50.774 | The harness corrupts one record in 6 of 9 slots. |
| 11:33:51.826 | Salvage finds fragments of the record in the superseded file of slot 8. |
| 11:33:52.673 | A repair of all 6 slots commits with `omitted_bytes=0`. |
| 11:33:52.708 | The history ends. |

The verdict was correct after that repair. `check_loss_report` read the slot files once, and then
requested two reports from each gateway. The history does not record those requests, so it is an
inference that the repair committed between gateway 2's list of unreadable files and its status.

The checker now reads the slot files again after a safe verdict. A safe verdict for a record that
is still undecodable remains an immediate violation.

## Seed 291: an orphaned staging volume

Staging volume 1000000000000033 still existed after the recovery timeout of 150 s. It was empty, and
gateway 2 owned it. That gateway had logged `cannot open a volume` while the `cluster` group had no
quorum. We infer that the creation committed although its response was an error.

A gateway sealed such volumes only at the start of its next attempt to open a volume of that class.
An idle staging pool makes no attempt, so a volume that appeared in the view after the last one
stayed open. The collector seals any staging volume after 3 minutes, which exceeds the timeout.

The staging pool now also seals orphaned volumes at each demand check, at least once a second. The
same task opens the volumes, so the check cannot seal one whose creation it is still awaiting.

## Review

A model that wrote none of these changes reviewed them.

| Change | Verdict |
|---|---|
| Seed 376 | Weaker: a repair that committed after a wrong verdict excused it. The report with that verdict must now count a repair itself. That counter covers all volumes, so two repairs around one request could still excuse it. A planted bug tests the check |
| Seed 291 | Correct, but an archive volume could stay open in the same way. Both pools now seal theirs |
| Seed 365 | Correct. No other task of a gateway takes a cancellation for a panic |
| The set-up of `reads::recoded` | As strict. It restarts the gateway only before the first lie, and the limit of three lies is unchanged |

`the_verdict_is_not_safe_while_a_shard_fails_one_query` asked to stop node-0. That is allowed if node-0 leads the failing shard, which explains its one
failure, so it now names a follower. Reading the code also showed a wrong "safe": a failed query was forgotten when its repetition timed out.
