# A file was lost if its key was written again before its holders returned

An independent tester (a model) accepted a loss, wrote other bytes to an absent key, and started the holders. The original stayed on disk without a key, and only a log line said so.
A second finding had the same cause, that a copy was applied by its name alone: a returning withdrawal closed the later file of its key.

The earlier manifest is now signed again for an alternate key, whose suffix is a hash of the key and the content, and is restored there with its corrections. It is then an ordinary
file, so it gets a manifest copy and keeps its chunks referenced. `cluster` records the pair for the status. Refusing every write of an absent key while a volume is unreconciled was
rejected, because that state has no time limit. A withdrawal reaches `cluster` only under the key that has its content.

The record needs format 16. A bucket can now gain a key that no client wrote.

Test: `returning_keys_neither_displace_nor_close_later_files`.
With the unfixed program it fails at the withdrawal of an absent key, before it reaches the conflicts. The tester's script for the returning withdrawal
needs all its keys in one volume, so it was run with `max_active_volumes = 1`: it then fails without the fix, and passes with it.
`volumes_that_no_reachable_node_knew_return_without_replacing_a_later_write` expected the earlier file to be absent, and now reads it.
