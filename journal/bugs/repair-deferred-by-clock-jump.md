# A clock correction postponed a repair for six hours

Found by the simulation (seed 1558 of 7ce31d7), as a staging volume that was never repaired. The gateway's clock was behind, so the helpers refused its tickets, and the repair of a damaged slot restored nothing.
The clock was corrected just before that attempt ended.

After an attempt that restores nothing, the scheduler paused for ten times its duration, up to six hours. It measured that duration on the wall clock, so the correction counted as part of it. The pause was also wrong
with a right clock: such a volume is listed as stuck, and a stuck volume must be retried within a minute (R6).

The duration now comes from the monotonic clock, and the long pause follows only an attempt in which every damaged range is undecodable. The cost is that a slot whose helpers keep failing is copied again
once a minute, within the repair rates. A change of a volume's retained files also ends its pause, because they can make a range repairable.

Tests: `clock_jump_during_an_attempt_does_not_extend_its_deferral` and `volume_whose_helpers_failed_is_retried_within_a_minute`. With the old rules they failed with 6 hours and 130 s.
