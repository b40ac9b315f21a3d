# A completion deadlocked its gateway

An independent tester (a model) found that completing a miniSEED upload of 16 parts on 4 cores never ended, and that the gateway then
accepted no write while `/health` was 200.

`assemble_index` loads 16 part indices at once, and awaits a job of its own between two of them. Meanwhile nothing polls the loads. The
semaphore of `run_job` grants permits in order, polled or not, so the loads held every permit and the consumer's job waited behind them.

A job that has to wait now waits in a task of its own, so a permit always goes to something that runs. The certifier had a copy of the same
code, and now shares it. The cost is one task for each job that finds all cores busy.

The memory budgets also grant to waiters that are not polled, but a granted reservation is held by its future in any case, so they need their
callers to keep polling. I read the consumers of the buffered streams that can wait for a budget or a semaphore in the objects, stripes and
waveform crates. No other one awaits anything between two items. `run_with_keep_alive` did stop polling its operation, which holds the
permits of rewrites, whenever the client's socket was full. That operation is now a task too.

The tests are `queued_job_that_is_not_polled_blocks_no_later_job` and `operation_finishes_although_the_body_is_not_polled`. I saw both fail without the fix.
