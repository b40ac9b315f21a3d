# An accepted profile stored records that no read could return

Found by an independent tester (a model). With the profile `4,3,3,3,64MiB`, a file of 64 MiB was acknowledged and status said "safe", but every read failed.
The record of a full chunk was 16 MiB plus its header, and a node refuses a read above `MAX_READ_LENGTH`. Appends have no such check.

`cluster init` and `dev up` now refuse a profile whose longest record exceeds that limit. A cluster that already has such a profile still opens, and
its full chunks are still unreadable. Their fragments are intact; to serve them, a node must accept a read of one whole record.

`test_record_must_fit_in_one_read` in `tests/test_long_records.py` failed without the fix.
