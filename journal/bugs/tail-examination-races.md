# Two races in the new examination of tails

The simulation found both before the change was released.

- **A healthy cluster stopped with `lost_history`.** A gateway listed a tail and took a view. The volume was then reopened, and a new manifest copy was written at the same
  offset. Its chunks were committed after the view, which counted as a proof. A proof now needs a view that is later than the read of the copy.
- **A writer deallocated a tail that a recovery had just committed** for its manifest copy, which gave a false report, or a key without a copy until the next scrub. A writer now
  keeps a tail that has a manifest copy, until the volume is reopened. The first fix, a check of the writer's session before the request, failed in one of 1,000 schedules,
  where the writer was paused between the two.

Only the simulation tests these.

`test_changes_without_a_manifest_copy_are_not_seen` had relied on that deallocation: its first failed write could reach eight holders, and a recovery may now restore such a
write. The test first waits until no volume is open, so that its changes really have no copy. Its assertions are unchanged.
