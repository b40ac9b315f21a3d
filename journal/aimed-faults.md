# Aimed faults in the harness

## Problem

200 random schedules passed on 0.2.0, but scripts that aimed at one state lost data. The harness never reached those states.
It stayed within the tolerance, ran no recovery, and wrote too little for a Raft store to have a table or a second journal.
A model that wrote none of the fixes derived the new checks from the promises.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Tables | The fault `raft_memtable_size` starts a flush at run time | A smaller keyspace option is stored at creation, before a fault file can exist |
| Sealed journals | The shim adds 64 MB to the position that fjall's flush worker reads, so fjall's own rotation runs after 48 kB | The limit is a constant in fjall. Padding would take 64 MB in each of 27 replicas of each cluster |
| Which file rots | A kind first, then a file. An unknown name is a kind of its own, which covered the later `watermark` file | A uniform byte would almost never hit `identity` or `current` |
| A damaged follower | Links between all other nodes are blocked, so only damaged nodes can win an election | Pausing leaders elects the same few voters again |
| Keeping keys degraded | The gateways restart with a `repair_delay` of one hour | Blocking the links of repair also stops Raft. The lowest repair rate still lets a first span through |
| Whether a record is undecodable | The rank of the intact records on disk | Trusting the injection would be a false alarm if a transfer had already read the record |
| Faults with several steps | Drawn only as the first fault of a round | When any draw could replace its round, 24 of the first 30 schedules had disasters, at the cost of overlapping faults |

## Results on 0.2.0

The build was 0.2.0 with the flush switch and the `exec` fix below. Each run used one kind, and each failed.

| Kind | Seed | Violation |
|---|---|---|
| `RaftRotStopped` | 1 | `Misbehaviour`: the node exits on a damaged `owner` file |
| `RaftRotRunning` | 2 | `Misbehaviour`: the node exits with `Storage(Unrecoverable)` |
| `UndecodableRecord` | 1, 2 | `WrongReport`: nothing names the keys. `NoRecovery`: a wiped slot is never repaired |
| `UndecodableUntilReturn` | 1 | `NoRecovery`: the slots of the killed holders are never replaced |
| `UndecodableManifestCopy` | 1 | `NoRecovery`: five slots stay damaged |
| `RepeatedWrites` | 1 | `LostFile`: three losses after an acknowledgement |
| `LostShards`, `LostAllGroups` | 1, 2 | `MissingKey`: a key that a client had seen is gone |
| `LostClusterGroup` | 1 | `InvalidSlotFile`: a visible key has no manifest copy |
| `LostRaftDirectories` | 1 | `Misbehaviour`: the nodes create a new cluster |

A schedule ends at its first violation. These runs therefore did not show the 404 from a damaged sealed journal, the blocked
repair after a second recovery, or the truncation of an unreadable volume.

## Findings in the fixed product

| How it was found | Defect | Fix |
|---|---|---|
| Mixed seed 117 | A recovery without five holders left a released range undecided. Repair then retained the files of the placeholder holders, which do not exist. They counted as unreachable after the real holders had returned, so the verdict stayed "unreadable" | Such a retained file has no node, and is ignored once an older file of its slot is present. Its test timed out before the fix |
| Code reading | The command line of a gateway is empty while it restarts with `exec`, and `clast dev` would then forget the process | It reads the command line again |

Six schedules of Raft rot damaged 168 files, 41 of them in a leader's replica: 40 active journals, 4 sealed journals, 34 tables,
11 tree versions and 79 small files of eight kinds. Sealed journals got a higher weight afterwards. Five schedules passed, and the
sixth is the first item below.

## Mistakes in the harness

- It zeroed a table between fjall's write and its read-back. The flush failed, no listed file was damaged, and the node exited as
  it does on a full disk. Sparing unfinished tables hid a defect, and was reverted: the node now
  [reopens the store](poisoned-store.md).
- It read a copy before writing it, and asked for a report after killing every gateway. Both failed on 0.2.0 for the wrong
  reason, which only the history showed.
