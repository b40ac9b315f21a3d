# Four leads on suspected tails and key imports

Code review raised these. They were examined by reading only, and no code changed.

**An import could copy `suspended` to a key that is in use.** It cannot. A suspended key is also `revoked`, which that branch of `merge_key` excludes, and `UpdateAccessKeys` rejects any change of either flag.

**`volume finalize` might not end a suspicion if the lost history had reopened the volume several times.** It does: the command passes through a reserved write epoch, which is the next multiple of 4,096.
Only a header beyond that one remains current. That takes a recovery or a finalization after the backup, and at most 10 running nodes with any such header, since more prove the lost history.

**A failing check keeps a suspicion (`keeps_suspicion`), even of a finalized volume.** It does, for as long as the decodable tail of some volume cannot be compared with its shard. That tail may hold a key that
the catalog lacks, so the refusal is right, although its message can name the finalized volume.

**A rolling restart looks like a cold start (`may_precede_cold_start`).** It does: uptimes show only that most voters have restarted since the write, not that they were down together. The result is the known refusal after
an interrupted write, with the same conditions (more than 10 holders absent, and a gateway that starts then) and the same remedies. Trusting such uptimes would answer 404 after a restored backup.
