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
