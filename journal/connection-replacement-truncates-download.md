# At the connection limit, a new connection truncates a download

Open. An independent tester (a model) set `max_connections` to 8, read 1.2 to 1.55 MB at 80 KiB/s on each connection of one address, and connected from a second address. Three
downloads ended 0.1 to 0.2 MB early, in both of two runs. Clients can detect it, because the body is shorter than `Content-Length`.

The [replacement of idle connections](idle-connections.md) caused it. `RequestGuard` is dropped with `MeteredBody`, when hyper has taken the last frame but has not written it. The
connection then counts as idle, and `wait_until_obsolete` aborts it after 3 s.

No fix has been attempted. The guard should be attached to the bytes of the last frame, as `attach_permit` does with its permit.

The project has no test of it yet. Whether a download is truncated depends on how much of its remainder fits into the kernel's socket buffer: those of 1 MiB and 2 MiB were complete.
