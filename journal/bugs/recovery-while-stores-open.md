# `cluster recover` restored an intact group while its voters were starting

`benchmarks/recovery.py` twice had `cluster` restored together with the one shard that it had deleted, which suspended the access keys. Its nodes had 33 replicas each, and on a busy machine took over 20 s to
open them. They answered meanwhile, and a store that is still being opened counted like a failed disk, so a preview at that time showed every group as lost.

Each survey now waits up to 2 minutes while any node reports that state. No test covers it, because no fault switch delays the opening.
