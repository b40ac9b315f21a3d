# A failed audit call counted as damage

Code review found this, and an independent tester (a model) reproduced it three ways. After one invalid proof or 256 MiB of damage, a reset or a timeout made
the collector delete a file with the last fragments of four keys, a repair deallocate valid staged records, and a scrub commit intact records as damaged.

`Inspection::apply_audit` had two results, valid and damaged, and gave the unread rest of the range the second. That was meant for a liar who stops answering,
and for a run of damage whose end no timeout reaches. Every user of an inspection inherited it. The limit of 64 invalid proofs had the same effect on a file
with about six invalid records.

An inspection now ends at a failure, and says so. The audit of a superseded or staged file passes that error on, so the file is kept and audited again, and it
continues past any number of invalid records. The audit of an active slot commits only damage whose end a valid record confirms. It marks the rest only if the
node denies having the file or has lied about it, which destroys nothing. An invalid proof is still a finding, even if the next call fails. The timeout restarts
after each 128 MiB of progress, so that long damage is searched to its end.

The cost: a node that reports damage slowly can hold one inspection for 60 s per 128 MiB, instead of 60 s in all.

## Findings against honest nodes

The same tester saw `missing_proof` across a failed link, and `damage` for a deleted staging volume. The scrub took any failed call to a node that is listed as up
for withholding. It now needs a second failed audit between two probes that the same process answers. `commit_inspection` took a volume that had left the table
for an unchanged one, and now records no damage for it. That branch has no test. A link that passes probes but no proofs still gives `missing_proof`, because
the gateway cannot tell it from withholding.

## Tests

`integrity/inspection/tests.rs` fails each call of a bisection in turn. `only_a_holder_that_answers_probes_gets_a_finding_for_a_missing_proof` scrubs a killed and
a refusing holder.
The second test failed without the fix. The unit tests use the new interface, so they were not run without it.
