# A write was acknowledged although its gateway had seen a holder stall

Found by `test_upload_moves_its_stripes_away_from_a_paused_holder_without_reading_them`, which failed in 4 of 6 runs on a 32-core machine, and also on b56c975.

A write skips the final probe if all holders confirmed its records within the last second. A stall is detected after 0.5 s, so a fast upload could rewrite its second stripe because of a paused holder, and
then keep its first stripe on that holder without a probe. That is within the stated limit of P1, but the gateway knew better.

The probe is now skipped only if no holder is suspect. The cost is a round of probes for such writes. The test is unchanged. It then passed 6 of 6 runs, but on an unoptimized build, which may be too slow to show the race.
