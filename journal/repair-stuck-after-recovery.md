# Repair never finished after a recovery

Found by the simulation, in 5 of 9,175 schedules with `LostGroups`.

- **Staging volume.** The recovery extended the entry over an undecodable tail, which made the slots of all absent holders lost. No gateway reconciles a staging volume, so
  they stayed lost. Such an entry now ends at the last decodable record. Test: `undecodable_tail_of_a_staging_volume_loses_no_absent_slot`, seen to fail without the fix.
- **Archive volume.** A copied part of an open upload shared a chunk that its key had replaced and released. The recovery lost the release, and the part then cleared the
  mark of the hole. Shared chunks no longer count as references of the part, as in the release itself. Only the simulation tests this.

A staging volume that exceeded the site limit, which an earlier build showed once, did not occur in these runs.
