# FDSN errors exhausted a gateway's memory

Found by an independent tester (a model). An error repeated the whole invalid input in escaped form, up to 24 MiB, after the query's permit was released. 48 unread
responses held 1.4 GiB, and needed no credentials.

Every error now keeps only the first and last 4 KiB of its detail. Code review found two more buffers outside the budget: a POST body of up to 4 MiB counted as 1 MiB,
and a dataselect answer was not charged while it awaited its client. The body is now reserved as it arrives, and the answer's buffers hold the permit.
Fewer large POST requests therefore fit in the budget at once.

`test_error_quotes_a_bounded_part_of_the_request` and `test_incomplete_request_bodies_are_charged` in `tests/waveform/test_memory.py` failed without the fix.
