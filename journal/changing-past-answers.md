# The answer for a past time changed after an outage of writes

Found by an independent tester (a model). An exclusion got its time, was reserved, and stayed invisible until writes returned. A query with a later `asof` had one answer during the
outage, and another after it. Uploads did the same.

A query with `asof` now lists the pending changes first, and gets 503 if one of an indexed file in its buckets is as old as `asof`. That costs a request per shard, and up to three for each pending key.

This is a partial fix. A change that has its time but has not reached its shard is still unknown to the query, so an `asof` within a request's duration, plus the clock skew of the gateways, can still change.
Closing that needs a lower bound on the times that a shard accepts, which is a new logged command. Bucket marks still have no history.

`test_time_after_a_pending_change_is_refused` in `tests/waveform/test_finality.py` failed without the fix.
