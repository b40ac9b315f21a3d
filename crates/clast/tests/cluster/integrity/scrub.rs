//! Bit rot, the scrub, and the rows that repair reveals to each process.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use clast_codec::RankTracker;
use clast_gateway::status::VolumeReport;
use clast_harness::process::Signal;
use clast_harness::wait_until;
use clast_maintenance::integrity::{FindingKind, ScrubReport};

use super::fixture::Fixture;
use crate::slot_files::overwrite_records;

/// Overwrites 8 bytes at `position` in the record `record_index` of a slot.
fn corrupt_record(
    fixture: &Fixture,
    volume: &VolumeReport,
    slot: usize,
    record_index: usize,
    position: usize,
) {
    let record = &fixture.get_records(volume)[record_index];
    let offset = record.identity().address.offset as usize + position % (record.length() - 8);
    overwrite_records(&fixture.get_slot_path(volume, slot), offset, b"bit rot!");
}

/// Corrupts each chunk of the longest volume in 10 of its first 20 slots, in headers and payloads.
async fn scatter_bit_rot(fixture: &Fixture) {
    let volume = &fixture.list_volumes().await[0];
    let mut corrupt_slots = BTreeSet::new();
    for record_index in 0..fixture.get_records(volume).len() {
        for hit in 0..10 {
            let slot = (7 * record_index + hit) % 20;
            corrupt_record(fixture, volume, slot, record_index, hit * hit * 37);
            corrupt_slots.insert(slot);
        }
    }
    assert_eq!(corrupt_slots.len(), 20);
    assert_eq!(fixture.find_polluted_holders().await.len(), 20);
}

async fn verify_scattered_bit_rot(fixture: &Fixture) {
    scatter_bit_rot(fixture).await;
    let report = fixture.run_scrub();
    assert_eq!(
        (report.unrepaired_slot_count, report.skipped_slot_count),
        (0, 0)
    );
    assert_eq!(fixture.find_polluted_holders().await, [""; 0]);
    let report = fixture.list_findings();
    assert_eq!(
        BTreeSet::from_iter(report.findings.iter().map(|finding| finding.slot)).len(),
        20
    );

    scatter_bit_rot(fixture).await;
    fixture.verify_objects().await;
    fixture.run_scrub();
    assert_eq!(fixture.find_polluted_holders().await, [""; 0]);
    let report = fixture.list_findings();
    assert!(report.quarantined_nodes.is_empty());
    assert!(
        report
            .findings
            .iter()
            .all(|finding| finding.kind == FindingKind::Damage),
        "{report:?}"
    );
}

/// Destroys the holders of the slots `indices` of the longest volume. Returns the highest rank that
/// a node has for any chunk from its stored row and the records that the repair sent it (I4).
async fn measure_revealed_rank(fixture: &Fixture, indices: Range<usize>) -> usize {
    let (cluster, nodes) = (&fixture.cluster, fixture.list_nodes());
    let read_rows =
        |node: &String| cluster.read_events::<(u64, u64, Vec<u8>)>(node, "received_row");
    let previous_counts = Vec::from_iter(nodes.iter().map(|node| read_rows(node).len()));
    let volume = &fixture.list_volumes().await[0];
    cluster.run_dev(
        "destroy",
        &Vec::from_iter(volume.slots[indices.clone()].iter().map(|slot| &slot.node)),
    );
    cluster.wait_until_repaired().await;

    let (mut max_rank, mut row_counts) = (0, BTreeMap::<u64, usize>::new());
    for (node, previous_count) in nodes.iter().zip(previous_counts) {
        // A gateway can obtain a fragment only by a read request.
        assert!(cluster.read_events::<usize>(node, "served_read").is_empty());
        let mut rows_by_offset = BTreeMap::<_, Vec<_>>::new();
        for (_, offset, row) in read_rows(node)
            .into_iter()
            .skip(previous_count)
            .filter(|event| event.0 == volume.id)
        {
            rows_by_offset.entry(offset).or_default().push(row);
            *row_counts.entry(offset).or_default() += 1;
        }
        let stored_slot = volume.slots.iter().find(|slot| slot.node == *node);
        for mut rows in rows_by_offset.into_values() {
            rows.extend(stored_slot.map(|slot| hex::decode(&slot.coefficients).unwrap()));
            let mut tracker = RankTracker::new(fixture.profile.symbol_count());
            max_rank = max_rank.max(rows.iter().filter(|row| tracker.insert(row)).count());
        }
    }
    let row_count = *row_counts.values().min().unwrap();
    println!(
        "lost slots {indices:?}: nodes received {row_count} rows of each chunk, and the highest rank is {max_rank}"
    );
    assert_eq!(row_counts.len(), fixture.get_records(volume).len());
    assert!(row_count >= indices.len() * (fixture.profile.min_group_size() - 1));
    max_rank
}

/// One test covers both properties, because a cluster of 66 nodes is expensive to start.
#[tokio::test]
async fn default_code_reveals_no_chunk_in_repair_and_survives_rot_in_twenty_slots() {
    let fixture = Fixture::start_wide("66", "64MiB", 8).await;
    verify_scattered_bit_rot(&fixture).await;
    for node in fixture.list_nodes() {
        fixture.cluster.set_fault(&node, "log_rows", true);
    }
    // One loss; then a whole group and part of another.
    for indices in [7..8, 0..10] {
        let max_rank = measure_revealed_rank(&fixture, indices).await;
        assert!((2..fixture.profile.symbol_count()).contains(&max_rank));
    }
}

#[tokio::test]
async fn background_scrub_repairs_unread_rot_and_keeps_its_progress_across_restarts() {
    let fixture = Fixture::start_small(2).await;
    let cluster = &fixture.cluster;
    let pass_time = fixture.run_scrub().oldest_pass_time;
    assert!(pass_time.is_some());
    let gateways = ["gateway-0", "gateway-1"];
    cluster.run_dev("kill", &gateways);
    cluster.run_dev("start", &gateways);
    assert_eq!(
        cluster
            .get_report::<ScrubReport>("scrub", &[])
            .await
            .oldest_pass_time,
        pass_time
    );

    let volume = &fixture.list_volumes().await[0];
    corrupt_record(&fixture, volume, 8, 0, 5000);
    cluster.run_command(&["cluster", "set", "--scrub-interval", "3s"]);
    wait_until("the scrub has restored the slot", async || {
        fixture.find_polluted_holders().await.is_empty()
    })
    .await;
    let text = cluster.run_command(&["integrity", "findings"]);
    assert!(
        text.contains("damage") && text.contains(&volume.slots[8].node),
        "{text}"
    );
}

#[tokio::test]
async fn only_a_holder_that_answers_probes_gets_a_finding_for_a_missing_proof() {
    let fixture = Fixture::start_small(1).await;
    let (cluster, volume) = (&fixture.cluster, &fixture.list_volumes().await[0]);
    let [crashed_holder, refusing_holder] = [0, 1].map(|index| volume.slots[index].node.as_str());
    cluster.set_fault(refusing_holder, "refuse_audits", true);
    // The scrub starts before the node table lists the holder as down.
    cluster.signal_processes(&[crashed_holder], Signal::KILL);
    cluster.run_command(&["scrub"]);
    wait_until("the scrub has ended", async || {
        let report: ScrubReport = cluster.get_report("scrub", &[]).await;
        report.oldest_pass_time.is_some() && report.pending_volume_count == 0
    })
    .await;
    let findings = fixture.list_findings().findings;
    let findings = (findings.iter()).map(|finding| (finding.node.as_str(), finding.kind));
    assert_eq!(
        BTreeSet::from_iter(findings),
        [(refusing_holder, FindingKind::MissingProof)].into()
    );
}
