# `get --salvage` listed intact ranges as gaps

Found by an independent tester (a model), who cut the gateway off from the nodes during a salvage. Every 503 counted as a gap, so the file was saved with zeros
in intact ranges. A first fix required a successful listing, which still gave gaps if the gateway reached the quorums but too few holders.

A gap now needs evidence. After a failed read, the client asks the admin resource `loss` about the block. It is lost only if the slots that may still have it do not span its symbol.
A slot is ruled out if the volume table lists it as damaged, lost or down, or if its holder answers that it lacks the record. Silence and a refused connection rule out nothing.
Without that evidence, the file fails and is not saved. The first version of this check ignored the replacements of a chunk, so another tester (a model) got a false gap in the copy of a restored key.
Now every address must be lost, and only a 503 `ServiceUnavailable` leads to the question. `test_salvage_lists_no_gap_in_the_copy_of_a_restored_key` in `tests/test_salvage.py` failed without that change.

For a gap that the volume table does not show, each holder reads one record.

`test_salvage_lists_no_gap_for_holders_that_only_its_gateway_cannot_reach` in `tests/test_write_races.py` shows it. It was an expected failure before the fix.

The same tester showed that a salvage through a gateway of an earlier release saved nothing of a file with a gap, because that gateway lacks the resource. It gives the same 503 for a lost block and for holders
that it cannot reach. Through such a gateway only, two failed reads now make a gap, as in its own release, and the command warns that the gaps may be intact. It still exits with 1 and replaces no nonempty file.
`test_salvage_saves_the_rest_through_a_gateway_without_loss_reports` in `tests/test_salvage.py` failed without that fix.
