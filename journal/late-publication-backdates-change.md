# A change that is published late counts for `asof` from its reservation

An independent tester (a model) ran `waveform exclude` during an outage of writes, and got 503. Queries served the file until the outage ended. A background task then published
the exclusion with its original time, so `asof` for any time of the outage lacked a file that readers had received. `f18e290` does the same.

`exclude` and `include` now wait for an open volume before they reserve anything, so in an outage they fail without an effect. Uploads and supersessions already store something before
their reservation. `test_exclusion_in_an_outage_of_writes_changes_no_answer_of_that_time` fails on `960171f` and passes with the fix. It costs nothing.

**Still open:** writes or the gateway can fail between a reservation and its publication. `test_change_that_is_published_late_changes_no_answer_before_that` is expected to fail.
The time is in the manifest copy, which must be durable before the change is visible (I8), so some interval between them always remains. Dating a pending change again at
each attempt would shorten it, but needs a new command and a new revision for each attempt; that was not tried. Refusing present queries while a change is pending would close it, at the price of W5.
