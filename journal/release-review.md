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

## Defects that small clusters do not show

Hundreds of fault schedules had passed, and a review of the latest changes found nothing in them. Model reviewers who read
whole subsystems, with production sizes or one question in mind, then found about 25 defects. The harness stays within the
tolerance, and has no 256 MiB hole, nearly full disk or hour-long repair. CHANGELOG.md lists the defects; these needed a choice.

| Defect | Rejected | Chosen |
|---|---|---|
| Marks for lost and damaged slots are permanent, so briefly absent disks could make a volume unreadable | A Raft command that withdraws a mark, which old replicas cannot apply during an upgrade. Using marked helpers without a check, which lets one real loss fail the repairable slots too | Reads try lost slots last. Repair audits marked ranges when the others do not suffice, and copies from those that pass |
| A release during an audit marked the rest of all 48 slots as damaged | Dropping the range, which skips live records for a whole scrub interval | The inspection ends before the range, and the caller plans again |
| A critical volume waited for a worker, by calculation for up to 18 hours | Preemption, which discards work since the checkpoint | Eight reserved workers |
| Concurrent transfers filled a disk, and its voter could not start | Accounting in gateways alone, which do not see single disks | That, and a reserve that the node enforces |
| A visible key could lack its manifest copy | A new copy for each file that `put` skips, at 72 KiB per file and run | A detached commit, and retries in the background. A gateway crash in between remains a documented limit |

The first fixes had defects of their own, which two further reviews found:

- Three full disks together still reported more than the node's reserve, so the node never appeared full.
- A node that answered `DiskFull` could make gateways create volumes without limit.
- Manifest copy retries and scrub retries were unbounded.
- A lying node could stretch the new audit of lost slots without end.

Left alone: after a recovery, the collector may delete the files of a holder that was unreachable during it, before their
replacements exist. Only a second recovery could have used them. `ClusterView::is_deletable` has since fixed this.

A black-box check of `448e5a4`, by a model that had not read the code, found no violation in 20,361 requests, 35 faults and two
upgrades. A volume that `f34a392` left unreadable after its disks returned was safe 2 s after the upgrade.
