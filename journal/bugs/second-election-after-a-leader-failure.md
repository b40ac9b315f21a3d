# A second election made a read fail during churn

**Found by** the test suite. In `systematic_mode_outlives_every_original_node`, three of a shard's nine voters were destroyed, its leader among them. A voter became the leader about 4 s later
but served nothing, and another became the leader 3.9 s after that. A read had then waited for its 8 s, and got 503. A handover on SIGTERM failed once with the same pattern.

**Cause.** Two voters can pass the pre-vote at once, and openraft orders the votes of one term by replica ID. If the lower one wins, the other answers its first append with a higher vote, and the leader steps down.
The followers that accepted that append hold its lease for 3 s, and refuse every pre-vote. So the group waited for a second lease and a second campaign delay. A transfer can meet the same race, because it ends the
followers' leases while their election timeouts run.

The failed runs had no openraft logs. We reproduced the pattern with them, on nine nodes: kill three, the leaders among them, and pause the others from 2.5 to 3.9 s after that, so that their timers fire together.
In one of about 30 failovers, the new leader logged `HigherVote` with an uncommitted vote of its own term 1 ms after its election, and the next leader followed 3.4 s later.

**Fix.** openraft lets followers vote for the leader whose lease they hold, though not in a pre-vote. A leader whose append is refused for an uncommitted vote now waits 0.5 s, in which the other candidate may win,
and otherwise campaigns without a pre-vote. It does so at most once in 9 s, and never after it has transferred the group. No message or format changes.

On real processes, the same procedure with 12 shards led to three such campaigns, each of which won within 0.8 s.

**Cost.** If the other candidate wins but needs more than 0.5 s, the campaign deposes it, which costs a further election.

**Test.** `leader_that_a_candidate_deposes_is_elected_again` deposes the leader of three voters that have no election timeouts. We saw it fail without the fix.
`leader_does_not_campaign_against_its_successor` covers transfers. The churn test is unchanged.
