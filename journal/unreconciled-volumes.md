# Volumes that a recovery cannot read

## The problem

A recovery only sealed a volume whose reachable files lacked rank. Its entry kept the survivor's stale length, so when
the holders returned, a gateway reopened it and truncated acknowledged data. A script with 6 of 9 holders down showed that.
The same mistake, taking an absent file for an empty one, was in three more places: an undecodable range was released, an
undecodable tail was truncated, and a volume whose entry had length 0 was not even reported.

The options were compared by reasoning, not by measurement.

## The rule

A slot without a reachable file may hold any record. A range is given up only if it could not be decoded even then, and
no manifest refers to it. Until that is settled for every offset, including those beyond the longest file, the volume is
*unreconciled*. The price is that a volume which was open when some of its holders were destroyed may never be reopened.

## The mark

| Option | Verdict |
|---|---|
| A field of the entry | The clearest, but a cluster that loses its quorum before format 2 is active cannot activate it, and could not be recovered |
| Leave the volume out of the table | Nothing would touch its files, but status would call the data safe and its holders empty |
| Give every slot a placeholder | Repair would replace the placeholders, and the mark with them |
| A reserved write epoch, a multiple of 4,096 | Chosen. The existing `RestoreVolume` can issue one |

The write epoch has a second benefit. Repair goes on, and its new files lack whatever was undecodable. Their headers carry
the reserved epoch, so even a later recovery with no metadata knows that they are no evidence against a record.

The first version still collected files that a repair had superseded. In a test, repair replaced six returned files before
the gateway had audited them, too few witnesses were left, and the mark stayed forever. No file is collected now.

## The return

Asking the operator to run the recovery again would close the groups and suspend every key a second time, and nobody would
know when to do it. A gateway repeats the steps for one volume instead, with the same code, when a node's entry changes.

A returned volume may have a tag key that the recovery lost. Restoring that rotation would invalidate every volume created
since, so the gateway rotates forward instead, and a later recovery restores a key only if no later volume has an older one.

## Placeholders

An unknown holder is a removed node named after its site and slot. It was retired after the repair, and a second recovery
found its name and used its ID without its entry: one such slot made every repair of the volume fail, and two in a group
made the recovery fail. Format 2 brings the entry back, and tolerates entries that name a retired holder. Format 1 must
apply commands as before, so there the recovery names a spare registered node, on which the slot is simply lost.
