# A finalization destroys nothing

## Problem

`volume finalize` made an unreconciled volume an ordinary one. It truncated the tail, let the collector delete returning files, and let `release-unreferenced` free the undecodable ranges. Its safety rested on
finding every running holder first, which took three special cases ([one](bugs/finalization-discarded-decodable-tail.md), [two more](bugs/finalization-ignored-running-nodes.md)). It still lost the keys of a holder that had not
registered, because no table names such a node.

## Options

| Option | Result |
|---|---|
| Another check before the commit | Rejected. No check can find a node that has not started |
| An ordinary volume that becomes unreconciled again when a file returns | Rejected on paper. The collector and the reconciler race for that file, and a reopened volume reuses the offsets of the tail |
| The volume stays unreconciled, and a field ends only the waiting | Chosen. Returning files take the path that the harness and the simulation already test |
| Treat a suspected tail as unreconciled too | Rejected on paper. Its keys would enter a shard from a backup, whose open uploads still own their chunks and free them when they expire. Such a volume only stays sealed, and its returning holders give the proof |

The command is now one logged change. Its probes, listings and audits are deleted, with three of its errors. The field needs format 19.

A returning key can refer to other volumes, so the field records the next volume ID, and nothing is released below it on the evidence of a search. The documented procedure needs
`release-unreferenced` before `cluster remove`, so for a kept undecodable range that command acknowledges the loss instead.

## Cost

The space of a finalized volume is never freed, nor are the marked ranges and replaced chunks of the volumes before it, including those written after a reopening. An exact bound would need a write epoch for each volume.

A recovery from a survivor that lacks the field makes the volume wait again. The harness and the simulation therefore repeat the finalizations of earlier rounds, as an operator would.

## Volumes without a trace

A recovery of `cluster` cannot see a volume whose holders are all absent and in no table. No volume is then unreconciled, so `release-unreferenced` and revisions freed chunks to which its keys refer.
No check can find such nodes either, so every recovery of `cluster` now has the effect of a finalization: nothing decodable is freed for lack of a reference below the first volume ID of its epoch.
That needs no stored field. `--ignore-absent-nodes` was the operator's word against the same risk, and now frees only what no file can decode.

The cost is the orphans and replaced chunks of the earlier volumes. The first version decided "decodable" from the entry, and so kept a range that the lost history had released, with its sealed
volume and six retained files: the entry listed the files of absent holders for it. The release now audits the slots and the retained files there.

A backup that includes the data directories of all running nodes is byte for byte an earlier state of the cluster. No rule can tell it from one.

The tests are in `range_is_kept_for_a_key_in_a_volume_of_which_the_recovery_found_no_trace`, `crates/clast/tests/cluster/recovery/finalization.rs`, and `test_finalization_keeps_a_tail_whose_holders_return`.
