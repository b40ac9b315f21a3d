//! Replaces a time index that earlier parsing rules built, with a revision of its manifest, if the latest
//! rules give other answers.

use bytes::Bytes;
use clast_metadata::{FileName, KeyState, Manifest};
use clast_mseed::{IndexVersion, Indexer};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use super::commit::Proposal;
use super::index_check::IndexCheck;
use super::redundancy::Evidence;
use super::{ObjectError, Objects};
use crate::compute::run_job;
use crate::waveform::derive_rows;
use crate::waveform::ingest::{StoredIndex, load_index, store_index};

/// What [`Objects::rebuild_index`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "outcome")]
pub enum ReindexOutcome {
    /// The index already had the latest version, so the file was not read.
    Current,
    /// The latest rules find the same records and times, so the index was kept.
    Unchanged,
    /// Time queries now give other answers.
    Corrected,
}

impl Objects {
    /// Indexes the file `name` by the latest rules, unless they built its index.
    pub async fn rebuild_index(
        &self,
        name: &FileName,
        access_key: &str,
    ) -> Result<ReindexOutcome, ObjectError> {
        self.check_format()?;
        let state = self.publish_state(self.load_state(name).await?).await?;
        let Manifest {
            size,
            ref stripes,
            ref attachments,
            ..
        } = state.manifest;
        let old_index = load_index(&self.reader, attachments, size).await?;
        if !attachments.is_empty() && old_index.version == IndexVersion::LATEST {
            return Ok(ReindexOutcome::Current);
        }
        let body = (self.reader).read_range(stripes.clone(), 0..size, access_key);
        let scanners = (
            Indexer::new(IndexVersion::LATEST),
            IndexCheck::new(old_index),
        );
        let scan_bytes = |(mut indexer, mut check): (Indexer, IndexCheck), bytes: Bytes| {
            run_job(move || {
                indexer.push(&bytes);
                check.push_bytes(&bytes);
                Ok((indexer, check))
            })
        };
        let (indexer, check) = body.await?.try_fold(scanners, scan_bytes).await?;
        let index = run_job(|| indexer.finish()).await?;
        if check.has_same_answers(&index) {
            return Ok(ReindexOutcome::Unchanged);
        }
        let stored = store_index(&self.writer, index, size).await?;
        self.replace_index(state, stored).await?;
        Ok(ReindexOutcome::Corrected)
    }

    async fn replace_index(&self, state: KeyState, index: StoredIndex) -> Result<(), ObjectError> {
        let (name, expected) = (state.manifest.get_name(), state.get_version());
        let revision = state.compute_next_revision(state.manifest.revision);
        let manifest = Manifest {
            revision,
            attachment_revision: revision,
            attachments: index.attachments.clone(),
            ..state.manifest
        };
        let mut proposal = Proposal {
            manifest,
            owned_chunks: index.pending_chunks,
            secondary_rows: derive_rows(index.directory).await?,
        };
        let insert = self.build_insert(&mut proposal);
        let reservation = (self.context.metadata).reserve_change(expected, insert, state.exclusion);
        let state = self.authenticate_state(&name, reservation.await?)?;
        if state.manifest.attachments != index.attachments {
            let message = "another request changed the key while its index was rebuilt";
            return Err(ObjectError::Unavailable(message.to_owned()));
        }
        self.ensure_durability(state, Evidence::None, None)
            .await
            .map(drop)
    }
}
