//! The keys that were restored without their secondary rows, because their time index was unreadable.
//!
//! Nothing shows which searches such a key would match. So every search of its bucket fails, until a
//! gateway has built another index, or an operator has hidden the file or acknowledged its loss.

use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

use super::schema::{EXCLUSIONS, UNINDEXED_KEYS};
use crate::error::Outcome;
use crate::request::Query;
use crate::table::Key;
use crate::{FileName, MAX_PAGE_LENGTH, Rejection};

/// What a recovery could read of a file that has a time index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexState {
    /// Its rows are known.
    Readable,
    /// The index is unreadable, and the content is indexed again once it is readable.
    Rebuildable,
    /// The content is unreadable too, and an operator has acknowledged that.
    Lost,
}

/// Records the `state` of the index of a restored key, of which `None` means readable. A manifest that
/// the shard had already, and that is not listed, still has its rows.
pub(super) fn record_index_state(
    transaction: &mut Transaction,
    name: &FileName,
    state: Option<IndexState>,
    is_new_manifest: bool,
) -> Outcome<()> {
    let was_listed = remove_unindexed_key(transaction, name)?;
    match state {
        Some(state) if is_new_manifest || was_listed => {
            UNINDEXED_KEYS.put(transaction, (state, name), name)
        }
        _ => Ok(()),
    }
}

/// Returns whether the key `name` was listed.
pub(super) fn remove_unindexed_key(
    transaction: &mut Transaction,
    name: &FileName,
) -> Outcome<bool> {
    for state in [IndexState::Rebuildable, IndexState::Lost] {
        if UNINDEXED_KEYS.contains(transaction, (state, name))? {
            UNINDEXED_KEYS.delete(transaction, (state, name))?;
            return Ok(true);
        }
    }
    Ok(false)
}

/// Rejects a search of the patterns `buckets` at the time `as_of`, if it could omit a file.
pub(super) fn check_indexed(
    view: &ReadView,
    buckets: &[String],
    as_of: Option<Timestamp>,
) -> Outcome<()> {
    for name in
        UNINDEXED_KEYS.scan_prefix(view, IndexState::Rebuildable, IndexState::Rebuildable)?
    {
        let name = name?;
        if buckets
            .iter()
            .any(|pattern| WildMatch::new(pattern).matches(&name.bucket))
            && !EXCLUSIONS
                .get(view, &name)?
                .unwrap_or_default()
                .is_hidden(as_of)
        {
            return Err(Rejection::UnindexedKey(name).into());
        }
    }
    Ok(())
}

impl Key for IndexState {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.push(match self {
            Self::Readable => 0,
            Self::Rebuildable => 1,
            Self::Lost => 2,
        });
    }
}

/// Lists the rebuildable keys first.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListUnindexedKeys {}

impl Query for ListUnindexedKeys {
    type Response = Vec<FileName>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<FileName>> {
        UNINDEXED_KEYS.scan_page(view, (), (), MAX_PAGE_LENGTH)
    }
}
