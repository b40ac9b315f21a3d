# An `asof` query through a gateway with a fast clock postdated later changes

An independent tester (a model) sent one anonymous query to a gateway whose clock was 10 minutes ahead, with `asof` at that gateway's present. A file was then uploaded and another
excluded through a correct gateway. Afterwards, `asof` at the true present returned the excluded file and lacked the new one, and `Last-Modified` was 10 minutes in the future.

The change that made `asof` answers final caused it. `finalize_time` accepted a time up to 15 minutes ahead of a leader's clock, and every later change must be dated after the final time.

`finalize_time` now fails with 503 if the time is more than 1 s ahead of a leader's clock. The cost is that, with a slow clock on a leader, queries of the most recent times get 503
until that clock reaches them.

`test_query_through_a_fast_gateway_postdates_no_later_change` in `tests/waveform/test_finality.py` shows it, and was seen to fail without the fix.
