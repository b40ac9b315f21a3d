//! Seeded property tests on generated files. The comparison with libmseed is in `tests/waveform`.

mod generator;
mod indexing;
mod records;
