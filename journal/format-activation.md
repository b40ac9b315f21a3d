# Format activation

## Problem

A 0.2.0 voter maps a committed command that it cannot decode to a rejection and advances its applied index
(`decode_request` in `apply`), and its decoder ignores unknown fields. One new command or field in a mixed cluster therefore
makes replicas diverge silently. The mechanism that prevents this cannot use the Raft log to collect its votes either, since
that would be a new command. Gateways accept no calls, so nobody can probe them.

## Options

| Option | Why not |
|---|---|
| A `cluster` command, which gateways see in their view and push to nodes with probes | Three paths (view, probe, shard leader) race. A gateway could append a format 2 record to a node whose probe had not arrived, or send a new field to a shard that a 0.2.0 node still led. Each RPC would need a version field and a check |
| An unsigned version in every frame header | Any node could cut the old processes off in the middle of an upgrade, and make a group that it does not belong to log an entry |
| The version in the TLS handshake only | Open connections would have to be closed to learn it, which fails the requests in flight |
| **A signed activation ahead of the next frame of every connection** | Chosen |

With the chosen design, activation is causal: whoever handles a message from an activated process has stored the activation first.
That one rule gives the other properties without code of their own. A follower has stamped its directories before it stores the
leader's activation entry or a later snapshot. A node that was down learns it from the first answer that it gets. A recovery takes the
highest version from its survey. The cost is an atomic load per frame and one frame per direction and connection.

ALPN names the highest common version, and both directions compare it with the active one at every frame. A paused 0.2.0 process
therefore loses its open connections as soon as it uses them.

Gateways advertise by leaving a signed statement with their session at every node that they probe, and read the others' statements
from the answers. The session makes a statement void when that gateway restarts, perhaps with the old program.

## Details that were easy to get wrong

- The check for a new command must be in the *client*. A 0.2.0 leader logs the bytes of a known command with an unknown field, and
  upgraded followers would then apply that field.
- A restored group gets the activation entry before the recovery's first command, because its survivor may be from before the upgrade.
- A new cluster cannot wait for every registered process: a node that died during the first start would hold it in version 1. A
  gateway activates at once if the cluster has never had a volume.
- Gateways store nothing. An activation that reached no node is simply decided again.

`tests/test_upgrade.py` checks these against the real program of the previous release, not against a switch that imitates it.

## One version for each capability

Commit `8d55c92` was released while stripes and staging volumes were half built, and both were declared as format 2. Its gateways
decode an interleaved manifest but read it as plain chunks. Had a later release written one during a rolling upgrade, they would
have returned bytes in the wrong order. Now each capability has its own number, and `LATEST` stays below the unfinished ones.

| Question | Choice | Why not the alternative |
|---|---|---|
| Where is the required version checked? | In the client and on the leader | In `apply`, it would reject a `max_stripe_depth` that `8d55c92` logged and its replicas applied |
| How are unknown fields found? | `serde_ignored` in the one command decoder | `deny_unknown_fields` is needed on every nested type, and those types are also stored values and responses, which must stay extensible |
| Does an unknown field stop a replica? | From version 3 on | Older programs ignored it, and a replay must give their result. The leader refuses it in every version |
| Where does the schema snapshot come from? | The source code, parsed with `syn` | Tracing the deserializers (not tried) does not see `default` or `skip_serializing_if`, and needs a sample of each validated type. The source does not show handwritten encodings, which only the fixtures cover |
| What happens in format 1? | Reads work, and uploads wait for the activation | Activating at the start of a gateway would lock a running 0.2.0 cluster out of its directories after one mistaken upgrade |

`ReplaceSettings` carries all settings. Giving `max_stripe_depth` a later version would therefore have blocked every other change in a
cluster that had once set it. The client drops the stored value, which never had an effect, and the format 2 fixture contains one.

## Holding an activation

A hold must be set while nodes of `8d55c92` still run, and must outlast a restart of every process, since losing it cannot be undone.
These options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A new command, or a field in the settings | Old replicas reject the command and drop the field, so the replicas would diverge |
| A gateway option | Setting and clearing it takes a restart, and replacing a gateway can lose it |
| A signed flag in the advertisements, stored beside `peer_cache` | Nodes keep advertisements only in memory, and `peer_cache` is optional |
| **A revoked access key with a reserved ID** | Chosen. It is a command of format 1, inserts only if absent, grants nothing, and is in every gateway's view |

The ID contains the held version, so an activation voids the hold without a second command that could be lost.
