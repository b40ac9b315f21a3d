//! Forging nodes during repair.
//!
//! `CLAST_TEST_INJECTION_COUNT=1000` selects the long form: the default code on 72 nodes, until that
//! many forgeries have been injected into repairs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use clast_gateway::status::{SlotReport, VolumeReport};
use clast_harness::wait_until;
use clast_maintenance::integrity::FindingKind;
use clast_node::forgery::{Behavior, Forgery};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::timeout;

use super::fixture::Fixture;
use crate::slot_files::overwrite_records;

const BEHAVIORS: [Behavior; 10] = [
    Behavior::ForgeSentOutput,
    Behavior::ForgeInput,
    Behavior::DiscardDeliveries,
    Behavior::ForgeComputedOutput,
    Behavior::AccuseOtherHops,
    Behavior::ForgeReads,
    Behavior::ForgeUntracedOutput,
    Behavior::MisreportEnd,
    Behavior::ForgeDeliveries,
    Behavior::AbortTransfers,
];
const FORGERIES: [Forgery; 5] = [
    Forgery::FlipPayloadBit,
    Forgery::ZeroPayloadAndTag,
    Forgery::SubstituteChunk,
    Forgery::SubstituteRow,
    Forgery::AlterHeader,
];

/// Without the audit, pollution can make a volume unrepairable, so it is measured after this time.
const UNAUDITED_REPAIR_TIMEOUT: Duration = Duration::from_secs(30);

/// With this variable set, `colluders_neither_pollute_nor_frame_nor_stall` must fail.
fn is_audit_skipped() -> bool {
    std::env::var_os("CLAST_TEST_SKIP_AUDIT").is_some()
}

/// Chooses up to two slots of a group with a colluder. Losses and colluders together stay within
/// the volume's tolerance.
fn choose_losses<'a>(
    fixture: &Fixture,
    volume: &'a VolumeReport,
    colluders: &[String],
    rng: &mut StdRng,
) -> Vec<&'a SlotReport> {
    let colluder_slots = Vec::from_iter(
        volume
            .slots
            .iter()
            .filter(|slot| colluders.contains(&slot.node)),
    );
    let group = colluder_slots.choose(rng).map(|slot| slot.group);
    let mut slots = Vec::from_iter(volume.slots.iter().filter(|slot| Some(slot.group) == group));
    slots.shuffle(rng);
    let mut faulty_count = colluder_slots.len();
    slots.retain(|slot| {
        let is_colluder = colluders.contains(&slot.node);
        faulty_count += usize::from(!is_colluder);
        is_colluder || faulty_count <= fixture.profile.tolerance()
    });
    slots.truncate(rng.random_range(1..=2));
    slots
}

/// Repairs losses in every volume while `colluders` lie. Returns the quarantined nodes.
async fn run_round(fixture: &Fixture, colluders: &[String], rng: &mut StdRng) -> Vec<String> {
    let volumes = fixture.list_volumes().await;
    let losses = Vec::from_iter(
        volumes
            .iter()
            .flat_map(|volume| choose_losses(fixture, volume, colluders, rng)),
    );
    if !is_audit_skipped() {
        tokio::join!(fixture.lose_slots(&losses), fixture.verify_objects());
    } else if timeout(UNAUDITED_REPAIR_TIMEOUT, fixture.lose_slots(&losses))
        .await
        .is_err()
    {
        println!("the unaudited repair did not finish within {UNAUDITED_REPAIR_TIMEOUT:?}");
    }
    let mut polluted_holders = fixture.find_polluted_holders().await;
    polluted_holders.retain(|node| !colluders.contains(node));
    assert!(
        polluted_holders.is_empty(),
        "after the loss of {} of {} slots, {} slots on {} honest nodes are polluted: {polluted_holders:?}",
        losses.len(),
        volumes.len() * fixture.profile.group_layout().slot_count(),
        polluted_holders.len(),
        BTreeSet::from_iter(&polluted_holders).len()
    );
    fixture.verify_objects().await;
    fixture.run_scrub();

    let report = fixture.list_findings();
    for edge in report.bad_edges {
        assert!(
            edge.iter().any(|node| colluders.contains(node)),
            "{edge:?} joins two honest nodes"
        );
    }
    let quarantined = Vec::from_iter(report.quarantined_nodes.into_iter().map(|entry| entry.node));
    assert!(
        quarantined.iter().all(|node| colluders.contains(node)),
        "{quarantined:?} includes an honest node"
    );
    quarantined
}

fn count_injections(fixture: &Fixture) -> BTreeMap<(Behavior, Forgery), usize> {
    let mut counts = BTreeMap::new();
    for node in fixture.list_nodes() {
        for fault in fixture.cluster.read_events(&node, "injection") {
            *counts.entry(fault).or_default() += 1;
        }
    }
    counts
}

fn set_audit_skipped(fixture: &Fixture, is_skipped: bool) {
    for gateway in fixture.cluster.load_cluster_file().gateways {
        fixture
            .cluster
            .set_fault(&gateway.name, "skip_repair_audit", is_skipped);
    }
}

#[tokio::test]
async fn colluders_neither_pollute_nor_frame_nor_stall() {
    let (fixture, min_injection_count) = match std::env::var("CLAST_TEST_INJECTION_COUNT") {
        Ok(count) => (
            Fixture::start_wide("72", "2MiB", 24).await,
            count.parse().unwrap(),
        ),
        Err(_) => (Fixture::start_small(6).await, 30),
    };
    set_audit_skipped(&fixture, is_audit_skipped());
    let (cluster, mut nodes, mut rng) = (
        &fixture.cluster,
        fixture.list_nodes(),
        StdRng::seed_from_u64(3),
    );
    let (mut stored_count, mut quarantine_count, mut unused_behaviors) = (0, 0, BEHAVIORS.to_vec());
    let mut forgeries = FORGERIES.into_iter().cycle();
    for round in 1..=100 + min_injection_count {
        let start_time = Instant::now();
        nodes.shuffle(&mut rng);
        let colluders = &nodes[..fixture.profile.tolerance()];
        let behaviors = if unused_behaviors.is_empty() {
            &BEHAVIORS[..]
        } else {
            &unused_behaviors
        };
        for (node, fault) in colluders
            .iter()
            .zip(behaviors.iter().cycle().skip(round).zip(&mut forgeries))
        {
            cluster.set_fault(node, "forgery", fault);
        }
        // In every second round, one colluder also forges a stored record.
        let volume = &fixture.list_volumes().await[0];
        if round % 2 == 0
            && let Some(slot) = volume
                .slots
                .iter()
                .position(|slot| colluders.contains(&slot.node))
        {
            stored_count += usize::from(fixture.forge_stored_record(
                volume,
                slot,
                0,
                forgeries.next().unwrap(),
            ));
        }
        quarantine_count += run_round(&fixture, colluders, &mut rng).await.len();
        for node in colluders {
            cluster.clear_fault(node, "forgery");
        }
        assert_eq!(fixture.find_polluted_holders().await, [""; 0]);
        for node in colluders {
            cluster.run_command(&["integrity", "lift", node]);
        }

        let counts = count_injections(&fixture);
        let used_behaviors = BTreeSet::from_iter(counts.keys().map(|fault| fault.0));
        unused_behaviors.retain(|behavior| !used_behaviors.contains(behavior));
        let count_where = |is_read| -> usize {
            let entries = counts
                .iter()
                .filter(|(fault, _)| (fault.0 == Behavior::ForgeReads) == is_read);
            entries.map(|(_, count)| count).sum()
        };
        let (repair_count, read_count) = (count_where(false), count_where(true));
        println!(
            "round {round} took {:.1?}; injections so far: {repair_count} in repairs, {read_count} in reads, \
             {stored_count} in slot files; quarantines: {quarantine_count}",
            start_time.elapsed()
        );
        if repair_count >= min_injection_count && unused_behaviors.is_empty() {
            println!("{counts:?}");
            return;
        }
    }
    panic!("too few injections; unused behaviors: {unused_behaviors:?}");
}

/// One helper forges during one repair. Then each group loses two slots, with every node honest.
/// Returns the number of polluted slots after each repair.
async fn measure_spread(fixture: &Fixture) -> Vec<usize> {
    let profile = fixture.profile;
    let lose_slots = async |indices: &[usize]| {
        let volume = &fixture.list_volumes().await[0];
        fixture
            .lose_slots(&Vec::from_iter(
                indices.iter().map(|&index| &volume.slots[index]),
            ))
            .await;
        fixture.find_polluted_holders().await.len()
    };
    let liar = &fixture.list_volumes().await[0].slots[1].node;
    fixture.cluster.set_fault(
        liar,
        "forgery",
        (Behavior::ForgeSentOutput, Forgery::FlipPayloadBit),
    );
    let mut polluted_counts = vec![lose_slots(&[0]).await];
    fixture.cluster.clear_fault(liar, "forgery");
    let layout = profile
        .get_layout(fixture.list_volumes().await[0].layout)
        .unwrap();
    for group in (0..profile.group_count()).rev() {
        let first_slot = layout.group_slots(group).start;
        polluted_counts.push(lose_slots(&[first_slot + 1, first_slot + 2]).await);
    }
    polluted_counts
}

#[tokio::test]
async fn without_the_audit_one_forgery_spreads_through_honest_repairs() {
    let fixture = match std::env::var_os("CLAST_TEST_INJECTION_COUNT") {
        Some(_) => Fixture::start_wide("60", "2MiB", 2).await,
        None => Fixture::start_small(1).await,
    };
    let with_audit = measure_spread(&fixture).await;
    for finding in fixture.list_findings().findings {
        fixture
            .cluster
            .run_command(&["integrity", "lift", &finding.node]);
    }
    set_audit_skipped(&fixture, true);
    let without_audit = measure_spread(&fixture).await;
    println!(
        "polluted slots after each repair: {with_audit:?} with the audit, {without_audit:?} without"
    );
    assert!(with_audit.iter().all(|&count| count == 0));
    assert!(without_audit[0] >= 1 && without_audit.last() > without_audit.first());
}

fn assert_only_quarantine(fixture: &Fixture, node: &str, cause: FindingKind) {
    let entries = fixture.list_findings().quarantined_nodes.into_iter();
    let actual = Vec::from_iter(entries.map(|entry| (entry.node, entry.cause.unwrap().kind)));
    assert_eq!(actual, [(node.to_owned(), cause)]);
}

#[tokio::test]
async fn persistent_liars_are_quarantined_and_quarantine_loses_no_data() {
    let fixture = Fixture::start_small(2).await;
    let cluster = &fixture.cluster;
    for (behavior, expected_cause) in [
        (Behavior::ForgeReads, FindingKind::FalseRead),
        (Behavior::DiscardDeliveries, FindingKind::BadEdge),
    ] {
        // Slot 1 has a unit row in every layout, so reads reach its holder.
        let liar = &fixture.list_volumes().await[0].slots[1];
        cluster.set_fault(&liar.node, "forgery", (behavior, Forgery::FlipPayloadBit));
        fixture.lose_slots(&[liar]).await;
        wait_until("the liar is quarantined", async || {
            fixture.verify_objects().await;
            !fixture.list_findings().quarantined_nodes.is_empty()
        })
        .await;
        assert_only_quarantine(&fixture, &liar.node, expected_cause);
        cluster.clear_fault(&liar.node, "forgery");
        fixture.lose_slots(&[]).await;
        cluster.run_command(&["integrity", "lift", &liar.node]);
    }

    // With two of three sites in quarantine, the third can only be repaired through them.
    let volume = &fixture.list_volumes().await[0];
    let lost = &volume.slots[0];
    for node in cluster
        .load_cluster_file()
        .nodes
        .iter()
        .filter(|node| node.site != lost.site)
    {
        cluster.run_command(&["integrity", "quarantine", &node.name]);
    }
    for slot in &volume.slots[..2] {
        cluster.set_fault(&slot.node, "lose_slots", [slot.generation]);
    }
    wait_until("both lost slots are replaced", async || {
        let slots = &fixture.list_volumes().await[0].slots;
        (0..2).all(|index| slots[index].generation != volume.slots[index].generation)
    })
    .await;
    assert_eq!(fixture.find_polluted_holders().await, [""; 0]);
    fixture.verify_objects().await;
}

#[tokio::test]
async fn forged_and_corrupt_helpers_are_repaired_and_only_the_forger_is_quarantined() {
    let fixture = Fixture::start_small(2).await;
    let volume = &fixture.list_volumes().await[0];
    overwrite_records(&fixture.get_slot_path(volume, 1), 1000, &[0xa5; 1000]);
    for record_index in 0..fixture.get_records(volume).len() {
        assert!(fixture.forge_stored_record(volume, 2, record_index, Forgery::FlipPayloadBit));
    }
    fixture.lose_slots(&[&volume.slots[0]]).await;
    assert_eq!(fixture.find_polluted_holders().await, [""; 0]);
    assert_only_quarantine(&fixture, &volume.slots[2].node, FindingKind::ForgedProof);
}
