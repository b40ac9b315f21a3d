# An accepted profile stored records that no read could return

Found by an independent tester (a model). With the profile `4,3,3,3,64MiB`, a file of 64 MiB was acknowledged and status said "safe", but every read failed.
The record of a full chunk was 16 MiB plus its header, and a node refuses a read above `MAX_READ_LENGTH`. Appends have no such check.

`cluster init` and `dev up` now refuse a profile whose longest record exceeds that limit. For a cluster that already has such a profile,
a node also accepts a read of one whole record. `read_limit_admits_one_record_of_any_profile` in `crates/clast-node/tests/node/appends.rs` tests that limit.

`test_record_must_fit_in_one_read` in `tests/test_long_records.py` failed without the fix.
