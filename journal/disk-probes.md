# Probing disks

## Problem

A slot counted as intact until something reported it bad. A node noticed a stalled disk but told no gateway, so six hung disks were never repaired
while status said "safe" and `ok-to-stop` agreed. A dead disk that nothing read was not noticed at all: the periodic `stat` and `statvfs` are
answered from memory.

## What to probe

The costs use the queue's model of a hard disk, at one probe in 4 s. They were not measured on a device.

| Option | Disk time | Weakness |
|---|---|---|
| Count any finished read as evidence | 0 | The page cache serves reads of a dead disk, and an idle disk has none |
| Direct read of a fixed block | Nearly 0 | The drive's own cache answers it without the heads |
| Synced write | 0.4% | It fails on a full disk, flushes the drive's cache, and can wait for a journal commit, so load would delay it |
| **Direct read of a random block of a slot file** | 0.2% | It can meet a hole or a bad sector |

`SEEK_DATA` avoids holes. A bad sector must not take a whole disk down, so a probe tries three different files. A disk that reads but cannot write
passes, which is right for the loss margin; its first append fails it.

## Decisions

- **A failed probe makes slots down, never lost.** Following it with the synced test write would have marked a dead disk `failed` sooner. But a
  controller reset fails many idle disks together for a few seconds, and all their slots would then be given up.
- **It reuses the state `stalled`, with a cause.** The states are in the Raft log, so a new one would need a format version, and would be treated alike.
- **A probe has a thread of its own beside the 16 operations.** As a control operation it would wait behind other control operations, such as
  thousands of deletions, and behind reads that each search for bad sectors.
- **A timer starts probes.** Starting them from the gateways' probes needs no timer, but the first answer after a partition would rest on old evidence.
- **Evidence expires 30 s after the first unanswered request**, not after the last success. Otherwise a process that resumes from a pause would report
  all its slots as down.
- **`ok-to-stop` accepts only a probe that started after its request**, and commits nothing. One timeout is thus a reason to refuse a stop, and not to repair.

## Unreadable records

The disk queues introduced `SlotError::Unreadable`, and reads took that unknown error for an unavailable slot. They report it as damage again. A hedged
read that ends before a slow sector fails still reports nothing. Letting nodes report such ranges was rejected: repair needs record boundaries,
and an untrusted node must not choose them.

Reports were committed one at a time. For three truncated slots of a 4 MiB file, on 8 cores at a load average near 150, marking their 42 records took
about 50 s, in which repair chose a damaged helper 11 times. Waiting reports are now joined and committed together.
In one run each at about that load, the whole repair took 16 s instead of 61 s, with 3 failed spans.
