# A change that is published late counts for `asof` from its reservation

An independent tester (a model) ran `waveform exclude` during an outage of writes, and got 503. Queries served the file until the outage ended. A background task then published
the exclusion with its original time, so `asof` for any time of the outage lacked a file that readers had received. `f18e290` does the same.

`exclude` and `include` now wait for an open volume before they reserve anything, so in an outage they fail without an effect. Uploads and supersessions already store something before
their reservation. `test_exclusion_in_an_outage_of_writes_changes_no_answer_of_that_time` fails on `960171f` and passes with the fix. It costs nothing.

**Still open:** writes or the gateway can fail between a reservation and its publication. `test_change_that_is_published_late_changes_no_answer_before_that` is expected to fail.
The time is in the manifest copy, which must be durable before the change is visible (I8), so some interval between them always remains. Refusing present queries while a change is pending would close it, at the price of W5.

## An attempt that was undone

Dating the change again before each attempt does not work: the copy can take as long as the outage, and two publishers would invalidate each other's copies. In commit 74a5315, the publication instead stated its time,
and a late one reserved a second version that recorded the delay. That passed the test above, also across a recovery. An independent tester (a model) then showed two worse answers, both permanent:

- A state machine has no clock, so the time was that of whichever gateway published. An idle gateway whose clock was a day fast hid 12 of 86 acknowledged files from `asof` until that day.
- After a metadata backup was restored, a change that was pending in it was published again, now late. That changed an answer which a client had already received.

The old bug never changes an `asof` answer, so the commit was reverted.
