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

On an overloaded machine the script still got a 503, and it follows the documented procedure. That lets 8 holders be down at once, so slow starts overlap. Of 60 nodes a volume has 48, so with three down,
under 1% of the volumes are complete. With each restart check delayed by 5 s, I saw a file written 11 times, and on an unoptimized build the 503.

So the restarts now wait for the write. A write that loses a holder after a rewrite, or after a check that found none missing, says so in its gateway's lease from format 18. `ok-to-stop --require-writes` then refuses to stop a node
until 10 s after that rewrite, which covers the publication. After its last attempt, a write also waits 30 s for its holders. A first version reported only a second rewrite within one check, and still failed, because each revision began a new one.

The cost is a slower rolling restart beside uploads. Restarts without that option do not wait, and can still fail a large upload.

The tests are in `tests/test_restart_backpressure.py`. I saw the second fail on that first version; the first needs a fault switch that earlier programs lack.
