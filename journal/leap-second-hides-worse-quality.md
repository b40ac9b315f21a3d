# A leap second hides up to one second of a worse quality

Open, without a test. An independent tester (a model) found it in the fix for samples after a leap second: a window with 19 raw samples got 204.

`SeriesIndex::restore_leap_second` extends a span by 1 s if its last block has a leap second, and the plan takes that second as covered by the better quality.
The fix stays, because without it any window in that second loses samples, whatever the qualities.
