# The answer for a past time could change

Found by an independent tester (a model). An exclusion got its time, was reserved, and stayed invisible until writes returned. A query with a later `asof` had one answer during the
outage, and another after it. Uploads did the same. Code review added three causes: a change that had not reached its shard yet or came from a slow clock, a bucket's mark, and a supersession dated before its successor.

| Cause | Fix |
|---|---|
| A pending change | The query lists the pending changes first, and gets 503 if one of an indexed file in its buckets is as old as `asof` |
| A late change, or a slow clock | The query first raises the *final time* of every group. A shard refuses a miniSEED upload or a correction at a final time, and the gateway repeats it with a later one |
| A mark | A bucket records when its mark changed, after the final time of `cluster`. A [removed mark](unmarked-bucket-in-past-answers.md) refuses the query |
| A supersession dated before its successor | It gets at least the time of the successor's upload and last correction |
| A supersession that its shard takes for over 30 minutes old, so that an overlapping query can miss both files | It is refused if the gateway's clock is [30 minutes](supersession-with-skewed-clock.md) behind that of the shard's leader |

Queries raise the final time, rather than a timer, so that an idle cluster logs nothing. A query waits until its time is 1 s old, and makes everything final up to 0.5 s ago. A gateway thus writes to each group
at most twice a second, and a writer with a correct clock rarely needs another time. Each further attempt adds a second, so that queries cannot starve it.

The cost for a query with `asof` is two more reads of each group. If its time is not final yet, it also needs a write to each, and gets 503 without one. A supersession costs one more read. All this needs format 17.

`tests/waveform/test_finality.py` has a test for each of the first three causes, which failed without its fix. `crates/clast-metadata/tests/machines/publication/final_time.rs` tests the shard's rules and the limit on clocks.
