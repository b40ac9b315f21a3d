# The churn simulator, and a second look at the proofs

The current figures are in docs/coding.md.

## Measuring the tolerance of blind recoding

The certifier needs the group structure, which blind recoding lacks, and rank alone hides most of the damage.

| Option | Verdict |
|---|---|
| Enumerate all losses of 10 | 4 x 10^8 prefixes per matrix even with the last two levels hashed. Not tried |
| Sample random losses | Cannot find a few fatal sets among 6.5 x 10^9. Not tried |
| Information set decoding with one pivot in the support | By count, finds a given 10-set in 1 of 18,000 trials. Not tried |
| **The same with two pivots** | 1 of 1,000 trials, and a count of ratios finds the best factor of a pair at once |

The result is an upper bound, and the output says so. The guess was that it would be too loose to say anything about
certified matrices. It found a fatal loss of 11 in nearly every sample, and never one of 10. So the certified tolerance
of the weakest volume is tight, and a method that shares no reasoning with the certifier agrees with it.

Another wrong guess was that 12 blind helpers would be safe in practice. One of 41 samples had a fatal loss of 10. With
7 helpers every sample after the first had one, as small as 6, while the rank stayed 32. With 4 the rank fell to 26
within about 100 repairs per volume and then stayed there.

## Checks that can fail

Committing only what `certify_update` accepts, and then reporting "all certified", would prove nothing. The simulator
executes each planned chain on the coefficient rows, commits what the chain computed, and certifies that from scratch.
By the times in journal/certifier.md, the second certification is most of the cost of a certified run.

Random bursts of 10 among 600 nodes hit 0.8 holders of a volume on average, so 0.2% of the failures take exactly 10
holders. Reed-Solomon is shown twice, because the usual comparison is unfair: it too can forward partial sums, which
cuts its traffic between sites from 25 bytes per byte to 4. When a group loses several slots, Clast sends more bytes
in total than a decoding Reed-Solomon newcomer: 19.7 against 11.0.

## Review of the certifier and the tags

A model that had not written them checked both arguments against the code. It found no error in these steps:

- The global checks: the last row of a group is never a pivot, so exactly the right dependencies remain.
- One changed row, including groups of two, where the search is empty and rightly so.
- A loss whose last two slots lie inside, partly inside or outside a covering block; dependent prefixes; columns whose
  three hashed checks are zero; and the recursion on supersets with several codewords.
- The three-stage hash bound, zero extension in folds, and a prover that chooses its record list after the seed.

It found one claim too strong. `tag.rs` said that only kernels other than GFNI index tables by secrets, but tags and
masks are combined by scalar table lookups with every kernel. The comment is corrected; the lookups remain. Two limits
were unstated and are now in docs/coding.md: one successful forgery can be replayed on every chunk under the key, and
colluders can answer audits for each other. Also, the 8 folds of a span of at most 8 records reveal those fragments to
the gateway. It is trusted, but I4 holds for it only if it does not audit 32 slots of such a span.

## Fragment files

A fragment file is a slot record behind the profile, so the recode and parse code is the nodes' own, and a fragment
minted offline has a valid tag. The CLI fetches one slot per request. A single response would need a container format,
and up to 64 fragments of 64 MiB in the gateway's memory with an extreme profile. `recode` first reduces its inputs to
a basis: that bounds memory, and nonzero weights on dependent rows could give the zero row.
