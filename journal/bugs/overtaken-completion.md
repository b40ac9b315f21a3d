# A completion failed when its retry overtook it

Found by two independent testers (models). With one holder down, a completion that overlapped its own retry got 503 "its space was released", although the object
existed. The same error followed the retry of a part.

The other request had closed the upload or replaced the part, which releases chunks that the completion was about to read. It looked for a closed upload only after errors
in joining the parts, and for a replaced part only after the catalog's rejection.

Now every attempt that ends in such an error lists the parts again. If the upload is closed, the request gets the answer of a repeated completion. If equal parts have replaced
its own, it starts over with those. A completion without a quorum can take 10 s longer to fail.

`test_completion_that_its_retry_overtakes_succeeds` in `tests/test_write_races.py` shows it for a retry of the completion and of a part. The first was an expected failure before the fix.
