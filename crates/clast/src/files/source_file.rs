//! Reads a file for an upload. Keys are write-once, so a torn copy would be permanent.

use std::fs::File;
use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use bytes::Bytes;
use tokio::task::spawn_blocking;

const CHANGE_MESSAGE: &str = "the file changed during the upload";

/// An open file that must not change during its upload.
pub(super) struct SourceFile {
    file: File,
    pub size: u64,
    modification_time: SystemTime,
}

/// Identifies the bytes that a range had when it was read.
pub(super) struct PartDigest {
    range: Range<u64>,
    hash: u64,
}

impl SourceFile {
    pub fn open(path: &Path, size: u64) -> anyhow::Result<Arc<Self>> {
        let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        Ok(Arc::new(Self {
            size,
            modification_time: file.metadata()?.modified()?,
            file,
        }))
    }

    pub async fn read_part(
        self: &Arc<Self>,
        range: Range<u64>,
    ) -> anyhow::Result<(Bytes, PartDigest)> {
        let source = self.clone();
        spawn_blocking(move || {
            let mut buffer = vec![0; (range.end - range.start) as usize];
            let result = source.file.read_exact_at(&mut buffer, range.start);
            let metadata = source.file.metadata()?;
            ensure!(
                metadata.len() == source.size && metadata.modified()? == source.modification_time,
                CHANGE_MESSAGE
            );
            result?;
            let mut hasher = DefaultHasher::new();
            hasher.write(&buffer);
            let hash = hasher.finish();
            Ok((buffer.into(), PartDigest { range, hash }))
        })
        .await?
    }

    /// Reads a part again, because a write through a shared mapping need not change the modification time.
    ///
    /// If all parts are read before the first is confirmed, they are a state that the file had in between.
    pub async fn confirm_part(self: &Arc<Self>, expected: PartDigest) -> anyhow::Result<()> {
        let (_, actual) = self.read_part(expected.range).await?;
        ensure!(actual.hash == expected.hash, CHANGE_MESSAGE);
        Ok(())
    }
}
