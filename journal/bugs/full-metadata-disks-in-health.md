# Health checks ignored full metadata disks

An independent tester (a model) filled the metadata disks. Every upload got 503, while `/health` was 200 and `ok-to-stop --require-writes` passed, because both only read from the shards.

`/health` now asks each shard's leader whether it refuses commands, by the same check that refuses them. The stop check and status work out from the voters' reports whether every quorum, after the stop, would need a full voter.

The cost is one more call per shard for each `/health` request, and 1 s if a leader does not answer it.

`test_health_checks_fail_while_full_metadata_disks_refuse_uploads` in `tests/test_disk_errors.py` shows it. It was seen to fail on the unfixed program.
