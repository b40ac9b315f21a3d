# One slot file kept a released range for up to a day

The script of an independent tester (a model) once found 16 MiB that were not freed, on an overloaded machine. That is one slot's share of the 64 MiB stripe that it had released. I could not repeat that run, but found two causes with that effect, and reproduced both:

- A repair or a move had copied the range before its release. The gateway asked only the current holders to free it, and the new file became current afterwards.
- A holder was paused or cut off, or timed out. It was asked once or not at all, and did not restart.

Either file waited for its node's daily pass. A coordinator now has each new slot free the released ranges after the commit. A release and a commit each read the volume table after their own command, so one of them sees both. A gateway also repeats a missed request every 2 s,
while that holder is up and has the slot.

The cost is one request for each repaired slot of a volume with released ranges. The daily pass remains the fallback if the gateway restarts, or a holder misses the request of a repair or of `release-unreferenced`.

The tests are in `tests/test_missed_deallocations.py`. I saw both fail without the fix.
