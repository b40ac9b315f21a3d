# Undecodable ranges were never released after a recovery

Five fault schedules ended with `NoRecovery`: slots lacked a marked range that no repair could restore, and `release-unreferenced` kept it. No key was affected.
In a volume from before a recovery, the command frees only what no file can decode, and it overestimated the files in three ways:

| Cause | Seeds |
|---|---|
| Any salvaged file protected every range of its volume, whatever its rank. The entries stay until every slot is intact, so the state was permanent | 100103, 100412, 100501, 200001 |
| The retained files of unknown holders counted, although they name no node | 100103 |
| `NotFound` from a wiped node counted as no answer | 100111 |

The command now audits the retained and the salvaged files, each with its own row, and computes the rank per range. `NotFound` counts only between two probes that show the same boot and all disks,
because a node that starts without a disk gives that answer too. It never counts for a slot, or while the metadata may be from a backup: a lost history may have moved the records to another file.

Test: `range_is_kept_only_for_superseded_files_that_may_exist`.

## The same seed in a finalized volume

100103 later failed once with `InvalidSlotFile`: most slots had zeroed a marked range of a finalized volume, and the checker demanded its release. The checker was wrong.
[A finalized volume frees nothing](../finalization-destroys-nothing.md), because its absent holders may have missed the release and can then decode the range, and the harness's check of the slots already allowed for that.

The check of the files now accepts such a hole only if the volume is finalized, the range is marked, and the latest manifest of no visible key has a chunk there. The last condition is new, and does not rely on the gateways' search.
