# Repair around an undecodable range

## The problem

In 0.2.0 a slot was repaired as a whole or not at all. With the small profile, one inverted byte in two slots and three
destroyed holders left one record at rank 3 of 4. No slot that needed the other groups could be repaired after that, and two
later single failures lost an intact file of the same volume. A recovery that missed the release of a 270 MiB part had the
same effect with no damage at all, because every slot had a hole that the volume table took for data.

## Options

| Option | Verdict |
|---|---|
| Release the range at once | Rejected. It destroys fragments that a returning holder would complete |
| Copy the intact files to another volume | Rejected. A gateway would decode them (I4), and 32 TiB would move for one record |
| Fill the range into the committed file later | Rejected. A helper could then write to an audited file (I5) |
| Commit slots that omit the range, and keep their old files | Chosen. Reads, status and recovery already understand damaged ranges |

## Rows

An old file is useful only with its row. The first design stored that row with each retained file and used the file as a
general helper. Reads would then have needed a matrix per range, all former holders would have had to be up together, and a
returned node that had since received another slot could appear twice in one chain, which tickets do not allow.

Instead a slot that omits a range keeps its row, which the commit enforces. A retained file is then a copy source for its
own slot, so each holder's fragments are saved as soon as it returns, and a read only changes the file that it asks for. Rows
are frozen in the whole volume while any range lacks more than `tolerance` slots: I1 says nothing there, and a fresh row
could lower the rank. Damage is often found during the transfer, as in the first reproduction. That transfer is then repeated
once with the old rows.

That left one case, found by asking which fragments the collector could still delete: a holder that was replaced while the
range was decodable, with a fresh row, and returns after the damage. The table has forgotten both its file and its row. Records
carry their row, so the collector asks the node for it, audits the ranges in which the slots do not span it, and lists the file
as *salvaged*. Repair uses it as a helper in place of a slot of its group that lacks the range. This also covers the retained
files that a recovery forgets. Reads do not use such files, and all that are needed must be up together. In the first
test the file then stayed on disk: it was listed and used between two views of the collector, which now remembers what it kept.

Only the last file to which a range was written is retained, so repeated moves of a slot with a hole retain nothing more.
Retained files are not trimmed to their ranges. A recovery from slot files prefers the file whose records end last, and
would choose a trimmed file over a current one that omits the tail.

A transfer omits a range only if its helpers would suffice without damage. Otherwise a network outage of a minute would
commit a slot without its second half. That loses nothing, but it repeats the transfer instead of resuming it.

## Other ways in which repair gave up

These were found by reading the code.

| Cause | Change |
|---|---|
| After 256 MiB without a valid record, a node reported the whole rest of the range as damaged, unread. Behind a long missed release, that marked every later record in every slot | Holes are skipped with `SEEK_DATA`, and other damage is reported in pieces |
| The second audit of marked ranges stopped at the first invalid proof | It bisects, as the scrub does |
| That audit ran only when the table showed too little rank, although one stalling helper had the same effect | It runs wherever more than `tolerance` slots lack a range, and only there |
| A helper that is up but fails, and is needed for one range, blocked all transfers of the volume | That range is omitted too |
| Moves and drains needed a volume without damage | They need only all slots to be available |
| The backoff of a volume also delayed its next loss | It ends at new damage, and when another slot becomes due |

## Ranges to which nothing refers

This decision lost data, and [unreferenced-marks.md](unreferenced-marks.md) reverses it.

A mark that hides such a range would destroy nothing, but the volume would stay sealed, its retained files would stay on disk,
and every reader of damaged ranges would need the exception. The range is released instead, and only as a whole: while any file
refers to a part of it, the cluster has unreadable data anyway. References move from parts to pending keys to manifests, so
they are searched in that order. Manifest copies are not referenced by any manifest, so the catalog indexes them by volume, and
they are stored again first. A volume that a recovery could not read in full is never released, because its keys may be missing
from the catalog.

## Late requests

A review found these by reading. None was seen in a running cluster.

| Interleaving | Change |
|---|---|
| A paused coordinator deallocates a range that it omitted, after another has resumed the same generation, filled the range and committed it | Only ranges that the volume table lists as omitted are deallocated |
| The search finds no reference, the holders return, a write that was in progress is acknowledged, and then the release arrives | The release compares the volume's epoch and the revisions of its unreadable holders. Testing the rank again would miss a second outage |
| A key is missing because its manifest copy is in an unreconciled volume, and its chunks are in an undecodable range of another | Nothing is released while an unreconciled volume has an undecodable range. Waiting for every mark would cover the scan of a returned volume too, but some marks are never lifted |
