# One audit delayed every retirement

An independent tester (a model) found it by reading. The removal of a node audits its files, which can take hours, and that ran inside the loop over all nodes. An audit that blocked the removal was repeated after 2 s.

Each due node now has its own task, and an audit that blocks a removal is followed by a pause of its own duration, up to 10 minutes. The existing tests of removals cover the new loop. None makes an audit slow.
