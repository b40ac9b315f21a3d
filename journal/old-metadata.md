# Metadata that is older than the slot files

## Problem

Raft cannot notice that every voter was restored from a backup. A gateway then truncated acknowledged records as an uncommitted tail,
and issued the generations of existing files again. An upload that was open in the backup would also expire, and release the chunks of
the file that it had become.

Two recoveries drew similar conclusions from an absence. One took the short files of four unfinished repairs as proof that a volume
ended early. The other lost the list of volumes that awaited a scan, together with the `cluster` group.

## Decisions

The rejected options were reasoned about, and not built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| Proof of a lost history | Unissued numbers on more nodes than the tolerance, or an authentic manifest copy of an unknown key in a tail | A tail alone is also what a crash leaves. One node's header would let a single liar stop all writes |
| Reaction | Gateways stop changing slot files, which preserves the proof without any logged state | Only keeping tails leaves the reuse of generations, the expiry of uploads and the overwriting of keys. Adopting the keys automatically erases the proof while their uploads are still open, and restores revoked access unnoticed |
| Sign of a cold start | More holders than the tolerance have restarted since they opened the file | Keeping every tail marks a range after each gateway crash. The state machine does not learn of a cold start, and a command that told it could follow the first reopen |
| Restoring groups that have a quorum | Fence all at once, then recover as usual, at the cost of a second epoch | Restoring one group first erases a proof, so an interrupted run would skip the others |
| A gateway that outlives the rollback | It restarts when a linearizable read has a lower log index | The revision of its view does not fall, because an empty page repeats the requested one |
| Unfinished repairs | The header has write epoch 0 until the file is filled, at one more sync per transfer. For older files, a tail that absent holders could complete is a loss unless a current or original file lacks it | Distrusting every repaired file reports each real uncommitted tail of an old volume as a loss, even with all holders up |
| The lost list of unscanned volumes | A recovery of `cluster` scans for every shard that was ever restored | Marking all volumes as unreconciled lets the command succeed while keys are missing |
| Cost of the check | A node lists all its files once per gateway and return. Other requests name the volumes in question and the first unissued generation | The first version listed every file of 60 holders before each volume was opened, behind the appends on the bulk lane, and every file of every node whenever one returned |
| A holder that stays absent until its slot is repaired | A file with a later generation than all that have the tail does not refute it, and gets it as damage | The first version required the tail in every file, so the next reopen truncated it. Keeping every decodable tail would rewrite up to 20 slots of each open volume after a power loss |
