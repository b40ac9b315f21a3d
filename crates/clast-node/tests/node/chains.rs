use std::ops::Range;
use std::time::Duration;

use clast_codec::{combine_rows, solve_weights};
use clast_planner::{SiteId, VolumeEpoch, WriteEpoch};
use clast_protocol::record::get_header_length;
use clast_protocol::{
    ChainError, ChainHop, ChainPlan, ChainReport, ChainRun, ChainTarget, DeleteSlot, GetMetrics,
    IoClass, ListSlots, Operation, Probe, Recode, RepairTraffic, SlotError,
};
use clast_rpc::{Activation, FormatVersion, Payload, Router};

use crate::support::{
    PROFILE, TIMEOUT, TestNetwork, TestNode, TestVolume, alter_record, create_slot_id,
};

/// Running helpers and newcomers, and the plan of the chain between them.
pub struct TestChain {
    pub network: TestNetwork,
    pub volume: TestVolume,
    pub plan: ChainPlan,
    pub helpers: Vec<TestNode>,
    pub newcomers: Vec<TestNode>,
}

impl TestChain {
    /// Replaces slot 0 by a fresh combination of its two neighbours.
    pub async fn start_local(volume: TestVolume) -> Self {
        Self::start_local_in(TestNetwork::new(), volume).await
    }

    pub async fn start_local_in(network: TestNetwork, volume: TestVolume) -> Self {
        let row = combine_rows(&[17, 99], &[volume.matrix.row(1), volume.matrix.row(2)]);
        Self::start(network, volume, 1..3, &[row]).await
    }

    /// Restores `rows` to the first slots. Each group is a site.
    async fn start(
        network: TestNetwork,
        volume: TestVolume,
        helper_slots: Range<usize>,
        rows: &[Vec<u8>],
    ) -> Self {
        let helper_rows: Vec<_> = helper_slots
            .clone()
            .map(|slot| volume.matrix.row(slot))
            .collect();
        let (mut helpers, mut hops) = (Vec::new(), Vec::new());
        for (index, slot) in helper_slots.enumerate() {
            let node = network.start_node(&format!("helper-{index}"), &[]).await;
            node.fill_slot(create_slot_id(slot, 1), &volume).await;
            let input_count = if index == 0 { 0 } else { rows.len() };
            let weights = rows.iter().enumerate().map(|(output, row)| {
                let own_weight = solve_weights(&helper_rows, row).unwrap()[index];
                let passed_on = (0..input_count).map(|input| u8::from(input == output));
                passed_on.chain([own_weight]).collect()
            });
            hops.push(ChainHop {
                peer: node.peer.clone(),
                site: SiteId(PROFILE.group_layout().group_of(slot) as u16),
                slot_file: create_slot_id(slot, 1),
                row: helper_rows[index].to_vec(),
                weights: weights.collect(),
            });
            helpers.push(node);
        }
        let plan = ChainPlan {
            trace: None,
            class: IoClass::Repair,
            epoch: VolumeEpoch(5),
            hops,
            targets: Vec::new(),
            span: volume.get_span(),
            hop_timeout: TIMEOUT,
        };
        let mut chain = Self {
            network,
            volume,
            plan,
            helpers,
            newcomers: Vec::new(),
        };
        for row in rows {
            chain.add_target(row.clone()).await;
        }
        chain
    }

    /// Makes hop `index` a source, and gives its weights to the next hop, which must combine.
    pub fn convert_to_source(&mut self, index: usize) {
        let weights = std::mem::take(&mut self.plan.hops[index].weights);
        for (row, mut merged) in self.plan.hops[index + 1].weights.iter_mut().zip(weights) {
            merged.extend(row.last());
            *row = merged;
        }
    }

    async fn add_target(&mut self, row: Vec<u8>) {
        let slot = self.newcomers.len();
        let node = self
            .network
            .start_node(&format!("newcomer-{slot}"), &[])
            .await;
        self.plan.targets.push(ChainTarget {
            peer: node.peer.clone(),
            site: SiteId(0),
            slot_file: create_slot_id(slot, 2),
            row,
        });
        self.newcomers.push(node);
    }

    pub async fn run_plan(&self) -> Result<ChainReport, ChainError> {
        let keys = self.network.gateway.gateway_keys().unwrap();
        let committed_length = self.volume.get_span().range.end;
        let run = ChainRun::begin_transfers(
            &self.network.client,
            &self.plan,
            committed_length,
            Default::default(),
        )
        .await?;
        let report = run.stream_records(keys, std::time::Duration::ZERO).await?;
        run.finish_transfers(report.end).await?;
        Ok(report)
    }

    /// Runs the plan with hop 0 replaced by a mock that gives `response`, or never answers.
    async fn run_with_mock(
        &mut self,
        response: Option<Result<Vec<u8>, ChainError>>,
    ) -> Result<ChainReport, ChainError> {
        let mut router = Router::new();
        router.register(move |_, _: Recode, _| {
            let response = response.clone();
            async move {
                match response {
                    Some(result) => Ok((RepairTraffic::default(), result?.into())),
                    None => std::future::pending().await,
                }
            }
        });
        let (peer, _server) = self.network.serve_router("mock", router).await;
        self.plan.hops[0].peer = peer;
        self.run_plan().await
    }

    async fn audit_target(&self, index: usize) -> bool {
        let ChainTarget { slot_file, row, .. } = &self.plan.targets[index];
        let audit =
            self.newcomers[index].audit_span(*slot_file, &self.volume, row, self.volume.get_span());
        let (report, is_valid) = audit.await.unwrap();
        is_valid && report.damaged.is_empty()
    }

    pub async fn assert_restored(&self) {
        for (index, target) in self.plan.targets.iter().enumerate() {
            self.newcomers[index]
                .assert_content(target.slot_file, &self.volume, &target.row)
                .await;
            assert!(self.audit_target(index).await);
        }
    }
}

#[tokio::test]
async fn one_loss_is_recoded_within_its_site_span_by_span() {
    let mut volume = TestVolume::new(&[262_144, 262_144, 262_143, 1].repeat(14));
    volume.add_chunk(WriteEpoch(3), 5000);
    let length = volume.get_length();
    let mut chain = TestChain::start_local(volume).await;
    chain.plan.span.length_limit = 2_300_000;

    let mut reported = RepairTraffic::default();
    for _ in 0..2 {
        assert!(!chain.plan.span.range.is_empty());
        let report = chain.run_plan().await.unwrap();
        chain.plan.span.range.start = report.end;
        reported += report.traffic;
    }
    chain.assert_restored().await;
    assert_eq!(
        (reported.transferred_bytes, reported.cross_site_bytes),
        (2 * length, 0)
    );
    for helper in &chain.helpers {
        assert_eq!(
            helper
                .call(Probe)
                .await
                .unwrap()
                .repair_traffic
                .transferred_bytes,
            length
        );
    }

    let (newcomer, slot) = (&chain.newcomers[0], create_slot_id(0, 2));
    let current = WriteEpoch(3);
    assert_eq!(
        newcomer.open_slot(slot, 2, 0).await,
        Err(SlotError::StaleWriteEpoch { current })
    );
    newcomer.open_slot(slot, 4, length).await.unwrap();
}

#[tokio::test]
async fn a_chain_uses_its_class_and_one_long_operation_per_batch() {
    let mut chain = TestChain::start_local(TestVolume::new(&[262_144; 80])).await;
    chain.convert_to_source(0);
    chain.plan.class = IoClass::UrgentRepair;
    let gateway = &chain.network.gateway;
    let activation = Activation::sign(gateway.gateway_keys().unwrap(), FormatVersion::LATEST);
    gateway
        .active_format()
        .apply_activation(activation)
        .unwrap();
    chain.run_plan().await.unwrap();
    // The newcomer also begins and finishes the transfer, and writes an early delivery separately.
    for (node, expected_counts) in
        chain
            .helpers
            .iter()
            .chain(&chain.newcomers)
            .zip([2..=2, 2..=2, 4..=5])
    {
        let queues = &node.call(GetMetrics).await.unwrap().disk_queues[0];
        let classes = [IoClass::UrgentRepair, IoClass::Repair];
        let counts = classes.map(|class| queues[&class].operation_count);
        assert!(
            expected_counts.contains(&counts[0]) && counts[1] == 0,
            "{counts:?}"
        );
    }

    // This reads the whole slot, of over 5 MiB, with one request.
    chain.assert_restored().await;
    let metrics = chain.newcomers[0].call(GetMetrics).await.unwrap();
    assert_eq!(
        metrics.disk_queues[0][&IoClass::ClientRead].operation_count,
        2
    );
}

#[tokio::test]
async fn each_edge_between_sites_carries_padding_once() {
    let volume = TestVolume::new(&[262_144; 8]);
    let (padding_length, row) = (volume.get_length() / 4, volume.matrix.row(0).to_vec());
    // The edges are 1 -> 1 -> 2 -> 2 -> 0 by site.
    let chain = TestChain::start(TestNetwork::new(), volume, 4..8, &[row]).await;
    for _ in 0..2 {
        for (peer, request) in chain.plan.iter_warm_ups() {
            let call = (chain.network.client).call(peer, &request, Payload::empty(), TIMEOUT);
            call.await.unwrap();
        }
    }
    let expected_lengths = [
        (0, 0),
        (padding_length, 0),
        (0, 0),
        (0, 0),
        (0, padding_length),
    ];
    for (node, expected) in (chain.helpers.iter().chain(&chain.newcomers)).zip(expected_lengths) {
        let operations = node.call(GetMetrics).await.unwrap().operations;
        let lengths = (operations.get(&Operation::Other))
            .map(|counters| (counters.sent_bytes, counters.received_bytes));
        assert_eq!(lengths.unwrap_or_default(), expected);
    }
}

#[tokio::test]
async fn one_chain_restores_a_whole_group_from_two_rows() {
    let volume = TestVolume::new(&[262_144, 100].repeat(12));
    let length = volume.get_length();
    let rows: Vec<Vec<u8>> = (0..3)
        .map(|slot| volume.matrix.row(slot).to_vec())
        .collect();
    let mut chain = TestChain::start(TestNetwork::new(), volume, 4..8, &rows[..2]).await;
    let group_weights = solve_weights(&[&rows[0], &rows[1]], &rows[2]).unwrap();
    let last_weights = &mut chain.plan.hops[3].weights;
    last_weights.push(combine_rows(
        &group_weights,
        &[&last_weights[0], &last_weights[1]],
    ));
    let result = chain.run_plan().await;
    assert!(
        matches!(result, Err(ChainError::InvalidPlan { .. })),
        "{result:?}"
    );
    chain.add_target(rows[2].clone()).await;

    let traffic = chain.run_plan().await.unwrap().traffic;
    chain.assert_restored().await;
    assert_eq!(traffic.transferred_bytes, (3 * 2 + 3) * length);
    assert_eq!(traffic.cross_site_bytes, (2 + 3) * length);
}

#[tokio::test]
async fn sources_send_one_row_and_their_receiver_checks_it() {
    for (sources, fragment_count) in [([0, 2], 1 + 2 + 1 + 2), ([1, 2], 2 + 1 + 1 + 2)] {
        let volume = TestVolume::new(&[262_144, 100].repeat(12));
        let (length, offset) = (volume.get_length(), volume.offsets[20]);
        let rows = [0, 1].map(|slot| volume.matrix.row(slot).to_vec());
        let mut chain = TestChain::start(TestNetwork::new(), volume, 4..8, &rows).await;
        sources
            .into_iter()
            .for_each(|index| chain.convert_to_source(index));
        let traffic = chain.run_plan().await.unwrap().traffic;
        chain.assert_restored().await;
        assert_eq!(traffic.transferred_bytes, fragment_count * length);

        let source = sources[0];
        chain.helpers[source].overwrite_bytes(
            chain.plan.hops[source].slot_file,
            offset + 900,
            b"bit rot",
        );
        let result = chain.run_plan().await;
        assert!(
            matches!(result, Err(ChainError::BadEdge { sender, .. }) if sender == source),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn an_empty_span_creates_and_extends_the_target() {
    let mut chain = TestChain::start_local(TestVolume::new(&[])).await;
    chain.plan.hops.clear();
    for length in [0, 5120] {
        chain.plan.span.range = length..length;
        assert_eq!(chain.run_plan().await.unwrap().end, length);
    }
    chain.newcomers.remove(0).shut_down().await;
    let newcomer = chain.network.start_node("newcomer-0", &[]).await;
    assert_eq!(newcomer.call(ListSlots).await.unwrap()[0].length, 5120);
}

#[tokio::test]
async fn errors_name_the_hop_and_range_at_fault() {
    let volume = TestVolume::new(&[9000; 4]);
    let rows = [volume.matrix.row(0).to_vec()];
    let range = volume.offsets[2]..volume.offsets[3];
    let mut chain = TestChain::start(TestNetwork::new(), volume, 4..8, &rows).await;

    let slot_file = chain.plan.hops[0].slot_file;
    chain.helpers[0].overwrite_bytes(slot_file, range.start + 900, b"bit rot");
    assert_eq!(
        chain.run_plan().await,
        Err(ChainError::HopDamaged { hop: 0, range })
    );

    chain.helpers[0]
        .call(DeleteSlot {
            slot_file,
            history: None,
        })
        .await
        .unwrap();
    let error = SlotError::NotFound;
    assert_eq!(
        chain.run_plan().await,
        Err(ChainError::HopFailed { hop: 0, error })
    );

    chain.helpers.remove(1).shut_down().await;
    let result = chain.run_plan().await;
    assert!(
        matches!(result, Err(ChainError::HopUnreachable { hop: 1, .. })),
        "{result:?}"
    );

    chain.newcomers.remove(0).shut_down().await;
    let result = chain.run_plan().await;
    assert!(
        matches!(result, Err(ChainError::TargetUnreachable { target: 0, .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn a_stalled_hop_is_named_by_its_successor() {
    let mut chain = TestChain::start_local(TestVolume::new(&[9000])).await;
    chain.run_plan().await.unwrap();
    chain.plan.hop_timeout = Duration::from_secs(5);
    let result = chain.run_with_mock(None).await;
    assert!(
        matches!(result, Err(ChainError::HopUnreachable { hop: 0, .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn wrong_input_is_caught_by_the_next_hop_or_by_the_audit() {
    let mut chain = TestChain::start_local(TestVolume::new(&[9000])).await;
    let row = chain.plan.compute_rows(1).unwrap().remove(0);
    let valid = chain.volume.encode_row(&row);
    let payload_index = get_header_length(&PROFILE);

    // Key ID, volume, offset, write epoch, length, chunk hash, symbol hash, coefficient, padding.
    let field_indices = [12, 16, 24, 32, 36, 40, 72, 200, 210];
    let mut payloads = field_indices
        .map(|index| alter_record(valid.clone(), index))
        .to_vec();
    let mut wrong_crc = valid.clone();
    wrong_crc[payload_index] ^= 1;
    payloads.extend([
        wrong_crc,
        Vec::new(),
        TestVolume::new(&[8999]).encode_row(&row),
    ]);
    for payload in payloads {
        let result = chain.run_with_mock(Some(Ok(payload))).await;
        assert!(
            matches!(result, Err(ChainError::BadEdge { sender: 0, .. })),
            "{result:?}"
        );
    }

    let accusation = ChainError::HopDamaged {
        hop: 1,
        range: 0..512,
    };
    let result = chain.run_with_mock(Some(Err(accusation))).await;
    assert!(
        matches!(result, Err(ChainError::HopFailed { hop: 0, .. })),
        "{result:?}"
    );

    chain
        .run_with_mock(Some(Ok(alter_record(valid.clone(), payload_index))))
        .await
        .unwrap();
    assert!(!chain.audit_target(0).await);
    chain.run_with_mock(Some(Ok(valid))).await.unwrap();
    chain.assert_restored().await;
}
