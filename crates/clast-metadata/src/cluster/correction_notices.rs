//! The latest corrections, from which gateways learn that a cached [`CorrectionStatus`] is outdated.
//!
//! The notices form a ring, so neither `cluster` nor a gateway's memory grows with the number of files.
//!
//! [`CorrectionStatus`]: crate::CorrectionStatus

use clast_codec::Profile;
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::{CORRECTION_NOTICES, Sequence};
use crate::error::Outcome;
use crate::request::Command;

const RING_LENGTH: u64 = 4096;

/// Identifies a bucket and key in a notice. The hash function is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameHash(u64);

impl NameHash {
    /// Hashes `key` of `bucket`.
    pub fn new(bucket: &str, key: &str) -> Self {
        let hash = blake3::hash(format!("{bucket}/{key}").as_bytes());
        let prefix = std::array::from_fn(|index| hash.as_bytes()[index]);
        Self(u64::from_be_bytes(prefix))
    }
}

/// States that the exclusion of a key has `revision`, or will have it once that is published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CorrectionNotice {
    name_hash: NameHash,
    revision: u64,
    number: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceCorrection {
    pub name_hash: NameHash,
    pub revision: u64,
}

impl Command for AnnounceCorrection {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::CORRECTION_NOTICES
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let notice = CorrectionNotice {
            name_hash: self.name_hash,
            revision: self.revision,
            number: Sequence::CorrectionNotice.issue_number(transaction)?,
        };
        let index = notice.number % RING_LENGTH;
        CORRECTION_NOTICES.put(transaction, index, &notice)?;
        record_change(transaction, Entity::CorrectionNotice(index))
    }
}

/// A gateway's copy of the ring.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CorrectionNotices {
    by_index: OrdMap<u64, CorrectionNotice>,
    by_name: OrdSet<CorrectionNotice>,
    latest_number: u64,
}

impl CorrectionNotices {
    pub(crate) fn insert_notice(&mut self, notice: CorrectionNotice) {
        if let Some(previous) = self.by_index.insert(notice.number % RING_LENGTH, notice) {
            self.by_name.remove(&previous);
        }
        self.by_name.insert(notice);
        self.latest_number = self.latest_number.max(notice.number);
    }

    /// The number of the latest notice, or 0.
    pub fn latest_number(&self) -> u64 {
        self.latest_number
    }

    /// Returns whether `revision` is still the latest of a key, given that it was at `known_number`.
    ///
    /// The older half of the ring is the margin for a lookup that a lagging follower has answered.
    pub fn is_current(&self, name_hash: NameHash, revision: u64, known_number: u64) -> bool {
        let first_later_notice = CorrectionNotice {
            name_hash,
            revision: revision.saturating_add(1),
            number: 0,
        };
        let next_notice = self.by_name.get_next(&first_later_notice);
        self.latest_number.saturating_sub(known_number) <= RING_LENGTH / 2
            && next_notice.is_none_or(|notice| notice.name_hash != name_hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_is_outdated_by_a_later_revision_of_its_key_or_by_half_a_ring() {
        let [first_name, second_name] = ["first", "second"].map(|key| NameHash::new("bucket", key));
        let mut notices = CorrectionNotices::default();
        let append_notice = |notices: &mut CorrectionNotices, name_hash| {
            notices.insert_notice(CorrectionNotice {
                name_hash,
                revision: 5,
                number: notices.latest_number + 1,
            });
        };
        append_notice(&mut notices, first_name);
        assert!(!notices.is_current(first_name, 4, 1));
        assert!(notices.is_current(first_name, 5, 0) && notices.is_current(second_name, 0, 0));

        (1..RING_LENGTH).for_each(|_| append_notice(&mut notices, second_name));
        assert!(!notices.is_current(first_name, 4, RING_LENGTH));
        append_notice(&mut notices, second_name);
        assert_eq!(notices.by_name.len() as u64, RING_LENGTH);
        assert!(!notices.is_current(first_name, 4, RING_LENGTH / 2));
        assert!(notices.is_current(first_name, 5, RING_LENGTH / 2 + 1));
    }
}
