# A volume stayed unreconciled after its holders had returned

Found by the fault harness (seed 0, once, at 7ce31d7). After a recovery without six holders and their return, the reconciler repeated "a decodable range could not be read"
for one volume until the schedule timed out. Every slot was active, and lacked the ranges that the lost history had released. `volume finalize` has the same check.

The holders had been killed during an append, so their files were shorter than the replacements and did not become slots again. They had missed the releases, so they made those
ranges decodable, as retained files. But the reconciler commits an entry only if its slots, matrix or length have changed, and ignored its retained files. The scan therefore read
an entry that did not lead to them. If damage and not a release has made the hole, the keys in it never return.

The entry is now also committed if it gains a retained file or a range of one. A file that it would only lose causes no commit, because each commit interrupts the volume's repair.
The cause was derived from the logs and the volume table of that run; its slot files were not kept.

Test: `returning_files_fill_a_hole_although_they_are_shorter_than_their_replacements`. Without the fix it timed out, and the gateway logged the same reason.
