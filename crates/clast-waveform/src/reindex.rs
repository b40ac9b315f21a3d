//! Replaces a time index that earlier parsing rules built, or that was assembled from parts, with a
//! revision of its manifest, if a scan by the latest rules gives other answers.

use bytes::Bytes;
use clast_metadata::{FileName, Manifest};
use clast_mseed::{IndexVersion, Indexer};
use clast_objects::ObjectError;
use clast_runtime::compute::run_job;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use crate::Waveforms;
use crate::index_budget::{BudgetedIndexer, INDEX_BUDGET};
use crate::index_check::IndexCheck;
use crate::ingest::{encode_attachment, load_index};

/// What [`Objects::rebuild_index`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "outcome")]
pub enum ReindexOutcome {
    /// The index already had the latest version, and was kept.
    Current,
    /// The latest rules find the same records and times, so the index was kept.
    Unchanged,
    /// Time queries now give other answers.
    Corrected,
}

impl Waveforms {
    /// Indexes the file `name` by the latest rules, unless they built its index in a single scan.
    pub async fn rebuild_index(
        &self,
        name: &FileName,
        access_key: &str,
    ) -> Result<ReindexOutcome, ObjectError> {
        let state = self.objects.load_published_state(name).await?;
        let Manifest {
            size,
            ref stripes,
            ref attachments,
            ref part_sizes,
            ..
        } = state.manifest;
        let old_index = load_index(&self.reader, attachments, size).await?;
        let is_latest = !attachments.is_empty() && old_index.version == IndexVersion::LATEST;
        // Earlier releases assembled an index without checking the part boundaries.
        if is_latest && part_sizes.len() <= 1 {
            return Ok(ReindexOutcome::Current);
        }
        let body = (self.reader).read_range(stripes.clone(), 0..size, access_key);
        let scanners = (
            BudgetedIndexer::new(Indexer::new(IndexVersion::LATEST), &INDEX_BUDGET),
            IndexCheck::new(old_index),
        );
        let scan_bytes = |(mut indexer, mut check): (BudgetedIndexer, IndexCheck), bytes: Bytes| {
            run_job(move || {
                indexer.push_bytes(&bytes)?;
                check.push_bytes(&bytes);
                Ok::<_, ObjectError>((indexer, check))
            })
        };
        let (indexer, check) = body
            .await?
            .err_into()
            .try_fold(scanners, scan_bytes)
            .await?;
        let (index, reservation) = run_job(|| indexer.finish_index()).await?;
        if check.has_same_answers(&index) {
            return Ok(match is_latest {
                true => ReindexOutcome::Current,
                false => ReindexOutcome::Unchanged,
            });
        }
        let encoded = run_job(move || encode_attachment((index, reservation), size)).await?;
        self.objects.replace_index(state, encoded).await?;
        Ok(ReindexOutcome::Corrected)
    }
}
