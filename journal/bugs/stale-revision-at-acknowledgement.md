# A repeated write was acknowledged beside a degraded revision

Found by the simulation (`LostSlot`, seed 180 of the test suite).

Two gateways repeated the write of one key. The first stored new chunks and proposed a revision, just as holders of those chunks failed. The second verified the original
chunks and acknowledged. Then the revision replaced them, so the key was degraded by a failure that preceded its acknowledgement. A first fix read the key again
before the acknowledgement, which missed a revision that was reserved after that read.

That read is now followed by a command, `ConfirmKey`, which raises a counter of the key. A revision reads the counter, probes the holders of its new chunks, and is rejected if the counter
has changed. It then keeps its chunks and repeats these steps. So a revision is either seen by the other write, or checked after that write's last check.

A second mistake, which an independent tester (a model) found by reading: a holder that had verified its records was not asked again. It could fail while the others were still
reading, and it also verifies a file that it has reported as lost. Every verification now ends with a probe of all holders.

The fix needs format 17. It costs one Raft command for each write that is repeated or whose commit takes over a second, and one round of probes for each verification and revision.

`test_revision_in_flight_does_not_degrade_an_acknowledged_key` and `test_holder_that_fails_after_its_audit_is_not_counted` in `tests/test_write_races.py` show the two cases.
The second failed without the fix, and the first in a build that skipped the confirmation.
