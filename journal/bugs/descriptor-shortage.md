# A brief lack of descriptors stopped every Raft group

An independent tester (a model) lowered the nodes' descriptor limit for a few seconds. The voters of a shard flush at the same entry, so all met `EMFILE`, and each node stopped all its replicas until a restart.

A replica was reopened only after a lack of space. Code review found more of the kind: `tempfile` drops the number of an error, and an error without one counted as damage; a watermark that
could not be read counted as absent, which lets a damaged journal pass for a torn one; a replica directory that could not be examined was skipped; and a database that took 30 s to close failed the node.

`StoreError::may_be_transient` now covers descriptors, memory, permissions and timeouts, also in a wrapped error, and every reopening, replacement and start retries after such an error.
A replica that meets one still stops and rejoins, so a group whose voters all meet it is unavailable until the cause ends and a cold start has run.

`test_raft_groups_resume_after_a_lack_of_descriptors` in `tests/test_disk_errors.py` shows it. It was seen to fail on the unfixed program.
