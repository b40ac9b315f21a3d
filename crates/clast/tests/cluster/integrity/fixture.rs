//! A cluster with known objects, and a copy of its source symbols from before any fault.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use clast_codec::Profile;
use clast_gateway::status::{SlotReport, SlotStatus, StatusReport, VolumeReport};
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use clast_maintenance::integrity::{FindingsReport, ScrubReport};
use clast_node::forgery::Forgery;
use clast_protocol::record::{Record, parse_records};

use super::oracle::compute_records;
use crate::slot_files::{SLOT_HEADER_LENGTH, get_slot_path, overwrite_records, read_records};

pub const BUCKET: &str = "integrity";

pub struct Fixture {
    pub cluster: TestCluster,
    pub profile: Profile,
    pub objects: Vec<Bytes>,
    /// The records of each source symbol, by volume.
    symbols: BTreeMap<u64, Vec<Vec<Record>>>,
    /// By volume and hexadecimal row.
    expected_records: RefCell<HashMap<(u64, String), Bytes>>,
}

impl Fixture {
    /// Has enough spare nodes in each site for `tolerance` quarantines.
    pub async fn start_small(object_count: u64) -> Self {
        let options = [
            "--profile",
            "small",
            "--nodes",
            "18",
            "--sites",
            "3",
            "--volume-size",
            "1MiB",
        ];
        Self::start(&options, object_count).await
    }

    /// Has the default code with short chunks, so that little data gives many records.
    pub async fn start_wide(node_count: &str, volume_size: &str, object_count: u64) -> Self {
        let options = [
            "--profile",
            "32,6,8,10,256KiB",
            "--nodes",
            node_count,
            "--volume-size",
            volume_size,
        ];
        Self::start(&options, object_count).await
    }

    pub async fn start(options: &[&str], object_count: u64) -> Self {
        let common_options = [
            "--cache-size",
            "0",
            "--scrub-interval",
            "36500d",
            "--repair-delay",
            "3s",
        ];
        let cluster = TestCluster::start(crate::PROGRAM, &[options, &common_options].concat());
        cluster.disable_rebalancing();
        let client = cluster.create_client(0);
        client.create_bucket(BUCKET).await.unwrap();
        let objects = Vec::from_iter(
            (0..object_count).map(|seed| Content::new(seed).generate_bytes(800_000)),
        );
        for (index, object) in objects.iter().enumerate() {
            client
                .put_object(BUCKET, &index.to_string(), object.clone())
                .await
                .unwrap();
        }
        let mut fixture = Self {
            profile: cluster
                .get_report::<StatusReport>("status", &[])
                .await
                .profile,
            cluster,
            objects,
            symbols: BTreeMap::new(),
            expected_records: RefCell::default(),
        };
        for (volume, files) in fixture.read_slot_files().await {
            let mut symbols = vec![Vec::new(); fixture.profile.symbol_count()];
            for (slot, records) in volume.slots.iter().zip(files) {
                let row = hex::decode(&slot.coefficients).unwrap();
                if row.iter().map(|&weight| usize::from(weight)).sum::<usize>() == 1 {
                    symbols[row.iter().position(|&weight| weight == 1).unwrap()] =
                        parse_records(&fixture.profile, records)
                            .map(Result::unwrap)
                            .collect();
                }
            }
            fixture.symbols.insert(volume.id, symbols);
        }
        fixture
    }

    pub fn list_nodes(&self) -> Vec<String> {
        let nodes = self.cluster.load_cluster_file().nodes;
        nodes.into_iter().map(|node| node.name).collect()
    }

    /// Lists the volumes that have records, longest first.
    pub async fn list_volumes(&self) -> Vec<VolumeReport> {
        let mut volumes: Vec<VolumeReport> = self.cluster.get_report("volumes", &[]).await;
        volumes.retain(|volume| volume.committed_length > 0);
        volumes.sort_by_key(|volume| std::cmp::Reverse(volume.committed_length));
        volumes
    }

    /// Returns the original records of one slot of `volume`.
    pub fn get_records(&self, volume: &VolumeReport) -> &[Record] {
        &self.symbols[&volume.id][0]
    }

    pub fn get_slot_path(&self, volume: &VolumeReport, index: usize) -> PathBuf {
        get_slot_path(&self.cluster, volume, index)
    }

    pub fn list_findings(&self) -> FindingsReport {
        serde_json::from_str(
            &self
                .cluster
                .run_command(&["integrity", "findings", "--json"]),
        )
        .unwrap()
    }

    pub fn run_scrub(&self) -> ScrubReport {
        serde_json::from_str(&self.cluster.run_command(&["scrub", "--wait", "--json"])).unwrap()
    }

    pub async fn verify_objects(&self) {
        let client = self.cluster.create_client(0);
        for (index, expected) in self.objects.iter().enumerate() {
            let actual = client.get_object(BUCKET, &index.to_string()).await.unwrap();
            assert!(actual == expected, "object {index} has wrong content");
        }
    }

    /// Forges the stored record `record_index` of a slot.
    pub fn forge_stored_record(
        &self,
        volume: &VolumeReport,
        slot: usize,
        record_index: usize,
        forgery: Forgery,
    ) -> bool {
        let record = &self.get_records(volume)[record_index];
        let (path, offset) = (
            self.get_slot_path(volume, slot),
            record.identity().address.offset as usize,
        );
        let stored = read_records(&path).slice(offset..offset + record.length());
        let forged = forgery.forge_records(self.profile, &stored);
        forged
            .inspect(|forged| overwrite_records(&path, offset, forged))
            .is_some()
    }

    /// Makes the holders of `slots` lose them, and waits until they have been replaced.
    pub async fn lose_slots(&self, slots: &[&SlotReport]) {
        let generations = Vec::from_iter(slots.iter().map(|slot| (&slot.node, slot.generation)));
        for slot in slots {
            let own = generations
                .iter()
                .filter(|entry| *entry.0 == slot.node)
                .map(|entry| entry.1);
            self.cluster
                .set_fault(&slot.node, "lose_slots", Vec::from_iter(own));
        }
        wait_until(
            "the lost slots are replaced and every slot is intact",
            async || {
                let volumes = self.list_volumes().await;
                volumes.iter().flat_map(|volume| &volume.slots).all(|slot| {
                    slot.state == SlotStatus::Active
                        && slot.damaged_bytes == 0
                        && !generations.contains(&(&slot.node, slot.generation))
                })
            },
        )
        .await;
    }

    /// Returns the holder of each active slot whose file differs from the expected records.
    pub async fn find_polluted_holders(&self) -> Vec<String> {
        let volumes = self.read_slot_files().await;
        let (mut holders, mut cache) = (Vec::new(), self.expected_records.borrow_mut());
        for (volume, files) in volumes {
            for (slot, actual) in volume.slots.into_iter().zip(files) {
                let expected = cache
                    .entry((volume.id, slot.coefficients))
                    .or_insert_with_key(|(id, row)| {
                        compute_records(self.profile, &self.symbols[id], &hex::decode(row).unwrap())
                    });
                if actual != *expected {
                    holders.push(slot.node);
                }
            }
        }
        holders
    }

    /// Reads the committed records of every slot. Repeats if a file is superseded meanwhile.
    async fn read_slot_files(&self) -> Vec<(VolumeReport, Vec<Bytes>)> {
        let read_volume = |volume: VolumeReport| {
            let files = (0..volume.slots.len()).map(|index| {
                let mut bytes = Bytes::from(fs::read(self.get_slot_path(&volume, index)).ok()?);
                bytes.truncate(SLOT_HEADER_LENGTH + volume.committed_length as usize);
                Some(bytes.slice(SLOT_HEADER_LENGTH..))
            });
            files
                .collect::<Option<Vec<_>>>()
                .map(|files| (volume, files))
        };
        let mut volumes = None;
        wait_until("every slot has its file", async || {
            volumes = self
                .list_volumes()
                .await
                .into_iter()
                .map(read_volume)
                .collect();
            volumes.is_some()
        })
        .await;
        volumes.unwrap()
    }
}
