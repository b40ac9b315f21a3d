# Only members may change a group

## The problem

Every Raft method checked only that the caller's certificate may vote, which is the default. Any of 600 nodes could append
to a group of 23. It could also overwrite the group directory, because a record only had to list its own sender, and make a
restarted replica delete itself by claiming to lead without it.

## Options

| Option | Verdict |
|---|---|
| Check the caller against the receiver's membership only | A learner has none, a lagging voter does not know a new leader, and an old log lists removed nodes |
| A secret per group | Former members keep it, and 0.2.0 peers cannot send it during an upgrade |
| Gateways sign each membership | Rejoins and cold starts would need a gateway, which needs the groups in order to start |
| The receiver asks other nodes | Chosen. It uses `Inspect`, which 0.2.0 answers, and costs one string comparison per message from the current leader |

The caller's own log never counts for it. Other members' logs count before discovery does, because discovery also trusts
seeds.

## Discovery

A node without a replica depends on discovery, which believed any claim to lead. Believing remembered voters would not be
enough, because a process may remember a node long after its removal. A claim therefore needs a follower's confirmation,
which is at most one lease old.

Two cases have no trusted follower. A seed that was down while all voters were replaced knows no live node, so it accepts a
quorum of unknown ones. The only voter of a restored group has no follower at all, so the fence names it under a gateway's
signature. Telling nodes its name only in memory would leave a recovery stuck for good if they restarted before the group grew.
