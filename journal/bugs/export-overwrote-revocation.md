# An export overwrote the only record of a revocation

An independent tester (a model) restored old metadata and let a scheduled `key export` run. It replaced the file that had a later
revocation, and the documented import and `key resume --all` made that key work again.

The command compared only key IDs. It now also refuses to replace a file that has a revocation, or a higher revision of a key, which the
cluster lacks. Such a schedule fails until the file is imported; if the import keeps a key that is in use, until that key is changed or
revoked.

`test_export_keeps_a_change_that_the_cluster_lacks` failed without the fix.
