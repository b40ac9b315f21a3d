//! The HTTP digests that requests have used, so that no gateway accepts one a second time.

use std::time::Duration;

use clast_codec::{Hash, Profile};
use clast_planner::Timestamp;
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use crate::UniqueId;
use crate::error::Outcome;
use crate::request::Command;
use crate::table::Table;

/// By the time of the nonce, and the digest.
const DIGEST_CLAIMS: Table<ClaimDigest> = Table::new(120);
/// Exceeds the lifetime of a nonce plus the skew of the gateways' clocks.
const CLAIM_RETENTION: Duration = Duration::from_secs(3600);
/// The expired claims that one command deletes.
const MAX_EXPIRED_COUNT: usize = 16;

/// Records the first use of `digest`. Returns false if another request has used it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClaimDigest {
    pub nonce_time: Timestamp,
    pub digest: Hash,
    pub request_id: UniqueId,
}

impl ClaimDigest {
    fn get_key(&self) -> (u64, Hash) {
        (self.nonce_time.0, self.digest)
    }
}

impl Command for ClaimDigest {
    type Response = bool;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V18
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<bool> {
        if let Some(claim) = DIGEST_CLAIMS.get(transaction, self.get_key())? {
            return Ok(claim.request_id == self.request_id);
        }
        for claim in DIGEST_CLAIMS.scan_page(transaction, (), (), MAX_EXPIRED_COUNT)? {
            if self.nonce_time.saturating_duration_since(claim.nonce_time) > CLAIM_RETENTION {
                DIGEST_CLAIMS.delete(transaction, claim.get_key())?;
            }
        }
        DIGEST_CLAIMS.put(transaction, self.get_key(), &self)?;
        Ok(true)
    }
}
