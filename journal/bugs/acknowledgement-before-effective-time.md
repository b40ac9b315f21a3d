# `asof` at the present could omit an acknowledged change

An independent tester (a model) read that a change which meets two final times is dated up to 3 s ahead, so that queries cannot starve it, but is acknowledged at once. A query of
the present then omitted it, although all clocks were right.

An upload or correction now waits for its own time before it is published, if that is at most 5 s ahead. A greater lead means a wrong clock. The wait is the cost, and occurs only beside `asof` queries or with skew.

`test_postdated_change_is_acknowledged_only_at_its_time` in `tests/waveform/test_finality.py` causes the lead with a clock that is 4 s slow. It failed without the fix.
