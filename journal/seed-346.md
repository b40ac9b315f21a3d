# Seed 346: a kept tail was damaged in most slots

The final check reported that slot 0 of volume 32 had no record at offset 70144. The first guess was a repetition of seed 382, but
slot 0 was on node-4, which had no unmounted disk. The seed was not run again.

## What the logs and the code show

A write to the volume timed out during a partition, and ten seconds later every machine lost power. The committed length was still
70144 almost a minute later. After the last round, a gateway kept the tail 70144..71680 as an unreferenced range.

`Tail::keep_records` requires that the files are long enough, but takes the records from the first file whose audit finds any. Repairs
then listed the range as damaged in seven of nine slots, which left too few to decode it. I2 exempts listed damage, but six slots were
listed only 0.2 to 1.5 s after the commit, and only because a repair read them. No key was reported as unreadable.

The harness releases unreferenced ranges in each health check, but this range was marked too late to be released.

## What is inferred

The tail probably belongs to the write that timed out, and was kept when a client's write reopened the volume. Why six files of
sufficient length had no valid record is not established.

| Option | Assessment |
|---|---|
| Keep a tail only if every file passes an audit | One damaged file would cause the truncation of data that a lost history acknowledged |
| Audit every file, and commit its damage with the tail | Would maintain I2. Not implemented |
| Skip unreferenced ranges in the checker | Would not show that every key is readable after their release |
| Check health again after the clients stop | Not used: it would hide the gap from the harness without closing it |
