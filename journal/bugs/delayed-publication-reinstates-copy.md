# A delayed publication reinstated a degraded manifest copy

Found by the simulation (seed 32478 of 960171f): a repeated write was acknowledged although a dead node held a fragment of the key's recorded manifest copy (I8).

The write had found that copy degraded, and had stored and recorded a new one. Before its confirmation, a duplicate of the key's first `PublishKey` arrived, four seconds late. The command recorded any copy of the
current version, so the degraded one was the key's copy again. The new copy stayed in its slot files, where a recovery would find it, but the catalog no longer referred to it.

From format 18, a gateway's publication names the addresses of the copy that it replaces, and changes nothing if another copy is recorded. The backfill and the replacement of shared copies still record theirs unconditionally.

Test: `delayed_publication_does_not_reinstate_a_replaced_copy`, seen to fail without the condition.
The open case has `known_issue_delayed_command_does_not_reinstate_a_shared_copy`, which is expected to fail.
