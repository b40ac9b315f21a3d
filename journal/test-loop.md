# The test loop

`.ci/run` took 40 minutes from a clean checkout on a 32-core machine, and the test of one crate first recompiled 77 others.
All figures below were taken while other builds kept that machine's load between 40 and 380, so the wall times are upper bounds.

## Where the time went

| Part | Work | Before |
|---|---|---|
| Build of the workspace's tests, without third-party crates | 28 CPU minutes; the longest chain is raft, metadata, api, clast | After everything else |
| The previous release | 18 CPU minutes | In every checkout, alone |
| Three runs of clippy | Not measured | Alone, first |
| 643 tests of single crates | 2 minutes, 5 at a time; most wait for Raft timers | About 30 binaries in turn, each waiting for its slowest test |
| 149 cluster tests | The first 66 took 35 s on average, and the longest 273 s | In alphabetical order |
| 1,000 simulated schedules | 0.7 CPU seconds each | After the cluster tests |
| 842 client tests | 77 worker minutes; 9.5 minutes with 9 workers. The largest group took 5 minutes | Beside the Rust tests |

No part is long by itself. The 40 minutes were their sum.

## Changes

- cargo-nextest puts the tests of all binaries in one queue, with the long ones first. The concurrency stays at 16 Rust tests and 11 pytest workers, because
  more clusters at once have made requests time out. The simulation uses every core, so no other Rust test runs beside it.
- Clippy has its own target directory, because cargo locks one for a whole build. It and the previous release's build run beside the main build,
  and the deployment check beside the tests.
- The previous release is cached by its commit. Sharing the workspace's target directory would have saved its dependencies too, but cargo hashes a member's path
  relative to the workspace, so the two trees would overwrite each other's artifacts.
- The client tests keep their grouping. The queue already starts with the largest groups.

The gain of each change was not measured by itself, since that needs an idle machine.

## Features

| Option | Result |
|---|---|
| cargo-hakari's usual form, a normal dependency of every crate | Rejected: the program would get tokio's `test-util` |
| Each crate enables `fault-injection` in its development dependencies | Rejected: `cargo bench` would leave a `target/release/clast` with fault injection |
| The generated crate as a development dependency, and `fault-injection` forwarded down the crates | Chosen. `cargo tree` shows the same third-party features as before, and `cargo test --all-features -p` compiled nothing after a workspace build for the six crates tried |

## Programs older than format 18

Gateways checked the active format in about 70 places, so that programs of 17 earlier formats could run beside them. Starting every process at version 18 without
a signature would have removed the checks of nodes too. But a program that supports 18 while its cluster is still in an earlier format would then see messages of a version that
it has not activated. So a gateway signs version 18 before its first request, which is safe because the handshake refuses every older peer.
Nodes and state machines keep their checks: the former run before the first gateway, and the latter replay old logs.
