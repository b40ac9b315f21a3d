# False reports after a disaster recovery

Two of 200 schedules failed on `6635764` (`FAULT_SEED=100 FAULT_SCHEDULES=200 FAULT_JOBS=30`).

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

## Decisions

- While `cluster` is closed, the restart check skips missing files, and checks them once the group opens. No test covers this yet.
- A range counts as undecodable once its holders' repair delay has passed. Releasing some such ranges in an outage does not let the repair
  continue, so they are now released only all together.
- A copy that is stored again has the same chunk hash. A recovery that finds a disputed, unreadable copy audits the volumes again for a
  readable record with that hash. Remembering every hash in the first scan would take memory per file. The first version could match a copy
  with itself and release it, which a model review found. An outdated copy has no duplicate, and is still reported.
- Keeping the holders absent is stricter about keys, but cannot notice a false report. The harness draws one of the two checks at random.

The 200 schedules have not been repeated since.
