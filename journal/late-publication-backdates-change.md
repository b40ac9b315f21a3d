# A change that was published late counted for `asof` from its reservation

An independent tester (a model) ran `waveform exclude` during an outage of writes, and got 503. Queries served the file until the outage ended. A background task then published
the exclusion with its original time, so `asof` for any time of the outage lacked a file that readers had received. `f18e290` does the same, and so did uploads.

`exclude` and `include` wait for an open volume before they reserve anything, so in an outage they fail without an effect. `test_exclusion_in_an_outage_of_writes_changes_no_answer_of_that_time` fails on `960171f`.

Writes or the gateway can still fail between a reservation and its publication. Dating the change again before each attempt was rejected: the copy can take as long as the outage, two publishers would
invalidate each other's copies, and a recovery would merge both dates into the history. Instead, from format 18 the publication states the time. If that is over 2 s after the change's own, the same command reserves an exclusion
that maps one time to the other. A search of a time in between ignores the change. Such a query gets 503 until that exclusion has a manifest copy too, so a recovery gives the same answers.
`Last-Modified` and the history of corrections keep the original times. A supersession is dated after the delays of its successor.

Each publication grows by 14 bytes. A late one costs a second manifest copy, and a late upload has its holders check its chunks once more. A query reads one more row for each pending change.

`test_change_that_is_published_late_changes_no_answer_before_that`, which includes a recovery, and `test_time_after_a_pending_change_is_refused` fail on `f030bcc`. The latter had expected the backdated answer.
`crates/clast-metadata/tests/machines/publication/delays.rs` tests the shard's rules.

**Still open:** a state machine has no clock, so the time is that at which the gateway sends the command. If the command itself is delayed, and no other gateway publishes the change first, it counts from
too early. `known_issue_delayed_publication_command_counts_from_its_arrival` shows that. So does a change whose shard is lost before the second copy is stored. No fix exists for that case: the time of a publication
is known only after the first copy, and hiding the change until a second one would only move the publication.
