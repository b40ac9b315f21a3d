//! The parts of the admin API's reports that the checks use, and the requests for them.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clast_codec::Profile;
use futures::future::select_ok;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::checker::{Violation, ViolationKind};
use super::health::RECOVERY_TIMEOUT;
use super::testbed::Testbed;
use super::workload::{BUCKET, TestFile};

const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
pub(super) struct Status {
    pub verdict: Verdict,
    pub profile: Profile,
    pub is_current: bool,
    pub degraded_volume_count: usize,
    pub damaged_volume_count: usize,
    pub stuck_volumes: Vec<serde_json::Value>,
    pub repair: Repair,
    pub raft_groups: Vec<RaftGroup>,
    pub nodes: Vec<Member>,
    pub gateways: Vec<Member>,
    pub faulty_disks: Vec<FaultyDisk>,
    pub disk_drains: Vec<serde_json::Value>,
    pub notices: Vec<Notice>,
}

#[derive(Deserialize)]
pub(super) struct Notice {
    pub kind: String,
    pub message: String,
}

#[derive(Debug, Deserialize)]
pub(super) struct FaultyDisk {
    pub directory: PathBuf,
    pub state: String,
}

#[derive(Debug, Deserialize)]
pub(super) struct Verdict {
    pub safety: String,
    pub explanation: String,
}

impl Verdict {
    pub fn is_safe(&self) -> bool {
        self.safety == "safe"
    }
}

#[derive(Deserialize)]
pub(super) struct Repair {
    pub active_transfer_count: usize,
    pub restored_bytes: u64,
    pub fresh_slot_count: usize,
    pub exact_slot_count: usize,
}

#[derive(Clone, Debug, Deserialize)]
pub(super) struct RaftGroup {
    pub name: String,
    pub leader: Option<String>,
    pub voters: Vec<String>,
    pub quorum_margin: Option<i64>,
}

impl RaftGroup {
    /// Counts the voters among `names`.
    pub fn count_voters(&self, names: &[String]) -> usize {
        names
            .iter()
            .filter(|name| self.voters.contains(name))
            .count()
    }

    /// Returns whether `directory`, an entry of `raft/replicas`, belongs to this group.
    pub fn has_replica(&self, directory: &Path) -> bool {
        let name = directory.file_name().unwrap_or_default().to_string_lossy();
        name.split('.').next() == Some(&self.name)
    }
}

#[derive(Debug, Deserialize)]
pub(super) struct Member {
    pub name: String,
    pub site: String,
    pub is_up: bool,
    #[serde(default)]
    pub slot_count: usize,
    /// Empty for a gateway.
    #[serde(default)]
    pub address: String,
    #[serde(default)]
    pub is_quarantined: bool,
}

#[derive(Deserialize)]
pub(super) struct Volume {
    pub id: u64,
    pub layout: clast_codec::LayoutKind,
    pub epoch: u64,
    pub committed_length: u64,
    pub released: Vec<Range<u64>>,
    #[serde(default)]
    pub unreferenced: Vec<Range<u64>>,
    pub is_unreconciled: bool,
    #[serde(default)]
    pub is_finalized: bool,
    pub owner: Option<String>,
    pub slots: Vec<Slot>,
    pub transfers: Vec<Transfer>,
}

#[derive(Deserialize)]
pub(super) struct Transfer {
    pub slot: usize,
    pub node: String,
}

#[derive(Deserialize)]
pub(super) struct Slot {
    pub node: String,
    pub site: String,
    pub state: String,
    pub damaged_bytes: u64,
    pub generation: u64,
    #[serde(with = "hex")]
    pub coefficients: Vec<u8>,
}

#[derive(Deserialize)]
pub(super) struct Stat {
    pub volumes: Vec<u64>,
}

#[derive(Deserialize)]
pub(super) struct UnreadableFiles {
    pub files: Vec<FileName>,
}

#[derive(Deserialize)]
pub(super) struct FileName {
    pub key: String,
}

impl Testbed {
    /// Fetches an admin report from the gateway that answers first.
    pub async fn query_gateways<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
    ) -> anyhow::Result<T> {
        let clients = self.workload.clients.iter();
        let requests = clients.map(|client| Box::pin(client.get_report(path, query)));
        Ok(select_ok(requests).await?.0)
    }

    /// Like [`Self::query_gateways`], but fails after `REPORT_TIMEOUT`.
    pub async fn fetch_report<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        timeout(REPORT_TIMEOUT, self.query_gateways(path, &[])).await?
    }

    /// Repeats [`Self::query_gateways`] until it succeeds.
    pub async fn wait_for_report<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
    ) -> Result<T, Violation> {
        let fetch_report = async || self.query_gateways(path, query).await;
        (self.workload.history)
            .wait_until(ViolationKind::Unavailable, RECOVERY_TIMEOUT, fetch_report)
            .await
    }

    /// Returns the current Raft groups, or the last known ones if no gateway answers.
    pub async fn get_raft_groups(&mut self) -> Vec<RaftGroup> {
        if let Ok(status) = self.fetch_report::<Status>("status").await {
            self.raft_groups = status.raft_groups;
        }
        self.raft_groups.clone()
    }

    pub async fn fetch_volume(&self, id: u64) -> Result<Volume, Violation> {
        self.wait_for_report(&format!("volumes/{id}"), &[]).await
    }

    pub async fn fetch_volume_ids(&self, file: &TestFile) -> Result<Vec<u64>, Violation> {
        let query = [("bucket", BUCKET), ("key", &file.key)];
        Ok(self.wait_for_report::<Stat>("stat", &query).await?.volumes)
    }

    /// Returns the first volume of `file`.
    pub async fn find_volume(&self, file: &TestFile) -> Result<Volume, Violation> {
        self.fetch_volume(self.fetch_volume_ids(file).await?[0])
            .await
    }
}
