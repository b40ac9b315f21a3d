//! Compares a local file with the content hash of an object.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use clast_codec::{Hash, Profile, hash_chunk_bytes, hash_file};
use clast_gateway::status::StatReport;
use clast_planner::split_range;
use futures::{StreamExt, TryStreamExt, stream};

/// Returns whether the file at `path` has the size and content hash in `stat`.
pub async fn has_same_content(path: &Path, stat: &StatReport) -> anyhow::Result<bool> {
    has_content_hash(path, stat.profile, &stat.part_sizes, stat.content_hash).await
}

/// Returns whether the file at `path` consists of `part_sizes`, and has the hash `expected` with them.
pub async fn has_content_hash(
    path: &Path,
    profile: Profile,
    part_sizes: &[u64],
    expected: Hash,
) -> anyhow::Result<bool> {
    let compare_file = async {
        let file = File::open(path)?;
        io::Result::Ok(
            file.metadata()?.len() == part_sizes.iter().sum::<u64>()
                && compute_content_hash(Arc::new(file), profile, part_sizes).await? == expected,
        )
    };
    compare_file
        .await
        .with_context(|| format!("cannot read {path:?}"))
}

/// Hashes `file` with the section boundaries of the stored file: each part starts a new section.
pub(super) async fn compute_content_hash(
    file: Arc<File>,
    profile: Profile,
    part_sizes: &[u64],
) -> io::Result<Hash> {
    let mut part_end = 0;
    let ranges = part_sizes.iter().flat_map(|&size| {
        part_end += size;
        split_range(part_end - size..part_end, profile.chunk_size() as u64)
    });
    let hash_range = async |range: Range<u64>| {
        let file = file.clone();
        let job = tokio::task::spawn_blocking(move || {
            let mut section = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut section, range.start)?;
            io::Result::Ok(hash_chunk_bytes(profile, &section))
        });
        job.await?
    };
    let thread_count = std::thread::available_parallelism()?.get();
    let hashes = stream::iter(ranges).map(hash_range).buffered(thread_count);
    Ok(hash_file(hashes.try_collect::<Vec<_>>().await?))
}
