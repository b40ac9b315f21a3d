//! S3-compatible archive that stores files as network-coded fragments.

fn main() {}
