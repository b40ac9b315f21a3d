# A former voter blocked both the cold start and the recovery

An independent tester (a model) restored a backup from before the replacement of a voter. That node's tombstone showed a later membership, so the voters rightly refused a
cold start. `cluster recover` planned the same cold start without tombstones, took the group for one that was electing, and waited for a leader.

Nodes now report their tombstones to the survey, which uses those of the members of the best log, as the voters do. The group then counts as lost, and the preview names the
former voters. The fix has no cost. A node of the previous release reports no tombstones.

Test: `group_that_is_older_than_the_removal_of_a_voter_is_restored`.
It fails with the unfixed program.
