# A timeout was reported as released space

An independent tester (a model) uploaded a key again while a holder was down, which replaces its chunks and releases the old ones. During a later election of its shard, a gateway with the old manifest
answered 503 "its space was released". Both the reload of the manifest and the lookup of replacement chunks gave up after 2 s, and the second timeout counted as "no replacement".

The short timeout now applies only while the original address may still work. For a released chunk the lookup waits as long as any metadata request, and an error names the failed lookup or the failed replacement.
`stat`, fragment exports and the list of copies after a withdrawal also used the old manifest after a timeout, and now fail instead. `clast get` uses the cached manifest, as before.

"Its time index was rebuilt" had another cause: a revision was published between a query's search and its read of the index. The query now searches again, up to five times.

`tests/test_revised_keys.py` tests both.
