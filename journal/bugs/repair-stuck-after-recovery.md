# Repair never finished after a recovery

Found by the simulation, in 5 of 9,175 schedules with `LostGroups`.

- **Staging volume.** The recovery extended the entry over an undecodable tail, which made the slots of all absent holders lost. No gateway reconciles a staging volume, so
  they stayed lost. Such an entry now ends at the last decodable record. Test: `undecodable_tail_of_a_staging_volume_loses_no_absent_slot`, seen to fail without the fix.
- **Archive volume.** A copied part of an open upload shared a chunk that its key had replaced and released. The recovery lost the release, and the part then cleared the
  mark of the hole. Shared chunks no longer count as references of the part, as in the release itself. Only the simulation tests this.

An earlier build once showed a repair of a staging volume that was always rejected for the site limit. That schedule no longer exists, and code review found one way to that state: a transfer
that began while too few nodes had registered for a limit was resumed after the limit applied. Such transfers are now planned again. Test: `a_transfer_that_began_without_a_site_limit_is_not_resumed_beyond_it`, which failed without the fix.
