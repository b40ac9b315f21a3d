# The transport

## Problem

A 4 MiB read is 32 fragment reads. Three times MinIO's rate on an 8-core machine is about 1,100 reads/s, which leaves
roughly 200 µs of CPU per fragment for the node, the gateway and the client together. The same machine must also hold 600
idle nodes at 12 MiB each. The transport therefore has to be cheap per fragment and nearly free per idle connection, and
still authenticate every caller.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Framework | tonic, tarpc, own framing | Own framing. A fragment is a raw payload beside a small message, so it can come from `sendfile` and go into a recycled buffer. Both frameworks would pass it through their encoders; neither was built |
| Serialization | prost (the initial design), postcard, MessagePack with field names | MessagePack. Named fields evolve as tags do, and the domain types and openraft's types derive serde, so there is no schema compiler and no conversion layer. postcard is positional. Names cost bytes, which is small beside 128 KiB; a two-field request takes 0.1 to 0.2 µs to encode and decode |
| Version and loopback negotiation | A hello message inside TLS; ALPN | ALPN. It needs no parser, the transcript authenticates it, and an unknown version fails in the handshake |
| Streams | Streaming calls; unary calls only | Unary. Appends and recode chains are pipelined batches, so the transport needs no per-stream flow control. Three connections per peer (control, read, bulk) prevent head-of-line blocking |
| Running a handler | One task per request; poll once, spawn only if pending | The second. A cached read completes in its first poll, and a slow handler still cannot block the connection |
| Deadlines | A deadline in each frame; a cancel frame | A cancel frame. It covers timeouts and abandoned hedges alike and needs no timer on the server. Methods opt in, because an append must not stop halfway |
| Dead peers | Application pings; kernel keepalive with `TCP_USER_TIMEOUT` | The kernel. An idle node never wakes, and a paused process keeps its idle connections |
| Refused connections | Remember the refusal for a while; do not | Do not. Concurrent calls share one attempt and fail together. A negative cache would delay recovery, and the read path has circuit breakers |

## Details that mattered

- **Leaving TLS on loopback.** In TLS 1.3 the client finishes first. If it sent plain frames at once, the server's TLS
  layer could read them together with the last handshake record. The server therefore sends one encrypted byte, and the
  client waits for it. That byte also turns a refused client certificate into "not sent" instead of "outcome unknown".
- **`sendfile` blocks on a cold page cache**, and it would block a node's only runtime thread. Two one-byte
  `preadv2(RWF_NOWAIT)` calls sample the range, and a miss moves the read to a blocking thread. They also catch a truncated
  file before its frame header is written, so one call fails and not the connection. A partly cached range can still block.
- **"Not sent" is exact.** The writer marks a call as sent under the lock that a timeout uses to withdraw it.

## Measurements

`cargo bench --profile dev -p clast-rpc`: 32 single-threaded servers and 16 readers in one process, 130 KiB records from
the page cache, CPU time of both ends per fragment.

The first runs were on an 8-core machine at a load average near 50, three of each variant, in µs:

| Variant | `sendfile` | `pread` and `write` | TLS |
|---|---|---|---|
| The machine's default congestion control (BBR) | 110-164 | 102-148 | 185-233 |
| Reno | 111-130 | 108-134 | 185-240 |
| Reno, socket buffers set to 1 MB | 109-138 | 104-155 | 236-281 |

The guess was that BBR's pacing and small initial buffers cost extra wake-ups on loopback. These runs were too noisy to
show that, or even a gain from `sendfile`.
