//! The index of an object's content, whose format this crate does not know.

use async_trait::async_trait;
use bytes::Bytes;
use clast_codec::Profile;
use clast_metadata::{FileName, KeyState, Manifest, Part, SecondaryRow, StripeList};
use clast_stripes::write::{EncodedIndex, IndexBuilder};

use crate::Objects;
use crate::error::ObjectError;
use crate::proposal::Proposal;
use crate::redundancy::Evidence;

/// Builds and reads the index that a manifest carries as an attachment.
#[async_trait]
pub trait Indexer: Send + Sync {
    /// Starts the index of an upload of `size` bytes.
    fn create_builder(&self, profile: Profile, size: u64) -> Box<dyn IndexBuilder>;

    /// Joins the indices of `parts`, whose concatenation is `stripes`.
    async fn assemble_index(
        &self,
        parts: &[Part],
        stripes: &StripeList,
    ) -> Result<Option<EncodedIndex>, ObjectError>;

    /// Reads the content of `manifest`, and builds its index again.
    async fn index_object(&self, manifest: &Manifest) -> Result<Option<EncodedIndex>, ObjectError>;

    /// Reads the *directory* of the stored index: the prefix that determines its catalog rows.
    async fn read_directory(&self, manifest: &Manifest) -> Result<Option<Bytes>, ObjectError>;

    /// Returns the catalog rows of the index that starts with `directory`.
    async fn derive_rows(&self, directory: Option<Bytes>)
    -> Result<Vec<SecondaryRow>, ObjectError>;
}

impl Objects {
    /// Returns the state of `name` after publishing any pending change.
    pub async fn load_published_state(&self, name: &FileName) -> Result<KeyState, ObjectError> {
        self.publish_state(self.load_state(name).await?).await
    }

    /// Returns the catalog rows of the key `name`, which may be pending.
    pub async fn load_rows(&self, name: &FileName) -> Result<Vec<SecondaryRow>, ObjectError> {
        self.read_rows(&self.load_state(name).await?.manifest).await
    }

    /// Returns the catalog rows of the stored index of `manifest`.
    pub(crate) async fn read_rows(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<SecondaryRow>, ObjectError> {
        let directory = self.indexer.read_directory(manifest).await?;
        self.indexer.derive_rows(directory).await
    }

    /// Stores `index`, and publishes a revision of `state` that has it.
    pub async fn replace_index(
        &self,
        state: KeyState,
        index: Option<EncodedIndex>,
    ) -> Result<(), ObjectError> {
        let index = self.writer.store_index(index).await?;
        let revision = state.compute_next_revision(state.manifest.revision);
        let manifest = Manifest {
            revision,
            attachment_revision: revision,
            attachments: index.attachments,
            ..state.manifest.clone()
        };
        let mut proposal = Proposal {
            manifest,
            owned_chunks: index.pending_chunks,
            secondary_rows: self.indexer.derive_rows(index.directory).await?,
        };
        let state = self.reserve_revision(&state, &mut proposal, None).await?;
        if state.manifest.attachments != proposal.manifest.attachments {
            let message = "another request changed the key while its index was rebuilt";
            return Err(ObjectError::Unavailable(message.to_owned()));
        }
        self.ensure_durability(state, Evidence::None, None)
            .await
            .map(drop)
    }
}
