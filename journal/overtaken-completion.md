# A completion fails when its retry overtakes it

Found by an independent tester (a model). With one holder down, a completion that overlapped its own retry got 503 "its space was released", although the object
existed. A further retry succeeds.

The cause, as read from the code: the winner writes the degraded chunks of long parts again, and `close_upload` releases the originals while the other request
is still in `relocate_chunks`. `commit_parts` passes only the errors of `join_parts` to `resolve_failed_completion`, not those of `commit_new_object`.

The bug is open. `test_completion_that_its_retry_overtakes_succeeds` in `tests/test_known_issues_faults.py` shows it, and is expected to fail.
