# One failed link stopped a gateway's metadata requests

An independent tester (a model) dropped the packets between two sites. A gateway in one of them refused every upload for as long as the other had a Raft
leader. A leader that no gateway reached kept its group in the same way. Clients called only the leader, which had its quorum and so no reason to resign.

Moving the leadership cannot help if every site has some gateway that misses it. So a process that gets no answer from a leader now sends its requests
through one of the followers. The search confirms that route as it confirms a leader: another trusted node must follow the same leader and list the relay
as a voter, and the relay must fetch the leader's report. The leader believes the relay about the caller only if the relay is a member of the group, which
could corrupt the group anyway. Every later search tries the direct link first. Status asks the leader through the relay too; it used to report a lost quorum.

The first requests after the failure wait about 4 s, and later ones take one more hop. The three new methods log nothing new. A follower of the previous
release rejects the first of them and is not chosen. A leader of that release rejects relayed requests, which then fail as before.

`a_gateway_that_cannot_reach_the_leaders_uses_their_followers` shows it, and the test of non-members covers the new method. I saw the first time out without the fix.
