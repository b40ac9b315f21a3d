# The layout of the gateway

## Problem

`clast-gateway` held reads, writes, objects, time queries, repair and recovery. Every subsystem took one `Context` of 19 fields, which
included all settings and the private state of six modules, and added its public methods to `Gateway`. Most modules therefore formed one
cycle, and no signature showed what a function could touch.

## Options

| Option | Result |
|---|---|
| Pass every handle separately | Not built. An audit alone needs the profile, the RPC client, the tag keys and the view, and so would each of its callers |
| One context per crate | Not built. Each would again hold whatever any function of its crate uses |
| One handle for the identity and the clients, and all others separately | Chosen |

`ClusterHandle` has seven fields: the bundle, its keys, the profile, the session, the RPC client, the metadata client and the watcher.
Peer health, the certifier, the history guard, the damage queue, the task group and the settings go only to the types that use them, and
the metrics registry only to constructors. The cost is `wiring.rs`, and constructors of up to seven parameters.

## Calls that pointed up

| Call | Interface |
|---|---|
| The write path indexed miniSEED | `IndexBuilder`. The index is still built in the pass that computes the CRC, and stored while the stripes commit. Building it in `clast-objects` after the write would have added a round trip to uploads with a long index |
| Objects assembled indices and derived catalog rows | `Indexer`, which `clast-waveform` implements |
| The volume opener looked for a lost history | `HolderCheck`, which `clast-recovery` implements, because the proof decodes manifest copies |

## The cycle check

The check reads paths in the source, and follows a parent's imports, since `super::Name` would otherwise hide most cycles. It does not see a
method that one sibling defines and another calls. Its first run found over 100 cycles, most of them outside the gateway. Those of the gateway
are gone, and the script lists the crates that still have some.
