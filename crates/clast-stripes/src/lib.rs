//! Reads and writes the stripes of files. It knows nothing of keys or of the format of an index.

pub mod pending;
mod progress;
pub mod read;
pub mod write;
