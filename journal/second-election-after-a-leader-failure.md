# A second election made a read fail during churn

**Open.** `systematic_mode_outlives_every_original_node` failed once in the test suite on `f030bcc`, on an 8-core machine. Three of a shard's nine voters were destroyed, its leader among them.
A voter became the leader about 4 s later, but changed no membership, and another became the leader 3.9 s after that. A read had then waited for its 8 s, and got 503.

Why the first new leader lost its followers is unknown. The logs have no warning about that shard. The two earlier failures of `fresh_mode_outlives_every_original_node`, whose messages were not kept, may be the same.
The test is unchanged, and no deterministic test shows it.
