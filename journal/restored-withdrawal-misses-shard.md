# A correction reopens a file whose withdrawal a recovery restored

Open. An independent tester (a model) recovered `cluster` and the shard while the manifest copy of a key's last correction was unreadable and that of the previous one was readable.
The recovery reported no loss.

- After `withdraw`, `withdraw --undo` and `withdraw`, the key got 403, but `clast waveform exclude` and `include`, which need only write permission, made it listed and readable.
- After `withdraw` and `withdraw --undo`, GET gave 200, but listings and waveform queries omitted the file, and `exclude` and `include` withdrew it again.

Both effects ended when the copy's volume returned. `Restrictions::restore_withdrawals` restores the [nodes' restriction](recovery-forgets-removals.md) only into `cluster`, so the
shard's exclusion keeps its previous state. The next correction of any kind publishes that state with a revision of the new epoch, which exceeds the restored one.

No fix has been attempted. The recovery should append the restriction's action to the exclusion if its revision is higher. Publishing a withdrawal only for `Withdraw` and `Reinstate`
would fix the first case alone.

`test_restored_withdrawal_survives_exclude_and_include` in `tests/test_known_issues_recovery.py` is an expected failure for the first case. The second has no test.
