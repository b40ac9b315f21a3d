# `supersede` was refused at half of the tolerated clock skew

An independent tester (a model) read that the command got 503 from 15 minutes of skew, although up to 30 are promised. The limit is half of the time for which a shard reports a supersession as recent,
which was 30 minutes.

That time is now an hour. Only queries evaluate it, so it needs no format. The cost is that a query which touches a superseded file searches the catalog twice for an hour.

The test is `clock_that_is_29_minutes_behind_can_supersede` in `crates/clast-metadata/tests/machines/publication/final_time.rs`.
