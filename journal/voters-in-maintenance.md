# Voters in a maintenance window

A window postponed the repair of slots, but a voter was still replaced after 60 s. A site's reboot therefore copied all its replicas to other nodes, and the returning nodes deleted theirs.

| Option | Verdict |
|---|---|
| Raise `voter_replacement_delay` | It also delays the replacement of dead voters |
| Await voters in maintenance without a condition | Further failures could take the quorum while spare nodes exist |
| Await them while the group could lose two more | Chosen. `ok-to-stop` demands the same margin |

That alone copies as much. The leader drops the log of an unreachable member after 10,000 entries, and the returning voter then needs a snapshot. So the leader keeps up to 2,000,000 entries for it, as it does
for a learner. The test that a voter catches up without a new keyspace fails without that.

Followers still compact their logs, because they would each have to poll the node table. So a change of leader late in a window still causes a snapshot.
