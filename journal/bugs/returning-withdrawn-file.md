# A withdrawn file was readable while its volume was being scanned

An independent tester (a model) read a withdrawn file anonymously while its holders returned. The scan restored the key from its first copy, and reached the withdrawal later. The
documented precaution, repeating the withdrawal beforehand, got 404.

A gateway now scans a returning volume twice, and records only withdrawals the first time. That doubles the cost of the scan. It cannot help if the withdrawal is in another volume, which
may return later or never, so `withdraw` now accepts an absent key while any volume is unreconciled. That needs format 16.

From format 17, every withdrawal is also a [restriction](recovery-forgets-removals.md) on all nodes, so the recovery closes the key before any copy returns. It skips a withdrawal that
precedes the write of its key. `test_withdrawal_and_revocation_survive_without_any_other_record` destroys the withdrawal's copy, and fails with the unfixed program. If no reachable node
has the restriction either, nothing reachable records the withdrawal.

`returning_keys_neither_displace_nor_close_later_files` tests the withdrawal of an absent key. No test covers the order of the two scans.
