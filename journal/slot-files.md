# Slot files: ordered appends and recovery without a scan

## Problem

RPC handlers run concurrently, so a gateway's pipelined appends reach a slot file in any order. A
restarted node must also decide quickly whether each of about 11,000 files (140,000 volumes x 48
slots / 600 nodes) is current, and it cannot tell an old disk from its own.

## Appends

| Option | Outcome |
|---|---|
| Write each append at its offset as it arrives | Rejected on paper. A disk image taken while append 2 is written and append 1 is not has the committed length and a hole, so the restart check would have to read every record. |
| Queue appends and write them in offset order | Chosen. Files have no holes, and the check needs one header sector and one length per file. |

The queue also gives group fsync with no timer: one blocking task writes what is contiguous and
syncs, and what arrives meanwhile is the next group.

Measured with 512 records of 66,048 bytes into one slot over loopback RPC, dev profile, ext4, on an
8-core machine that was also compiling; three runs:

| Appends in flight | Appends/s |
|---|---|
| 1 (one sync each) | 464, 695, 579 |
| 4 | 1,789, 1,074, 1,876 |
| 16 | 5,729, 3,043, 2,665 |

## Torn tails

The usual recovery scans for the last valid record and truncates there. Nothing here needs that
point, because sealing never asks a holder how much it has. Truncating to the committed length
during the restart check was the second idea. It was dropped because a volume table rebuilt from a
lagging survivor would then destroy committed records. A restarted node instead refuses appends
until the volume is reopened, and reopening truncates anyway.

The check compares the header with the last write epoch *that has records*. The table's newest
epoch is committed before holders hear of it, so requiring that one would repair healthy slots.

An acknowledgement from the previous process could be committed after an old disk had passed the
check. Registration therefore seals the node's volumes and aborts transfers to it.

## Disk errors

A failed sync loses the slot: records are 512-byte aligned, so a dropped 4 KiB page can hold
committed bytes, and a second sync would succeed without writing it. A full disk does not lose the
slot, since turning readable data into repair traffic is the wrong answer to a lack of space.

## Known gaps

- After damage the scanner takes the next aligned offset at which a record verifies. A stored file
  that embeds a record with exactly that volume, offset, write epoch and row could be mistaken for
  one. Its tag would fail the audit.
- Batches of a repair are written out of order. A disk image taken within the last few batches can
  have a hole that passes the restart check, and only a read or an audit finds it.
- The transport reads file ranges, so an I/O error on a plain read fails that call without marking
  the slot.
