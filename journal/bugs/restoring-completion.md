# A completion that restored its key failed and leaked

An independent tester (a model) uploaded a damaged key again in 8 MiB parts. The completion got 503, and the stripes that it had rewritten were never
released.

The revision of the key took some of those stripes out of the request's own chunks. The command that closes the upload still had them in its manifest,
so the catalog rejected it, after the gateway had given up its right to release the others. That manifest is never stored, because the key is taken, so
it now lists no stripes. No logged command changes.

`test_completion_in_short_parts_restores_a_degraded_key` shows it. I saw it fail with that rejection without the fix.

Under heavy load, the tester's script also showed [another leak](missed-deallocations.md).
