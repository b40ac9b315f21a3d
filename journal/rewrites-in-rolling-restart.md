# A large upload failed during a rolling restart of the nodes

An independent tester (a model) uploaded 300 MB while the nodes restarted one at a time. The gateway wrote the file six times and answered 503. Each
rewrite took longer than a restart, so it ended with another node down, which most volumes have. The earlier copies were complete again by
then, but the commit had forgotten them.

The commit of a new key and the restoration of an existing one now share one loop. It keeps every copy of a stripe as a candidate, checks the copies again
every 250 to 500 ms during a rewrite, and cancels the rewrite once each stripe has a complete copy. Only a rewrite that leaves no fewer
degraded chunks than an earlier one counts against the five attempts. A key whose holders return in time gets no revision.

A chunk that no holder had verified becomes a candidate only after such a verification, so bit rot is not mistaken for a restart. The cost is those
repeated checks while a rewrite runs, and one round of probes after each rewrite, which a rewrite of under a second used to skip.

`test_return_of_a_holder_ends_the_rewrite_of_its_stripes` shows it for both kinds of key.

At a load average of about 300 on 32 cores, the tester's script still got one 503 after five rewrites. On the idle machine it passed. This is open, and has no test.
