# Time queries and reads were answered from metadata that was known to be old

An independent tester (a model) found that FDSN queries omitted acknowledged files while status reported `lost_history`. Code review added listings of uploads and
successors, bucket sizes and `key export`, and that withdrawn files and revoked keys worked again. Only two callers asked for the state of the history.

The guard is now part of authorization, in `AccessClock::require_recent_view`, which every request with an access key or an anonymous grant passes. The list of buckets and four
reports for the key in `admin_key_file` have it too.

The cost is availability: such a gateway no longer serves the keys that it knows, because it cannot tell which were withdrawn, and reads wait for a starting gateway's first check.
The tests in `recovery/backups.rs` required those reads to succeed. They now require a 503 for a read, a time query and an export.
Both fail at the read if the guard is disconnected.
