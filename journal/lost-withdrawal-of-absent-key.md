# A second recovery loses the withdrawal of an absent key

Found by an independent tester (a model). After a recovery with `--accept-data-loss`, an absent key was withdrawn, and got 403 when its holders returned. A
later recovery of `cluster` alone reported no loss, and the key then served the withdrawn bytes. A withdrawal after the key's return survives.

The cause, as read from the code: `record_withdrawal_of_absent_key` writes only to `cluster`, and `Rebuild::restore_manifest` adds the withdrawal to neither the
shard nor a manifest copy when the key returns.

The bug is open. `test_withdrawal_of_an_absent_key_survives_the_next_recovery` in `tests/test_known_issues_recovery.py` shows it, and is expected to fail.
