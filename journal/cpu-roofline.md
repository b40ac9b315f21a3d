# CPU time against its limit

Commit 3f7d973d on 10 Zen 4 cores of a busy machine, with 60 nodes, TLS on every link, tmpfs and no cache. Ratios are more reliable than absolute values.
A limit is the cost of a minimal pipeline that moves, encrypts and hashes 128 KiB at a time over loopback TCP: 4.25 ms for an internal transfer of 4 MiB, and 1.55 ms to send it to the client.

| Server CPU ms per 4 MiB | Today | Limit | Largest parts |
|---|---|---|---|
| Read | 14.2 | 6.6 | 16 passes over each byte: user copies 2.6, page faults and zeroing 2.6, kernel copies 1.9, AES 1.6, TCP 1.5, BLAKE3 1.0 |
| Read of 64 KiB, per read | 0.94 | 0.23 | Work per request |
| Read with a fifth of a site down; with a site down | 22.6; 35.9 | 10; 17 | Nodes send 1.8 and 3.3 bytes per byte |
| PutObject | 35 | 9.4 | tmpfs 4.3, faults 4.1, MD5 3.9, work per request on the nodes 6 |
| Upload in 8 MiB parts; in 32 MiB parts | 79; 51 | 21 with staging | Every byte is stored twice; work per request on the nodes 17 |
| Repair | 113 to 232 | 33 | First touches of pages, probably an effect of the VM |

Throwaway prototypes, each alone. The first six are medians of 9 to 11 interleaved rounds of 1 s, in which a control gave -2 to -5%. The last two are three alternating runs.

| Change | 4 MiB read | Site down | Drawback |
|---|---|---|---|
| The TLS record layer of commit 40a70833, without copies | -11% | -20% | 700 lines of our own cryptographic code |
| `file-ranges`: read and encrypt 130 KiB at a time | -8% | None seen | Reads on the network thread |
| `inline-read`: no hand-off to the disk's thread | -7% | -16% | A hung disk blocks the node |
| `no-send-copy` | -4%, unproven | | Stalled downloads keep whole runs |
| The record layer, `file-ranges` and `no-send-copy` | -21% | -19% | |
| No internal TLS; with `sendfile` too | -22%; -36% | -27%; -46% | The network can read fragments, so it is no option |
| `direct-reads`: O_DIRECT for uncached reads, on ext4 without TLS | -20% | | Nodes stop caching popular data |
| `vector-md5`, for uploads | **No gain** | | Four bodies per gateway leave most lanes empty |

Nodes make no CRC pass on a healthy read, so removing it was a wrong guess. This kernel has no kTLS.
