# Review for the release

## Installation

| Check | Result |
|---|---|
| `cargo install --locked --git file://...`, then `clast demo` elsewhere, with 2 cores, a hard limit of 1,024 descriptors and the portable kernel | 34 s on a loaded machine; at most 199 descriptors in a process, and 1.0 GiB PSS in all. Memory was sampled, not limited. It was 0.6 GiB before mimalloc |
| That program under `qemu-x86_64 -cpu qemu64,-sse3,-cx16,-lahf-lm`: 10 nodes, a gateway and the client, with TLS | Upload, degraded read, time query, fresh repair and scrub pass. `demo` would prove nothing here, because its child processes leave the emulator |
| `systemd-analyze verify`, and both `ExecStart` lines as the `clast` user with the manual's files and a read-only `/etc` | Pass. A removed node exits with 1, so its unit must be disabled. |
| The manual's client and operator commands | Pass. The `pip install` of the waveform benchmark downgraded a package of the tests |

The tests needed micromamba, which few users have.

| Source of the S3 clients | Verdict |
|---|---|
| Debian | No s5cmd; AWS CLI 2.9 and rclone 1.60, against the 2.36 and 1.73 that are tested |
| PyPI | AWS CLI 1 only, and third-party builds of the others |
| conda-forge through py-rattler | Chosen: the same pinned builds, and only pip is needed. It aborted at interpreter exit in 2 of 8 runs under load, and in 0 of 8 with `os._exit` |

## Input

Request bodies and configuration files were rewritten as editors and people write them: other line endings, byte order
marks, letter case and stray characters. None was misread. Plausible values were:

| Value | Was read as |
|---|---|
| `repair_delay = "15M"` | 15 months |
| `log = "warning"` | A module name, which turns all other logging off |
| `write_memory = 288`, `volume_size = 1` | Bytes |
| `upload_expiry = "0s"`, `client_timeout = "0s"` | At once, where "never" is the likely intent |

All are now refused. An expired key got 503 from the FDSN services, which asks for a retry; it now gets 401.

## Code

| Finding | Action |
|---|---|
| Six modules registered counters by hand | `add_metric` |
| Two functions split a range, and two wrote a private file | One of each. The CLI's writer had not synced the directory |
| Release, membership and scrub imported view helpers from repair | Moved to the context |
| The repair coordinator also chose targets | `repair/planning.rs` |
| `dev/cluster.rs` held state, processes and configuration | Three files |
| Every part derived catalog rows, which only a manifest uses | Derived at the commit |
| A metadata command and a dependency without a user | Deleted |
| The two versions of ListObjects share 13 lines | Kept: they fill different generated types |
| Nodes and Raft each have their own atomic file write | Kept: they share no crate whose job is files |

## Under systemd

Both units ran under systemd 252 in private namespaces: a killed node was restarted, a file survived a restart of the
gateway, and both stopped with status 0. `clast demo` passed on 2 cores with 1,024 descriptors under a memory limit of
4 GiB, and used at most 1.1 GiB.
