# A withdrawn file was readable while its volume was being scanned

An independent tester (a model) read a withdrawn file anonymously while its holders returned. The scan restored the key from its first copy, and reached the withdrawal later. The
documented precaution, repeating the withdrawal beforehand, got 404.

A gateway now scans a returning volume twice, and records only withdrawals the first time. That doubles the cost of the scan. It cannot help if the withdrawal is in another volume, which
may return later or never, so `withdraw` now accepts an absent key while any volume is unreconciled. That needs format 16.

`returning_keys_neither_displace_nor_close_later_files` tests the withdrawal of an absent key. No test covers the order of the two scans.
