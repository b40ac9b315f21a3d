# A volume stayed unreconciled after its holders had returned

Found by the fault harness (seed 0, once, on an 8-core machine, at 7ce31d7). `LostRaftDirectories` followed an earlier recovery, and ran without six holders. After they returned, the reconciler
repeated "a decodable range could not be read" for one volume until the schedule timed out. All nine slots were active, and each lacked exactly the five ranges that were marked as unreferenced. Nine retained
files, from three recovery epochs, were listed for those ranges, and six slots had just been moved.

The cause is unknown. One guess: holders that missed a release still have its records, so the evidence counts the range as decodable, but the scan cannot read it through the slots and retained files.

The bug is open, and has no test of its own.
