//! Replaces a time index that earlier parsing rules built, with a revision of its manifest.

use clast_metadata::{FileName, KeyState, Manifest};
use clast_mseed::IndexVersion;
use serde::{Deserialize, Serialize};

use super::commit::Proposal;
use super::redundancy::Evidence;
use super::{ObjectError, Objects};
use crate::waveform::derive_rows;
use crate::waveform::ingest::{StoredIndex, index_range, load_index, store_index};

/// What [`Objects::rebuild_index`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "outcome")]
pub enum ReindexOutcome {
    /// The index already had the latest version, so the file was not read.
    Current,
    /// The latest rules find the same records and times.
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
        let index = index_range(
            &self.reader,
            stripes.clone(),
            0..size,
            IndexVersion::LATEST,
            access_key,
        )
        .await?;
        let outcome = match index.has_same_records(&old_index) {
            true => ReindexOutcome::Unchanged,
            false => ReindexOutcome::Corrected,
        };
        let stored = store_index(&self.writer, index, size).await?;
        if !(attachments.is_empty() && stored.attachments.is_empty()) {
            self.replace_index(state, stored).await?;
        }
        Ok(outcome)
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
