//! Daily sums of requests, daily samples of the stored bytes, and the current rates of limited keys.
//! Only the first shard has them.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use clast_codec::Profile;
use clast_planner::{GatewayId, Timestamp};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::schema::{GATEWAY_RATES, SPACE_SAMPLES, USAGE, USAGE_SEQUENCE_NUMBERS};
use crate::UniqueId;
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::table::Key;

const MILLISECONDS_PER_DAY: u64 = 86_400_000;
pub(crate) const USAGE_PAGE_LENGTH: usize = 4096;
/// The period over which growth is measured.
const GROWTH_DAY_COUNT: u32 = 30;

/// A UTC date, as the number of days since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Day(pub u32);

impl From<Timestamp> for Day {
    fn from(time: Timestamp) -> Self {
        Self(u32::try_from(time.0 / MILLISECONDS_PER_DAY).unwrap_or(u32::MAX))
    }
}

/// What requests are summed by.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UsageKey {
    /// See [`crate::AccessKey::get_identity`]. Empty for anonymous requests.
    pub identity: String,
    /// Empty for requests that concern no single bucket.
    pub bucket: String,
    /// The seismic network: `None` for S3, and empty for FDSN responses without records.
    pub network: Option<String>,
}

impl Key for UsageKey {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        (&self.identity, &self.bucket).append_to(bytes);
        match &self.network {
            None => 0_u8.append_to(bytes),
            Some(network) => (1_u8, network).append_to(bytes),
        }
    }
}

/// The sums of successful requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageCounts {
    /// The number of requests.
    pub request_count: u64,
    /// The bytes of file data that were sent to clients.
    pub read_bytes: u64,
    /// The bytes of file data that clients uploaded.
    pub written_bytes: u64,
}

impl AddAssign for UsageCounts {
    fn add_assign(&mut self, other: Self) {
        self.request_count = self.request_count.saturating_add(other.request_count);
        self.read_bytes = self.read_bytes.saturating_add(other.read_bytes);
        self.written_bytes = self.written_bytes.saturating_add(other.written_bytes);
    }
}

/// The usage of one key on one day.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DailyUsage {
    /// When the requests ended.
    pub day: Day,
    /// Who used what.
    pub key: UsageKey,
    /// The sums.
    pub counts: UsageCounts,
}

/// Usage that one gateway process has counted since its previous batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageBatch {
    /// Identifies the process.
    pub sender: UniqueId,
    /// Increases once the previous batch is committed. A repeated number has no effect.
    pub sequence_number: u64,
    /// The increments.
    pub rows: Vec<DailyUsage>,
}

impl Command for UsageBatch {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::ACCOUNTING
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        if USAGE_SEQUENCE_NUMBERS.get(transaction, self.sender)? >= Some(self.sequence_number) {
            return Ok(());
        }
        for mut row in self.rows {
            if let Some(stored) = USAGE.get(transaction, (row.day.0, &row.key))? {
                row.counts += stored.counts;
            }
            USAGE.put(transaction, (row.day.0, &row.key), &row)?;
        }
        USAGE_SEQUENCE_NUMBERS.put(transaction, self.sender, &self.sequence_number)
    }
}

/// Lists one page of the rows from the table key `start` to the end of `last_day`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListUsage {
    #[serde(with = "serde_bytes")]
    pub start: Vec<u8>,
    pub last_day: Day,
}

impl Query for ListUsage {
    type Response = Vec<DailyUsage>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<DailyUsage>> {
        let mut rows = USAGE.scan_page(view, (), &self.start[..], USAGE_PAGE_LENGTH)?;
        rows.retain(|row| row.day <= self.last_day);
        Ok(rows)
    }
}

/// The size of the archive at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceSample {
    /// The time of the sample.
    pub time: Timestamp,
    /// The committed and unreleased bytes of all slot files.
    pub stored_bytes: u64,
}

/// Stores the first sample of each day, and returns the oldest of the last [`GROWTH_DAY_COUNT`] days.
impl Command for SpaceSample {
    type Response = Self;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::ACCOUNTING
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Self> {
        let Day(day) = self.time.into();
        if !SPACE_SAMPLES.contains(transaction, day)? {
            SPACE_SAMPLES.put(transaction, day, &self)?;
        }
        let first_day = day.saturating_sub(GROWTH_DAY_COUNT);
        let mut samples = SPACE_SAMPLES.scan_page(transaction, (), first_day, 1)?;
        Ok(samples.pop().unwrap_or(self))
    }
}

/// The rates at which one gateway serves the identities that have a limit.
#[derive(Debug, Serialize, Deserialize)]
pub struct GatewayRates {
    /// The sender.
    pub gateway: GatewayId,
    /// Differs in each report.
    pub id: UniqueId,
    /// Bytes per second, by identity.
    pub rates: BTreeMap<String, u64>,
}

/// Replaces the gateway's report, and returns those of the others. It is not fenced, because a late
/// repeat only skews the shares of a limit for the few seconds for which gateways believe a report.
impl Command for GatewayRates {
    type Response = Vec<Self>;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::ACCOUNTING
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Vec<Self>> {
        GATEWAY_RATES.put(transaction, self.gateway, &self)?;
        let mut reports = GATEWAY_RATES.scan_all(transaction, ())?;
        reports.retain(|report| report.gateway != self.gateway);
        Ok(reports)
    }
}
