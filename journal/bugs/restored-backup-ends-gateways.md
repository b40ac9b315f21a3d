# Running gateways exited when the nodes started from a backup

An independent tester (a model) found this, also on `f18e290`. A gateway that had restarted since the backup exited with status 3 and the message "another process has
registered with this bundle". systemd does not restart that status, so no gateway was left to report the old metadata.

`RenewLease` rejects every session but the stored one as superseded, also a newer one. The gateway checked for a rollback only before each renewal, and one was in flight when the old group returned.

After that rejection, the gateway now reads its record. It stops only if the record has a later session, and otherwise registers again, as after any rollback. This costs one query.

`test_gateway_outlives_a_backup_that_lacks_its_session` fails on `960171f` and passes with the fix.
