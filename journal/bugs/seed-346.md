# Seeds 346, 378 and 395: kept tails

The final check reported that slot 0 of volume 32 had no record at offset 70144. The first guess was a repetition of seed 382, but
slot 0 was on node-4, which had no unmounted disk.

## What the logs and the code show

A write to the volume timed out during a partition, and ten seconds later every machine lost power. The committed length was still
70144 almost a minute later. After the last round, a gateway kept the tail 70144..71680 as an unreferenced range.

`Tail::keep_records` required that the files were long enough, but took the records from the first file whose audit found any. Repairs
then listed the range as damaged in seven of nine slots, which left too few to decode it. I2 exempts listed damage, but six slots were
listed only 0.2 to 1.5 s after the commit, and only because a repair read them. No key was reported as unreadable.

The harness releases unreferenced ranges in each health check, but this range was marked too late to be released.

## Why the files lacked the records

A gateway that gives up a write deallocates its uncommitted records, which leaves the files' lengths unchanged. Holders that it cannot
reach keep theirs. That fits seed 346: one of the two files without damage was on a node that the log names as unreachable.

Seed 378 also failed at a kept tail, but reached it differently. Five slots had been repaired or moved since the write, and a
transfer ends at the committed length. The four other files were as many as a chunk has symbols, but three of them formed one group, so
their rank was 3 of 4. Listing the damage would not have helped either seed, because no repair can restore such a range.

## Options

| Option | Assessment |
|---|---|
| Keep a tail only if every file passes an audit | One damaged file would cause the truncation of data that a lost history acknowledged |
| Audit every file, and commit its damage with the tail | Maintains I2, but an undecodable tail leaves the volume damaged until an operator releases it |
| **The same, and end the tail at its last decodable record** | Chosen. A tail in too few files was truncated already; the rank is the exact form of that rule |
| Mark the damage with further commands, which needs no new format | Another gateway can reopen the volume in between, and a crash loses the marks |
| Count a failed audit call as damage | Breaks I11, and a few timeouts could make a tail seem undecodable. The holder counts as missing instead |
| Skip unreferenced ranges in the checker, or check health again after the clients stop | Would hide the gap from the harness without closing it |

## Seed 395

Only the opening of a new write epoch logs "has 69632 of 70656 committed bytes". That the length is a multiple of 4096 suggested hole punching or
direct I/O, but one in eight record boundaries is such a multiple. The logs were not kept, so the cause is inferred from the code, which had
two paths from a kept tail and a shorter, later file to that message:

- Another gateway reopened the volume between the command that kept the tail and the one that marked the file as damaged.
- `volume release-unreferenced`, which the harness runs in each health check, released the tail before its repair. A release removes the
  damage, so the short file counted as intact. Only the restart check extended such a file. Reopening now does so too.

Two schedules of `LostAllGroups` on the unfixed program later logged the same message, each for a file that lacked exactly the bytes that had been
released a few seconds earlier (seeds 1029 and 1067). The second came during a recovery, which fences holders with the same request as a reopening.
That request now tolerates a missing end that is released or listed as damage in both cases.

With the audit and the change to reopening, seeds 346, 378 and 395 passed ten runs each. The failures depend on timing, and their rate before the fix was not measured.
