# Open failures of the long fault run

Two of 200 schedules failed on `6635764` (`FAULT_SEED=100 FAULT_SCHEDULES=200 FAULT_JOBS=30`). Neither is fixed, and the harness is
unchanged.

## Seed 257: `LostSlot` after `LostClusterGroup`

A move of two slots of volume 6 was committed, and 0.1 s later the collector deleted the old file on node-4. The disaster came 0.5 s
after that. node-4 registered while the restored group was still closed, and its restart check ran against a table that still named
the deleted file. It logged that file and one other as lost. The recovery completed, and the move was committed again.

`ListOwnSlots` is allowed in a closed group, so a restart check can use a table that is not reconciled yet. A likely fix is to let a
node answer the recovery's surveys and audits meanwhile, and to run the check once the group opens.

## Seed 268: `NoRecovery` after `LostRaftDirectories`

For 200 s, every `cluster recover --apply` reported seven `unreadable_ranges` of 512 bytes in volume 5, at offsets 10,752 to 32,768,
and no other loss. The harness had started the absent holders. The groups stayed closed, as they should after a reported loss.

The logs point to a false report. 27 s before the disaster, while only 4 slots of volume 5 were usable, a gateway logged "released
undecodable ranges to which no file refers" for 3,584 bytes of it, which is 7 x 512. Those were probably manifest copies, which are
stored again before such a release, and holders that were down still have their records. `releases.rs` assumes that copies are never
released, so the recovery takes them for a loss. The offsets were not compared, and the schedule's files were not checked afterwards.

Two questions remain. Why did those ranges count as undecodable for good while their holders were only down? And how can a recovery
tell a released copy from a lost one?

## A weak check

When a recovery reports only `unreadable_ranges`, the harness starts the absent holders, even if they are within the tolerance. A
stricter check would keep them absent, pass `--accept-data-loss`, and require every key.
