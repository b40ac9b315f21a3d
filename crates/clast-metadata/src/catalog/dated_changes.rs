//! The pending changes that alter what searches find.
//!
//! Such a change counts for a search of a past time from the time that it had at its reservation. A search of
//! the present must therefore not miss it after that time, although it is invisible until it is published.

use std::ops::RangeInclusive;

use clast_planner::Timestamp;
use clast_raft::ReadView;
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};

use super::announcements::list_announcements;
use super::pending::list_pending_names;
use super::publication::PendingChange;
use super::schema::{MANIFESTS, PENDING_CHANGES};
use super::secondary::get_exclusion;
use crate::error::Outcome;
use crate::request::Query;
use crate::{AnnouncementId, FileName, MAX_PAGE_LENGTH, SecondaryRow, TimeRange};

/// The most rows in one response.
const MAX_ROW_COUNT: usize = MAX_PAGE_LENGTH;

/// An announced or pending upload with secondary rows or a time range, or such a correction that hides or shows the rows of its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedChange {
    /// The bucket and key.
    pub name: FileName,
    /// The time from which it counts, or that of its announcement.
    pub time: Timestamp,
    /// The rows of an upload, if the response has room for them. Only its index lists those of a corrected key.
    pub rows: Option<Vec<SecondaryRow>>,
    /// The stated time range of the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_range: Option<TimeRange>,
    /// Covers the rows of an announced upload, which has no stored index yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub interval: Option<RangeInclusive<i64>>,
    /// Present until the change is reserved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub announcement: Option<AnnouncementId>,
}

/// Returns `None` for a revision, a withdrawal and any other `change` that has no effect from a time on.
fn describe_change(view: &ReadView, change: PendingChange) -> Outcome<Option<DatedChange>> {
    let name = change.manifest.get_name();
    let time_range = change.manifest.attributes.time_range.clone();
    if !MANIFESTS.contains(view, &name)? {
        let is_searchable = change.manifest.is_searchable(&change.secondary_rows);
        return Ok(is_searchable.then_some(DatedChange {
            name,
            time: change.manifest.created_at,
            rows: Some(change.secondary_rows),
            time_range,
            interval: None,
            announcement: None,
        }));
    }
    let published = get_exclusion(view, &name.bucket, &name.key)?;
    let is_effective =
        published.is_excluded != change.exclusion.is_excluded && !published.is_withdrawn();
    Ok(is_effective.then(|| DatedChange {
        name,
        time: (change.exclusion.history.last()).map_or(Timestamp(0), |correction| correction.time),
        rows: None,
        time_range,
        interval: None,
        announcement: None,
    }))
}

/// Only the programs of [`clast_rpc::FormatVersion::DATED_CHANGES`] know this query.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListDatedChanges {}

impl Query for ListDatedChanges {
    type Response = Vec<DatedChange>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<DatedChange>> {
        list_dated_changes(view)
    }
}

pub(super) fn list_dated_changes(view: &ReadView) -> Outcome<Vec<DatedChange>> {
    let mut changes = Vec::from_iter(list_announcements(view)?.map(|(id, change)| DatedChange {
        name: change.name,
        time: change.time,
        rows: change.rows,
        time_range: change.time_range,
        interval: change.interval,
        announcement: Some(id),
    }));
    for name in list_pending_names(view, usize::MAX)? {
        if let Some(pending) = PENDING_CHANGES.get(view, &name)? {
            changes.extend(describe_change(view, pending)?);
        }
    }
    let mut row_count = 0;
    for change in &mut changes {
        (change.rows).take_if(|rows| row_count + rows.len() > MAX_ROW_COUNT);
        row_count += change.rows.as_ref().map_or(0, Vec::len);
    }
    Ok(changes)
}
