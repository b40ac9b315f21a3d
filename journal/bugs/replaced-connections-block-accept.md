# Replaced connections stopped a gateway from accepting new ones

Found by an independent tester (a model). At the connection limit, one address had 256 stalled downloads whose last bytes were in the gateway's buffers. After other addresses had replaced
them, a new connection got neither an answer nor 503.

A replaced connection [finishes its response](replacement-truncated-download.md), so it kept one of the 256 spare sockets that refusals need.

Replaced connections now have 128 sockets of their own. While all are in use, a connection beyond the limit gets 503, even if another one is idle. That and the 128 descriptors are the cost.

The test is `replaced_connections_that_stay_open_are_limited` in `crates/clast-api/src/connection_limit.rs`.
