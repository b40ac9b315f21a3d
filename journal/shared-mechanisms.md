# One implementation of each mechanism

## Problem

Subsystems that were written side by side each had their own plumbing. Most copies were harmless, but `read_memory` was wrong: three
modules each derived a limit from it (1, 0.5 and 2 times), and nothing added them up. With 8 threads, "384 MiB" permitted 1,344 MiB.

A search for repeated runs of six lines listed 291 pairs, and none of its first 40 was one of these mechanisms. Searching for the
primitives (`Semaphore`, `spawn_blocking`, `persist`, `sleep`, `rank`) found them.

## What was merged

| Mechanism | Copies | Now |
|---|---|---|
| Semaphore of bytes | 5: transport, request bodies, recoveries, disk cache writes, holder checks | `clast_common::byte_limit` |
| Blocking work that propagates a panic | 5: node, Raft store, gateway, certifier, harness | `clast_common::task` |
| Retry delay | 12 loops, of which one had jitter | `clast_common::retry` |
| Atomic replacement of a small file | 2: credentials, Raft store | `clast_common::file` |
| Time of each node's last failure | 3: recoded reads, volume opener, move planner | `clast_runtime::failure_times` |
| Whether rows decode | 4: planner, redundancy check, recovery, rollback | `Matrix::is_decodable_from` |

The source did not shrink. The Rust files in `crates/*/src` went from 122,775 to 122,963 lines, or from 114,172 to 114,273 without tests.
Each copy had only 5 to 30 lines, and the shared modules need documentation and an import in each user.

## The read budget

| Option | Result |
|---|---|
| Document the factor of 3.5 | An operator who sizes a machine by the setting is still wrong |
| A parent limit from which data, recoveries and send buffers borrow | A read holds a send buffer while it waits for data, and data while it waits for recovery memory. Stalled downloads could fill the parent and block every read, so each use needs a reserve anyway. Not built |
| Fixed shares of 2/7, 1/7 and 4/7, the first and last divided between access keys | Chosen. With a default 3.5 times as large, every default limit is the same to the byte |

An explicit `read_memory` now gives 2/7 of the earlier limits. An operator who misses the upgrade step gets `SlowDown` sooner, but never
more memory use. The pools of time queries and request bodies stay constants outside the setting: they are sized for the largest
request that is allowed, so a share of a small budget would refuse valid requests on an idle gateway.

## Retries

Delays are drawn from 0.5 to 1.5 times the earlier constant, so their means are unchanged. The four delays of the command-line client
added up to 3 s, and now add up to between 1.5 and 4.5 s. `backon` was not tried: most of the loops have other state or work between their
attempts and need only the delay, which is one line with the generator that the simulation already seeds.

## What only looks alike

| Code | Why it stays |
|---|---|
| `Admission` and `ByteLimit` | The first is fair between access keys and refuses from bounded queues, at the cost of a map lookup and a channel for each request. The second is first-in, first-out, and every RPC passes it. Reads, writes and time queries already share `Admission` |
| The spool's limit | It counts disk space in a gauge, and must refuse an oversized item instead of admitting it alone |
| `PeerHealth` and `FailureTimes` | A probe clears a suspect of the first. A node in the second may answer every probe and still fail as a combiner, holder or newcomer. The lists stay separate instances, because a node that cannot append can still serve reads |
| The slot store's `create_file` | Its temporary file has a fixed extension, by which an unfinished file is recognized after a crash, and its mode is not 0600 |
| Downloads and checkpoints of the command-line client | These are the user's files: they follow symbolic links and the umask, and a download is written in parallel parts |
| The backoffs of the repair queue, the reconciler and the replica comparison | They are due times in a schedule, which events reset, and not a caller that sleeps |
| Polling loops | They wait for a state, and repeat no failed request |
| `spawn_blocking` in two HTTP handlers | A panic there must become an error response |
| The harness's rank check | It judges the product's decisions, so it must not call the same method |

No benchmark was run for these changes.
