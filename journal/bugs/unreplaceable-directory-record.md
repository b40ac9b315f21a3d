# A removed leader could write a directory record that no later leader replaced

Found by code review. The group directory kept the record with the highest recovery epoch and membership index, both of which the sender chooses. A member, or a removed leader in the 30 s in
which it is still believed, could store the maximum. Processes then got outdated voters for that group for good.

From format 18, a leader whose voters differ from the record reads that record, confirms its leadership with a quorum, and names the version that it replaces. No honest record can be
later than its own at that point, and the comparison of versions keeps a delayed request from replacing a newer record. It costs two linearizable reads per change of voters.

Test: `a_leader_replaces_a_directory_record_with_a_higher_version`, which was seen to fail without the replacement.
