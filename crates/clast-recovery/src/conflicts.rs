//! Keeps the earlier content of a key that was written again while a recovery had lost it.
//!
//! Both writes may have been acknowledged. The key keeps the later content, which clients may have
//! seen, and the earlier manifest becomes that of an *alternate key*. Its name depends only on the key
//! and the content, so that every scan of the copy finds the same file.

use clast_codec::{Hash, hash_symbol};
use clast_metadata::{
    ClusterView, Exclusion, KeyConflict, Manifest, MetadataError, OPEN_SHARD_EPOCH,
};
use clast_objects::{MAX_KEY_LENGTH, ManifestCopy};
use clast_runtime::names::format_names;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::catalog::Rebuild;
use crate::retry_request;

const SUFFIX_DIGIT_COUNT: usize = 16;

/// Returns `key` with a suffix, and shortened if necessary.
pub(crate) fn derive_alternate_key(key: &str, content_hash: &Hash) -> String {
    let hash = hash_symbol(&[&content_hash.0[..], key.as_bytes()].concat()).to_string();
    let suffix = format!(".conflict-{}", &hash[..SUFFIX_DIGIT_COUNT]);
    key[..key.floor_char_boundary(MAX_KEY_LENGTH - suffix.len())].to_owned() + &suffix
}

impl Rebuild<'_> {
    /// Restores `manifest` and its `exclusion` under the alternate key, because its own has other content.
    pub(crate) fn preserve_manifest(
        &self,
        manifest: Manifest,
        exclusion: Option<Exclusion>,
    ) -> BoxFuture<'_, Result<(), MetadataError>> {
        let preservation = async move {
            let (metadata, name) = (&self.cluster.metadata, manifest.get_name());
            (self.report.lock().losses.conflicting_objects).insert((&manifest).into());
            (self.displaced_contents.lock()).insert((name.clone(), manifest.content_hash));
            let alternate_key = derive_alternate_key(&name.key, &manifest.content_hash);
            let mac_key = &self.cluster.keys.manifest_mac;
            let renamed = ManifestCopy::rename_manifest(mac_key, manifest, alternate_key.clone());
            let epoch = self.find_epoch(&renamed).unwrap_or(OPEN_SHARD_EPOCH);
            self.restore_withdrawal(epoch, &renamed, exclusion.as_ref())
                .await?;
            self.restore_manifest(epoch, renamed, exclusion).await?;
            tracing::warn!(
                name.bucket,
                name.key,
                alternate_key,
                "a key was written again after a recovery; its earlier content has an alternate key"
            );
            let conflict = KeyConflict {
                name,
                alternate_key,
            };
            retry_request(|| metadata.record_key_conflict(conflict.clone())).await?;
            Ok(())
        };
        // The alternate key can have a conflict too.
        preservation.boxed()
    }
}

/// Returns the status notice about the conflicts of which neither file is withdrawn, if there are any.
pub fn describe_key_conflicts(view: &ClusterView) -> Option<String> {
    let conflicts = view.iter_key_conflicts().filter_map(|conflict| {
        let (bucket, key, alternate_key) = (
            &conflict.name.bucket,
            &conflict.name.key,
            &conflict.alternate_key,
        );
        (!view.is_withdrawn(bucket, key) && !view.is_withdrawn(bucket, alternate_key))
            .then(|| format!("{key:?} of bucket {bucket} as {alternate_key:?}"))
    });
    let names = format_names(&Vec::from_iter(conflicts))?;
    Some(format!(
        "Some keys were written with other content while a recovery had lost them. The earlier \
         file of each is kept: {names}. Withdraw one file of each pair to end this notice."
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alternate_key_is_valid_and_differs_from_its_key() {
        let mut key = "\u{20ac}".repeat(MAX_KEY_LENGTH / 3);
        for _ in 0..2 {
            let alternate_key = derive_alternate_key(&key, &Hash([1; 32]));
            assert!(alternate_key.len() <= MAX_KEY_LENGTH && alternate_key != key);
            assert_ne!(alternate_key, derive_alternate_key(&key, &Hash([2; 32])));
            key = alternate_key;
        }
    }
}
