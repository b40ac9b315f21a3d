# Writes were refused after a recovery

Found by the simulation, in 3 of 3,524 schedules with `LostGroups` and `DrainNodes`: with three nodes down, only 7 or 8 qualified for a volume.

This is no bug of the system. A survivor that has a drain but not its cancellation cannot know of it, and step 7 of docs/recovery.md tells the operator to repeat
such changes. The simulation omitted that step, and now cancels the drains that a recovery of `cluster` has restored. Its checks are unchanged.

Seed 841 of 56459e4 failed in the same way, because the survivor had two quarantines but not their end. The simulation now lifts those too, and still fails if such a node never lied.
