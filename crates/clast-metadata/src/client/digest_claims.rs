//! Single use of HTTP digests.

use clast_codec::Hash;
use clast_planner::Timestamp;

use super::{MetadataClient, Result, Transport};
use crate::UniqueId;
use crate::catalog::digest_claims::ClaimDigest;

impl<T: Transport> MetadataClient<T> {
    /// Returns true to the first caller with `digest`, whose nonce was issued at `nonce_time`.
    pub async fn claim_digest(&self, digest: &str, nonce_time: Timestamp) -> Result<bool> {
        let digest = Hash(blake3::hash(digest.as_bytes()).into());
        let command = ClaimDigest {
            nonce_time,
            digest,
            request_id: UniqueId::generate(),
        };
        self.propose_to_shard(self.compute_hash_shard(&digest.0), command)
            .await
    }
}
