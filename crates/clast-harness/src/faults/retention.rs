//! Checks throughout a schedule that no record of a visible key's current manifest is released,
//! deallocated or truncated (I10).
//!
//! The manifests are decoded from their copies in slot files, so the check also covers keys that the
//! catalog lacks and holders that are stopped. The copy of a revision is stored before the chunks that
//! it replaces may be released (I8). A removal is therefore judged only after one more whole scan.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clast_codec::Profile;
use clast_common::task::run_blocking;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::checker::{Violation, ViolationKind};
use super::history::History;
use super::manifest_copies::Manifest;
use super::record_scanner::{Address, Change, RecordScanner};
use super::reports::Volume;
use super::shim::LossCounts;
use super::storage::{decode_fragments, is_manifest_copy};
use super::testbed::Testbed;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Removals {
    /// What happened to a record, and in which file.
    records: BTreeMap<Address, String>,
    /// The released ranges of each volume, with the start time of the request that returned them.
    released: BTreeMap<u64, (Instant, Vec<Range<u64>>)>,
}

impl Removals {
    fn add_removals(&mut self, other: Self) {
        self.records.extend(other.records);
        self.released.extend(other.released);
    }

    /// A recovery may reuse the offsets of a released tail under a later write epoch. A range therefore
    /// counts only if it was requested after `known_since`, a time at which the record was committed.
    fn describe_removal(
        &self,
        profile: Profile,
        address: &Address,
        known_since: Instant,
    ) -> Option<&str> {
        let record = address.get_range(profile);
        if let Some((request_time, ranges)) = self.released.get(&address.volume)
            && known_since < *request_time
            && ranges
                .iter()
                .any(|range| range.start < record.end && record.start < range.end)
        {
            return Some("released in the volume table");
        }
        self.records.get(address).map(String::as_str)
    }
}

/// The latest manifest of each key that any slot files have held.
#[derive(Default)]
struct Manifests {
    /// Each manifest, and when it was decoded.
    by_key: BTreeMap<String, (Manifest, Instant)>,
    /// The records of each copy, or `None` once it is decoded.
    fragments: BTreeMap<Address, Option<Vec<Vec<u8>>>>,
}

impl Manifests {
    fn add_record(
        &mut self,
        profile: Profile,
        address: Address,
        record: &[u8],
    ) -> anyhow::Result<()> {
        let entry = self.fragments.entry(address).or_insert(Some(Vec::new()));
        let Some(records) = entry else {
            return Ok(());
        };
        records.push(record.to_vec());
        let Some(chunk) = decode_fragments(profile, records) else {
            return Ok(());
        };
        *entry = None;
        let manifests = Manifest::decode_copies(&chunk)
            .with_context(|| format!("invalid manifest copy at {address:?}"))?;
        for manifest in manifests {
            if (self.by_key.get(&manifest.key)).is_none_or(|(known, _)| manifest.supersedes(known))
            {
                self.by_key
                    .insert(manifest.key.clone(), (manifest, Instant::now()));
            }
        }
        Ok(())
    }
}

pub(super) struct RetentionChecker {
    profile: Profile,
    scanner: RecordScanner,
    manifests: Manifests,
    /// Found before the start of the last scan.
    removals: Removals,
    /// Found since then.
    recent_removals: Removals,
}

impl RetentionChecker {
    pub fn new(profile: Profile, cluster_directory: &Path) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self {
            profile,
            scanner: RecordScanner::new(profile, cluster_directory.join("data")),
            manifests: Manifests::default(),
            removals: Removals::default(),
            recent_removals: Removals::default(),
        }))
    }

    fn add_released_ranges(&mut self, request_time: Instant, volumes: Vec<Volume>) {
        for Volume { id, released, .. } in volumes {
            (self.recent_removals.released).insert(id, (request_time, released));
        }
    }

    /// Blocks.
    pub fn scan_files(&mut self) -> Result<(), Violation> {
        (self.removals).add_removals(std::mem::take(&mut self.recent_removals));
        let mut first_error = None;
        self.scanner.scan_files(|path, address, change| {
            let action = match change {
                Change::Added(record) => {
                    if is_manifest_copy(record)
                        && let Err(error) = self.manifests.add_record(self.profile, address, record)
                    {
                        first_error.get_or_insert(format!("{error:#}"));
                    }
                    return;
                }
                Change::Truncated => "truncated",
                Change::Deallocated => "deallocated",
            };
            let description = format!("{action} in {}", path.display());
            self.recent_removals.records.insert(address, description);
        });
        first_error.map_or(Ok(()), |message| {
            Err(ViolationKind::InvalidSlotFile.with_message(message))
        })
    }

    /// Returns the chunks of `key` as of the last scan.
    pub fn list_addresses(&self, key: &str) -> Vec<Address> {
        let manifest = self.manifests.by_key.get(key).map(|(manifest, _)| manifest);
        Vec::from_iter(manifest.into_iter().flat_map(Manifest::iter_addresses))
    }

    /// Blocks.
    fn check_keys(&mut self, history: &History) -> Result<(), Violation> {
        self.scan_files()?;
        for (key, (manifest, known_since)) in &self.manifests.by_key {
            for address in manifest.iter_addresses() {
                if let Some(removal) =
                    (self.removals).describe_removal(self.profile, &address, *known_since)
                    && history.lock_checker().keys[key].visible_since.is_some()
                {
                    return Err(ViolationKind::DestroyedRecord.with_message(format!(
                        "revision {} of {key} refers to {address:?}, which was {removal}",
                        manifest.revision
                    )));
                }
            }
        }
        Ok(())
    }
}

impl Testbed {
    /// Adds the tasks of the check to `tasks`. They record a violation in the history.
    pub fn spawn_retention_check(&self, tasks: &mut JoinSet<()>) {
        let report_interval = CHECK_INTERVAL * self.gateways.len() as u32;
        for client in self.workload.clients.clone() {
            let checker = self.retention.clone();
            tasks.spawn(async move {
                loop {
                    let request_time = Instant::now();
                    if let Ok(volumes) = client.get_report("volumes", &[]).await {
                        let checker = checker.clone();
                        run_blocking(move || {
                            checker.lock().add_released_ranges(request_time, volumes)
                        })
                        .await;
                    }
                    sleep(report_interval).await;
                }
            });
        }
        let (checker, workload) = (self.retention.clone(), self.workload.clone());
        let history_owner = workload.clone();
        let check_keys = move || checker.lock().check_keys(&history_owner.history);
        tasks.spawn(async move {
            loop {
                if let Err(violation) = run_blocking(check_keys.clone()).await {
                    return workload.history.record_violation(violation);
                }
                sleep(CHECK_INTERVAL).await;
            }
        });
    }

    /// Judges the removals that the tasks have not, and checks that no visible key was left out.
    pub async fn finish_retention_check(&mut self) -> anyhow::Result<()> {
        self.retention.lock().scan_files()?;
        let request_time = Instant::now();
        let volumes = self.wait_for_report("volumes", &[]).await?;
        let files = self.workload.list_visible_files();
        let mut checker = self.retention.lock();
        checker.add_released_ranges(request_time, volumes);
        checker.scan_files()?;
        checker.check_keys(&self.workload.history)?;
        for file in files {
            let (manifest, _) = (checker.manifests.by_key.get(&file.key))
                .with_context(|| format!("no scan has found a manifest copy of {}", file.key))?;
            let label = match manifest.iter_addresses().count() {
                _ if manifest.is_interleaved() => "keys with interleaved stripes",
                1 => "keys with one plain stripe",
                _ => "keys with several plain stripes",
            };
            self.counts.add_observations(label, 1);
        }
        let record_count = checker.removals.records.len();
        (self.counts).add_observations("unused records deallocated or truncated", record_count);
        Ok(())
    }

    /// Undoes unsynced changes of the killed node `name`. That can shorten the file of an unfinished
    /// repair, which is no truncation by the product.
    pub fn drop_unsynced_writes(
        &self,
        name: &str,
        is_partial: bool,
        rng: &mut StdRng,
    ) -> std::io::Result<LossCounts> {
        let (machine, mut checker) = (self.get_machine(name), self.retention.lock());
        checker.scanner.forget_files(&machine.data_directory);
        machine.drop_unsynced_writes(is_partial, rng)
    }
}
