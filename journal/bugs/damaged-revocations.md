# One damaged byte in the revocations kept a node from starting

An independent tester (a model) inverted a byte of `revocations.toml`. The node exited, and the error named no remedy.

The node cannot skip the file, or ask its peers, without admitting a revoked one. It now keeps a copy, `NAME.revocations`, beside its disk list, and restores a damaged file from it. The copy also covers a start with an empty or missing disk.
It counts only if it can be written, because it could otherwise be outdated. Without an intact copy, as at the first start after an upgrade, the node still exits, and says to copy the file from another node.

`test_node_restores_damaged_revocations_from_their_copy_or_names_the_remedy` in `tests/test_daemons.py` shows it. It was seen to fail on the unfixed program.
