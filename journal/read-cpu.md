# The CPU time of a read with stripes and disk queues

## Problem

The disk queues cost a third of the read rate on loopback. The targets were 3.5 times MinIO's rate for 4 MiB reads, 3 times with TLS, and 25 times for 64 KiB.
**All three are missed**; [figures-with-48-slots.md](figures-with-48-slots.md) has the figures. The guess was that stripes would restore the rate, since they
need 4 requests instead of 32. They gained 20%: 3,490 against 2,910 reads/s at depth 1.

## Counts

These come from reading the code.

| | Without TLS | TLS adds |
|---|---|---|
| Passes over each byte | 5 kernel copies (`pread`, two sends, two receives), 2 clearings of socket pages, BLAKE3, and the client's comparison | 4 passes of AES-GCM, 1 copy per send, and 2 or 3 per receive |
| Thread changes per request on a node | 2: to the disk thread and back | |
| System calls per request on a node | At least 8: `recv`, two `futex`, `pread`, an eventfd write, two `epoll_wait`, `sendmsg` | One per 144 KiB sent |
| Allocations of data buffers | None; they are pooled | One per 16 KiB record at each end |

## Profile and roofline

Commit `39f8113` on a quiet 32-core Zen 5 VM, with 128 readers, sampled by `perf record -a` for 1.5 s. Milliseconds per 4 MiB read, client and idle time included:

| | Without TLS | With TLS |
|---|---|---|
| Kernel copies | 3.1 | 1.6 |
| Copies in user space | 0.0 | 1.3 |
| Clearing socket pages | 0.6 | 0.4 |
| AES-GCM | | 1.5 |
| BLAKE3 | 0.8 | 0.8 |
| The client's comparison | 0.2 | 0.2 |
| **Work per byte** | **4.7** | **5.8** |
| All, from the rate | 9.2 | 11.6 |

The work per byte alone would allow 6,800 and 5,500 reads/s, twice the measured rates. The rest is TCP, socket page handling, wake-ups and user code, with no hot
function. A copy takes 0.1 ms if its source is in the CPU cache, as after encryption, and 0.5 to 0.7 ms otherwise. With 512 MiB in flight, nearly every
stage begins with cache misses. A 64 KiB read leaves 20 to 25% of the CPU time idle, and copies and hashing are under a fifth of the rest.

## Attempts

A 32-core EPYC VM without AVX-512, with TLS on every link. Each row adds to the one above it. The five variants ran in turn, three times, for 2.5 s on a new cluster.

| Change | 4 MiB reads/s | 64 KiB reads/s | Own gain | Kept |
|---|---|---|---|---|
| None (`bf56c57`) | 1,443, 1,442, 1,449 | 21,242, 22,252, 21,040 | | |
| A TLS 1.3 record layer for internal links, which encrypts from and decrypts into the caller's buffer (`40a70833`) | 1,469, 1,550, 1,528 | 21,987, 24,072, 23,880 | 6%; 12% | No |
| The disk thread encrypts and sends the response (`43db1500`) | 1,553, 1,499, 1,518 | 24,386, 24,002, 23,679 | Within the noise | No |
| HTTPS encrypts without a copy (`dec818f0`), and a healthy read assesses only the holders that it needs (`0caf6e7c`) | 1,614, 1,592, 1,572 | 24,870, 25,227, 25,043 | 5%; 4% | The second |
| The client reads 64 KiB per system call instead of 4 KiB (`5d6bd2bc`) | 1,589, 1,647, 1,597 | 24,096, 25,339, 24,546 | Within the noise; 6% less client CPU for 4 MiB | No |

- **The two TLS changes were removed** although they gain. About 11% does not justify 700 lines of cryptographic code that a library otherwise maintains. The record layer passed
  the RPC tests and the load runs, but its own unit tests were never run.
- The two changes of the fourth row were not timed separately. The first saves time per byte, so its 5% at 4 MiB explains about 1% at 64 KiB. The second saves the locks of 47 health records per
  request, which were 1.6% of the busy time in the profile.
- Without TLS, one pair of runs with all changes gave 1,831 against 1,961 reads/s, and 27,222 against 31,114. Sending from the disk thread may therefore gain there, but
  only loopback connections are unencrypted.

Not built:

| Option | Why not |
|---|---|
| `splice` from the file into a pipe on the disk thread, and from there to the socket | It would save two copies and one clearing, 17% of the profile, and is probably most of 0.2.0's lead at depth 1. It cannot work with TLS |
| `RWF_NOWAIT` on the network thread | A miss starts read-ahead outside the disk's queue, and an archive is not in the page cache |
| Kernel TLS | The test kernels lack it |
| Another AES-GCM implementation | aws-lc uses VAES only together with AVX-512, so this would help only processors that have the first without the second |
| Fetching part of a symbol with a BLAKE3 proof | An unaligned 64 KiB read fetches and hashes 192 KiB on average. This would save two thirds of its traffic, but needs a new request, and moves the hashing to the node. It is the next thing to try |

Another wrong guess was that a ratio to MinIO carries over between machines. MinIO served 1,100 to 1,200 reads/s on both processors, although the faster one had a busy host, while Clast
served about 2,000 on one and 2,900 on the other.
