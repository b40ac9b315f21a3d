//! Stores the copy of a reserved change and then makes the change visible (I8).
//!
//! The request that reserved a change normally does this. So does any other write of the key, and a
//! background task for requests that failed and gateways that died.

use std::collections::HashSet;

use clast_metadata::{FileName, KeyState, Manifest};
use clast_protocol::IoClass;

use crate::proposal::{MAX_ATTEMPT_COUNT, describe_exhausted_attempts};
use crate::{ObjectError, Objects, describe_missing_key, mac};

impl Objects {
    /// Checks the `state` that the catalog returned for `name`.
    pub(crate) fn authenticate_state(
        &self,
        name: &FileName,
        state: KeyState,
    ) -> Result<KeyState, ObjectError> {
        let mac_key = &self.cluster.keys.manifest_mac;
        mac::verify_manifest(mac_key, &name.bucket, &name.key, &state.manifest)?;
        Ok(state)
    }

    /// Returns the latest state of a key that is known to be reserved or published.
    pub async fn load_state(&self, name: &FileName) -> Result<KeyState, ObjectError> {
        let state = self.cluster.metadata.get_key_state(name.clone()).await?;
        self.authenticate_state(name, state.ok_or_else(describe_missing_key)?)
    }

    /// Returns `state` or a later one, once that is visible and has a recorded copy.
    pub(crate) async fn publish_state(&self, mut state: KeyState) -> Result<KeyState, ObjectError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            if !state.copy_chunks.is_empty() {
                return Ok(state);
            }
            state = self.publish_version(state).await?;
        }
        Err(describe_exhausted_attempts())
    }

    /// Makes one attempt to publish `state`. Returns the key's latest state, which may be pending.
    pub(crate) async fn publish_version(&self, state: KeyState) -> Result<KeyState, ObjectError> {
        if !state.copy_chunks.is_empty() {
            return Ok(state);
        }
        self.publish_new_copy(state).await
    }

    /// Like [`Self::publish_version`], but also replaces the copy that `state` has, if any.
    pub(crate) async fn publish_new_copy(&self, state: KeyState) -> Result<KeyState, ObjectError> {
        let (metadata, name) = (&self.cluster.metadata, state.manifest.get_name());
        if state.manifest.revision > 0 {
            self.add_replacement_chunks(&state.manifest).await?;
        }
        // A withdrawal takes effect even if no copy can be stored, but its reversal does not.
        let mut withdrawal = state.exclusion.to_withdrawal(&name);
        if let Some(withdrawal) = withdrawal.take_if(|withdrawal| withdrawal.is_withdrawn) {
            metadata.record_withdrawal(withdrawal).await?;
        }
        let copy = self.store_manifest_copy(&state, IoClass::Append).await?;
        if let Some(reversal) = withdrawal {
            metadata.record_withdrawal(reversal).await?;
        }
        // Whoever completes an interrupted publication repeats the notice, so none is lost.
        (metadata.announce_correction(&name, &state.exclusion)).await?;
        #[cfg(feature = "fault-injection")]
        crate::faults::check_fault("fail_publication")?;
        let published = metadata.publish_state(&state, copy).await?;
        self.authenticate_state(&name, published)
    }

    /// Lets reads find the chunks that `revised` stores at other addresses than the published manifest.
    async fn add_replacement_chunks(&self, revised: &Manifest) -> Result<(), ObjectError> {
        let metadata = &self.cluster.metadata;
        // If `revised` is published already, its publisher has added the rows.
        let published = metadata.get_latest_manifest(revised.get_name()).await?;
        let previous = published.filter(|manifest| manifest.revision < revised.revision);
        let old_chunks: HashSet<_> = previous.iter().flat_map(Manifest::iter_chunks).collect();
        let old_hashes: HashSet<_> = old_chunks.iter().map(|chunk| chunk.hash).collect();
        let replacements = (revised.iter_chunks())
            .filter(|chunk| old_hashes.contains(&chunk.hash) && !old_chunks.contains(chunk))
            .collect();
        Ok(metadata.add_replacement_chunks(replacements).await?)
    }
}
