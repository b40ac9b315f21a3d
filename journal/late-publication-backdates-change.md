# A change that is published late counts for `asof` from its reservation

An independent tester (a model) ran `waveform exclude` during an outage of writes, and got 503. Queries served the file until the outage ended. A background task then published
the exclusion with its original time, so `asof` for any time of the outage lacked a file that readers had received. `f18e290` does the same.

`exclude` and `include` now wait for an open volume before they reserve anything, so in an outage they fail without an effect. Uploads and supersessions already store something before
their reservation. `test_exclusion_in_an_outage_of_writes_changes_no_answer_of_that_time` fails on `960171f` and passes with the fix. It costs nothing.

Writes or the gateway can still fail between a reservation and its publication. The time is in the manifest copy, which must be durable before the change is visible (I8), so some interval between them always remains.

## An attempt that was undone

Dating the change again before each attempt does not work: the copy can take as long as the outage, and two publishers would invalidate each other's copies. In commit 74a5315, the publication instead stated its time,
and a late one reserved a second version that recorded the delay. That passed the test above, also across a recovery. An independent tester (a model) then showed two worse answers, both permanent:

- A state machine has no clock, so the time was that of whichever gateway published. An idle gateway whose clock was a day fast hid 12 of 86 acknowledged files from `asof` until that day.
- After a metadata backup was restored, a change that was pending in it was published again, now late. That changed an answer which a client had already received.

The old bug never changes an `asof` answer, so the commit was reverted.

## Readers wait instead

In that interval, either `asof` moves the change or readers do not get the old state. Every way to move it has the second fault above. A backup with a pending change and its copy looks the same whether the change
was published a moment later or never, so a rule that dates it again after a restore can alter an answer that was already given. That holds too if only a reader's visit triggers the new date.

So the time of a change never moves, and a query that the change concerns waits for it or is refused. No stored value or command has changed, and no clock decides anything but the length of the wait.

| Option for finding the pending changes | Outcome |
|---|---|
| The existing list of pending keys, and three reads for each | Needs no new query, but costs every time query those reads during ingest. It remains for `asof` in earlier formats |
| Pending rows in each search response | No further request, and atomic with the search. But every kind of search and summary would need it |
| One query per shard for all changes with their rows, shared by a gateway's concurrent queries | Chosen. A gateway has one such round in flight, whatever its query rate |

None of these was measured against another. The round runs beside a query of the present, which is repeated if the round finds a change. It runs first for `asof`, and if the previous round had such a change.
The same test of channels and times now applies to `asof`, which any pending miniSEED in a searched bucket used to refuse.

The expected-to-fail test demanded the old answer from a reader during the interval, so it cannot pass. Its replacement in `tests/waveform/test_pending_changes.py` demands that such a reader gets no answer, for an upload, an
exclusion and an inclusion, and that queries of other stations, times and qualities get theirs. That file also tests the two faults of the undone attempt.

## The last three gaps

A reader could still miss a change during the write that reserves it, if its search preceded a publication and its listing followed it, or if the writer's clock was slow. Resending a late reservation with a new time only shortened the first.

| Option for the first | Outcome |
|---|---|
| The leader stamps the reservation | The time is under the manifest's MAC, which a leader cannot compute |
| The leader refuses a time before its latest search, and the writer retries with a margin | Under steady queries every upload retries, and one fast leader postdates or stops the ingest of its shard |
| Date the reservation in a second command | A backup with an undated reservation is dated again, which is the fault above |
| Commit an *announcement*, and read the clock afterwards | Chosen. It decides nothing, so a query may cancel it, and one in a backup only expires. It costs an upload of miniSEED one commit |

Only the last was built. For the second gap, the first page of every search now has its shard's pending changes, from the same snapshot. The client passes them to all queries in progress, which spares the three kinds of search any plumbing.
That also removed the listing beside each query, and the 2 ms for which leaders waited for it.

For the third, the gateway reads the shard leader's clock beside the announcement, and takes the later time. A lead of over 1 s counts only as far as every leader shares it, so one fast node postdates nothing.

**What remains:** a gateway and a leader that are both slow still backdate a change, as far as the last final time. A change of a bucket's mark is not announced.
