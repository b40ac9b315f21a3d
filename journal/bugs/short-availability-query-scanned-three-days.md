# A short availability query read the catalog rows of three days

An independent tester (a model) found this regression of [the fix for slow channels](slow-channel-between-two-files.md). With 1,000 channels of 100 Hz in hourly files, eight queries of one minute took 11.9 s instead of 0.6 s.

The search included 36 hours around the window for every channel. A shard cannot filter by sample rate, which is in the opaque value of a row, but it skips channel codes. The wide margin now applies to
a second set of selectors in the same search, whose patterns match only band codes that allow a slow rate. Other channels cost one more seek per location.

One case of the older bug is open again: a channel below 0.1 Hz whose band code claims 1 Hz or more has no span in a window between two files. Finding it needs either the rows of all channels or a rate in the shards' keys, which is a new format.
`test_slow_channel_with_a_fast_band_code_has_a_span_between_two_files` in `tests/waveform/test_boundaries.py` is its expected failure, and so also shows that the wide search omits fast bands.
`test_every_channel_pattern_finds_a_window_between_two_files` covers the patterns.
