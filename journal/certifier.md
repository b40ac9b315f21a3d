# The exact certifier

Every fresh row must be certified against all 6.5 billion losses of 10 slots. The initial design's
depth-first search took 0.7 s, which is three hours for a simulation of 16,000 repairs, and it
delays every repair. The reductions are explained in `clast-codec/src/certify/mod.rs`.

Times are the best of at least 15 runs on one core of a busy 8-core machine, with GFNI.

| Search | Prefixes | Whole matrix | One changed row |
|---|---|---|---|
| Initial design (its own measurement) | | 700 ms | |
| Last two differences by hashing, with a planned prefix per shape | 368,660 | 54-75 ms | 24-37 ms |
| ... and covering supersets that leave 4 checks | 113,871 | 17-31 ms | 5-8 ms |
| ... that leave 3 checks, or 4 when two more groups are involved | 37,101 | 6.8 ms | 2.7 ms |
| ... **that leave 3 checks** | 31,250 | 7.0 ms | 2.4 ms |

**Hashing.** After the local checks are eliminated, two slots of a group are one vector. Finding
parallel vectors with a hash table therefore replaces up to four levels of enumeration, not two.
The profile was then flat (hash table 30%, kernels 19%, pivoting 15%, false matches 12%), so tuning
instructions had little to offer and the prefix count had to fall.

**Covering supersets.** Most losses need only 5 to 7 of the 10 global checks. The spare checks allow
testing a superset: 11 triples contain all 28 pairs of a group, and 14 quadruples all 56 triples. A
dependent superset is decided exactly by a slow routine. The guess was that 4 remaining checks would
be needed to keep that routine rare. Three were as fast as the mixed rule, and simpler.

**One changed row.** The first guess was that a newly fatal loss contains the changed slot. It is
the reverse: a lost row cannot matter, so the loss omits that slot and involves its group. That gains
2 to 3x. With several changed rows the group's span may change, so the whole search runs.

Keeping the list of weight-11 codewords would make the next single change free, but updating that
list needs a search to weight 11. It was not built.

## Evidence of exactness

- Verdicts equal plain enumeration on six small codes where both answers are common, and on sparse
  matrices. Every kernel gives the same verdict and the same witness, and each witness is checked by rank.
- Random matrices of the default profile almost always pass, so they cannot reveal a skipped loss.
  The tests plant a codeword of each shape instead: weight 10 or less must fail, and 11 must pass.
- One test first required the witness to be the planted loss, and failed. The certifier had reported
  another loss, of 3 + 7 slots. By the count in `Profile::new`, about 1.5% of random matrices have a
  fatal loss, nearly always within two or three groups. The test now checks the witness by rank.

That count also lets `Profile::new` refuse a tolerance that random draws would hardly ever meet, for
which `draw_certified_matrix` would not return.
