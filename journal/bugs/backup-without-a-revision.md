# A backup that lacked only a revision went unnoticed

An independent tester (a model) restored a backup from before a degraded key was uploaded again. The key referred to released chunks, its new chunks were marked as
unreferenced, and `release-unreferenced` freed them. The comparison of a copy with its shard looked only at the key and its corrections.

One function, `compare_with_shard`, now serves the gateways and the recovery, and includes the revision of the manifest and a different write of the key. Code review also
found that a failed read of a tail counted as "no copy". The check now fails, and is repeated, if the holders that gave no answer could make the copy decodable. No test
covers that case. The cost is that the volume is not reopened meanwhile.

Tests: `backup_that_lacks_only_a_revision_is_recovered` and `state_lacks_only_later_revisions_of_its_recovery_epoch`.
The first fails with the unfixed program.
