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

## The grid

The [grid](../docs/coding.md#the-construction) has 10.3 billion losses of 10 slots. Only its 20 million *stopping sets*, in which no local check has exactly one slot, can be fatal, so the plan was
a second certifier that lists those. It was not needed. The existing search is already exact for a grid if it treats the 7 cross checks as global ones, and it only had to stop wasting time.

Times are from a 32-core machine with a load average of 40 to 240, so they vary by a factor of up to 2. The changed row is in a group of 8.

| Search | Prefixes | Whole matrix | Accepts one row | Rejects one row |
|---|---|---|---|---|
| Unchanged: supersets leave 3 of 12 checks | | 313-503 ms | 127-208 ms | 47-66 ms |
| ... leave 4 | 17,693 | 361 ms | 102-151 ms | 23-32 ms |
| ... leave 5 | 43,474 | 38 ms | 16 ms | 8 ms |
| ... leave 6 | 174,187 | 33 ms | 9-13 ms | 5-8 ms |
| ... leave 7 | 348,676 | 81 ms | 32-35 ms | 14-20 ms |
| Back substitution and cheap passes first; leave 4 | 17,693 | 41 ms | 19-21 ms | 0.6-2.3 ms |
| ... **leave 5** | 43,474 | 10-15 ms | 3.4-4.2 ms | 0.8-1.5 ms |
| ... leave 6 | 174,187 | 45 ms | 9 ms | 1.5-2.7 ms |

**Fewer prefixes were slower.** A cross check is zero in most columns, so a superset that leaves 3 checks often leaves only 1 or 2 that matter, and is then dependent. Half of the profile was the slow routine.

**Back substitution.** If the prefix is independent, a match has exactly one codeword, and the pivot rows on the stack give it in about 50 products. That is all of the gain in the columns for a whole
matrix and an accepted row. The slow routine remains for a dependent prefix and for two zero columns. One changed row of the 48 slots takes 2.1 ms, as before.

**Cheap passes first.** The losses that are likeliest to be fatal lie in few groups, and so have few prefixes. A rejection fell from a half of an acceptance to about a quarter.
A stored list of the likeliest stopping sets was not built: a fresh row now costs about 6 ms in a group of 8 and 9 ms in one of 9, with its rejected draws. Even one for each of 118,000 volumes is 15 CPU minutes for the whole cluster.

| 10,000 successive redraws, each from the last certified matrix | Passed |
|---|---|
| Group of 8 | 2,651 of 5,000 |
| Group of 9 | 1,224 of 5,000 |

The stored matrix itself passed 56% and 20%, so the rate does not decay.

**A whole group and 2 more needs no search.** The first version had one, and it could never have failed: the cross groups reduce a group and `s` other slots to at most `2s + 2` losses. The tolerance of 10 thus
proves `s = 4`, where the design had only measured 3 for one matrix. `Layout` asserts the inequality.

**Planting needs care.** A random grid matrix has about 12 fatal losses, so "the planted matrix is rejected" would pass with any certifier that finds one of them. The test changes as few columns of the stored check matrix
as it can, and repeats until the witness is the planted loss. It covers all 190 shapes, a count that a separate enumeration of the stopping sets confirmed.

### Completing a grid after a disaster

The rows in cross groups never change, so they come from the stored matrix. A missing row outside them must suit the minted rows that survive, and drawing up to 8 at once would hardly ever pass.
Recovery redraws one missing row on which the reported loss depends, and repeats. With all 8 rows minted, 10 holders absent and 0 to 8 of those rows among them, 764 completions took a median of 1 redraw,
18 at the 99th percentile and at most 25, or 19 ms on average. The limit is 4,096.

A loss that depends on no missing row means that surviving files of different times conflict. One of the files outside the cross groups on which it depends is then dropped, and the rule repeats.
