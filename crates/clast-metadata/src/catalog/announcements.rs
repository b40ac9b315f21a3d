//! Lets a change take its time only after searches can see that it is coming.
//!
//! The time of a change is part of its reservation, so searches would miss the change from that time until the
//! commit. A gateway therefore commits an *announcement* first, and then reads the clock. A search that does not
//! see the announcement or its reservation precedes that time.
//!
//! Unlike a reservation, an announcement decides nothing. Any query may cancel one, and its writer then starts again.

use std::ops::RangeInclusive;
use std::time::Duration;

use clast_codec::Profile;
use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::schema::ANNOUNCEMENTS;
use crate::error::Outcome;
use crate::request::Command;
use crate::table::Key;
use crate::{FileName, Manifest, Rejection, SecondaryRow, TimeRange};

/// The rows of [`ANNOUNCEMENTS`] are never deleted, so a scan passes no tombstones.
const PARTITION_COUNT: u8 = 16;
/// A later announcement removes those that are older than this, whose gateways have failed.
const MAX_AGE: Duration = Duration::from_secs(60);
const MAX_ROW_COUNT: usize = 48;

/// Identifies an announcement among those of its key. No number is used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AnnouncementId(u64);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Partition {
    last_id: AnnouncementId,
    entries: Vec<(AnnouncementId, AnnounceChange)>,
}

fn compute_partition(name: &FileName) -> u8 {
    blake3::hash(&name.to_key_bytes()).as_bytes()[0] % PARTITION_COUNT
}

fn load_partition(view: &ReadView, name: &FileName) -> Outcome<Partition> {
    Ok((ANNOUNCEMENTS.get(view, compute_partition(name))?).unwrap_or_default())
}

pub(super) fn list_announcements(
    view: &ReadView,
) -> Outcome<impl Iterator<Item = (AnnouncementId, AnnounceChange)>> {
    let partitions = ANNOUNCEMENTS.scan_all(view, ())?;
    Ok((partitions.into_iter()).flat_map(|partition| partition.entries))
}

/// Rejects a change of the key `name` at `time`, if its announcement `id` has been cancelled.
pub(super) fn check_announcement(
    view: &ReadView,
    name: &FileName,
    id: Option<AnnouncementId>,
    time: Timestamp,
) -> Outcome<()> {
    match id {
        Some(id) if !(load_partition(view, name)?.entries.iter()).any(|entry| entry.0 == id) => {
            Err(Rejection::FinalTime(time).into())
        }
        _ => Ok(()),
    }
}

/// Removes the announcements of the key `name` up to `last_id`. Earlier ones are duplicates, or have lost the race.
pub(super) fn remove_announcements(
    transaction: &mut Transaction,
    name: &FileName,
    last_id: Option<AnnouncementId>,
) -> Outcome<()> {
    let Some(last_id) = last_id else {
        return Ok(());
    };
    let mut partition = load_partition(transaction, name)?;
    (partition.entries).retain(|(id, change)| *id > last_id || change.name != *name);
    ANNOUNCEMENTS.put(transaction, compute_partition(name), &partition)
}

/// Announces an upload or a correction of the key `name`.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct AnnounceChange {
    pub name: FileName,
    /// The gateway's clock before the announcement.
    pub time: Timestamp,
    /// The rows of an upload that has few.
    pub rows: Option<Vec<SecondaryRow>>,
    /// Covers the rows of an upload.
    pub interval: Option<RangeInclusive<i64>>,
    /// The stated time range of the key.
    pub time_range: Option<TimeRange>,
}

impl AnnounceChange {
    /// `rows` is `None` for a correction.
    pub fn new(manifest: &Manifest, rows: Option<&[SecondaryRow]>) -> Self {
        let intervals = rows.into_iter().flatten().map(|row| &row.interval);
        let start = intervals.clone().map(|interval| *interval.start()).min();
        let end = intervals.map(|interval| *interval.end()).max();
        Self {
            name: manifest.get_name(),
            time: Timestamp::now(),
            rows: (rows.filter(|rows| rows.len() <= MAX_ROW_COUNT)).map(<[_]>::to_vec),
            interval: start.zip(end).map(|(start, end)| start..=end),
            time_range: manifest.attributes.time_range.clone(),
        }
    }
}

impl Command for AnnounceChange {
    type Response = AnnouncementId;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::ANNOUNCEMENTS
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<AnnouncementId> {
        let key = compute_partition(&self.name);
        let mut partition = load_partition(transaction, &self.name)?;
        if let Some(&(id, _)) = partition.entries.iter().find(|(_, change)| *change == self) {
            return Ok(id);
        }
        (partition.entries)
            .retain(|(_, change)| self.time.saturating_duration_since(change.time) <= MAX_AGE);
        partition.last_id.0 += 1;
        partition.entries.push((partition.last_id, self));
        ANNOUNCEMENTS.put(transaction, key, &partition)?;
        Ok(partition.last_id)
    }
}

/// Cancels the announcements of the key `name` up to `last_id`.
#[derive(Serialize, Deserialize)]
pub(crate) struct CancelAnnouncements {
    pub name: FileName,
    pub last_id: AnnouncementId,
}

impl Command for CancelAnnouncements {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::ANNOUNCEMENTS
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        remove_announcements(transaction, &self.name, Some(self.last_id))
    }
}
