# A poisoned store with intact files

## Problem

A fault schedule zeroed a table between fjall's write and its read-back. The flush failed, and fjall refused every later write
with `Poisoned`. No version file listed that table, so the scrub found no damage, and the node exited as it does on a full disk.
Any transient failure of a write had the same effect.

## Options

| Option | Assessment |
|---|---|
| Spare unfinished tables in the harness | Tried first. It changes the test and leaves the exit |
| Rebuild the replica | fjall does not report the cause. A disk that is briefly full on a majority would make all of them discard intact logs |
| Reopen the replica if its files verify and a synced write succeeds | Chosen. It is the code path of a restart, so I7 applies unchanged, and fjall deletes the unlisted table |

The test fails one flush on all nine voters of a group. The group keeps every replica and every value.
The first version reacted only to the failure of a Raft instance, and that test timed out: a cold start had stopped some
instances first. The supervisor therefore also checks the store of a stopped replica.

## Writes outside fjall

Seeds 285, 298 and 308 filled every voter's disk between the sync of the journal and the write of the `watermark` file. fjall was
not poisoned, so those voters stopped until a restart. Any failure of the log writer, and a lack of space while a state is
written, now leads to the same reopening. Ignoring the failure was rejected, because the watermark must cover every acknowledgement.

## The page cache

After a failed `fdatasync`, Linux marks the unwritten pages clean. A reopened store replayed them, synced successfully, and
appended after a hole that showed only after a reboot. The journals are now evicted before fjall opens them. The scrub uses direct
I/O instead, since an eviction in each pass would cost a running store its cached tables. The tests change the image of a loop
device underneath a mounted ext4, which gives the same state as a failed write.
