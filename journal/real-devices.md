# What a real device reads

## The problem

The testbed's disks have no page cache and no sectors, so they hid three costs. An independent tester (a model) found them.

- With `read_ahead_kb` at 8,192, a download made the device read 3.6 times what the nodes asked for. The records after a run belong to other files.
- Records are aligned to 512 bytes. With 4,096-byte sectors, direct I/O failed with `EINVAL`, and uploads, repair and the scrub silently used the page cache.
- `Range: bytes=N-`, closed after 4 KiB, read 49 MiB: the rest of one stripe, and the next one.

## The kernel's read-ahead

| Client reads | Device bytes per requested byte | |
|---|---|---|
| Before | 3.63 | |
| **`POSIX_FADV_RANDOM`** | 1.00 | One call when the file is opened |
| Direct I/O | Not built | An earlier prototype saved 20% of the CPU time, but nodes would no longer cache popular data |

Both figures are for three downloads of 128 MiB from 48 nodes on an ext4 loop device with 4,096-byte sectors.

## Sectors of 4,096 bytes

Aligning records to 4,096 bytes would change the format, and would not help stored data.

- **A direct read** now covers whole sectors on every device, at most 7 KiB more, into a buffer with room for them. Nothing is copied.
- **A direct write** is tried as it is. After `EINVAL`, the whole sectors are written from an aligned copy, and the two partial ones through the page cache.
  Padding the last sector instead would make the file longer than its records, and the restart check trusts that length. Splitting on every device would turn one request into three where one works.
- **The sample of the page cache is gone.** Before each direct read, a one-byte `RWF_NOWAIT` read tested whether the range was cached. A miss cost the disk a second request, a thread that was preempted could find
  its own page loaded and then cached the whole range, and a hit let an audit pass on a copy that the medium no longer had. The price is that repair reads the disk even for data that clients keep cached.

| Device bytes per requested byte, in requests of 1 MiB | 512-byte sectors | 4,096-byte sectors |
|---|---|---|
| Appends, with the journal of ext4 | 1.034 | 1.029 |
| Client reads | 1.001 | 1.001 |
| Audit | 1.006 | 1.006 |
| Repair: reads of the helpers; writes | 1.029; 1.009 | 1.029; 1.009 |

These are from `crates/clast-node/tests/node/devices.rs`, while the sample still existed. Short appends cost more: each sync writes a page and a journal commit. XFS, ZFS and physical disks were not measured.

## The gateway's read-ahead

A slow start for every download would add several round trips to each whole file, and would split stripes, which costs more runs while a holder is down. A client that names an end, or no range, nearly always reads
all of it. So only a range without an end starts small: a segment is half of what the client has taken and at least 512 KiB, rounded up to the end of a run, and the window is what it has taken.

| Testbed, 54 nodes, depth 8, files of 96 MiB, median of 10 | Before | After |
|---|---|---|
| `bytes=5000000-`, closed after 4 KiB: time; read; disk time | 93 ms; 60 MiB; 610 ms | 55 ms; 1.3 MiB; 50 ms |
| `bytes=0-`, read to the end | 202 ms; 97 MiB; 780 ms | **347 ms**; 97 MiB; 760 ms |
| No range | 180 ms; 97 MiB; 770 ms | 188 ms; 97 MiB; 830 ms |
| 4 MiB | 61 ms; 4.1 MiB; 80 ms | 59 ms; 4.1 MiB; 80 ms |

The first column is a release build and the second a development build, on a 32-core machine with a load average above 100. The code path of the last two rows did not change.
A client that reads an open range to its end pays about 0.15 s once. On loopback, where socket buffers take more, a seek reads 2.7, 2.6 and 4.6 MiB at depths 8, 16 and 32.

In the same runs, the emulated disks counted 729 MiB of writes for 730 MiB of slot files, and 729 MiB of reads for a scrub, both before and after.
