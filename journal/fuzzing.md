# Fuzzing the parsers

The first property tests were private to each crate, so fuzz targets would have had to repeat them. The properties now
live in `clast-properties`; a seeded test and the libFuzzer targets call the same functions.

"Does not panic" is weak, and random bytes stop at the first magic number or CRC. So each target starts from valid
inputs, runs again with corrected checksums, and asserts a relation: re-encoding gives the input, the result does not
depend on read boundaries, conversion keeps every sample, or no manifest passes without its MAC.

| Run (unoptimized, overflow checks on, no sanitizer) | Inputs per target | Failures |
|---|---|---|
| Seeded mutations in the test suite | 5,000 | 0 |
| libFuzzer, 40 s each on an 8-core machine with a load average above 100 | 237 to 13,243 | 0 |
| libFuzzer, 241 s each on a 32-core machine | 70,000 to 3 million | 0 |

These runs are short. The unoptimized build was meant to save CPU time, but it still took 6 minutes on the busy machine
and made the first run nearly worthless. Raft's files and the HTTP request parsers have no target.
