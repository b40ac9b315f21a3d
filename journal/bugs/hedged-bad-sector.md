# A hedged read left a bad sector unreported

Found by code review. A disk takes seconds to give up on a bad sector, so the read was completed from other slots and its request was cancelled. The node knew of the error, but the slot counted as intact until the next read or scrub.

A gateway already repeats the first record of such a read, to learn when the node answers again. It now asks for each record of the run afterwards, in the background class, and reports those that are unreadable.

The cost is one more read of a run each time a node becomes stuck. A read of a node that is already stuck starts no such check.

`test_read_that_ends_before_a_bad_sector_fails_starts_its_repair` was seen to fail on the unfixed program.
