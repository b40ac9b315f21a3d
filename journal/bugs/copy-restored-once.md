# The restoration of a server-side copy was tried only once

Found by code review. After a key is restored, a gateway restores the copies that share its old chunks. If that failed once, a copy kept its lost time index until a client uploaded it again. The examiner of undecodable ranges retries only chunks that have a replacement with the same hash.

The gateway now repeats a failed copy at doubling intervals for about 4.5 hours. It keeps up to 10,000 such names per shard in memory, because an unrestorable copy must not block the shard's queue. A restart of the gateway
therefore ends the retries.

`test_failed_restoration_of_a_copy_is_repeated` in `tests/test_restoration.py` injects such a failure.
