//! The rules of the health table, under a clock that the tests advance.

use std::time::Duration;

use clast_planner::{Disk, DiskId, DiskIdentity, Generation, Node, NodeId, SiteId, Topology};
use clast_protocol::IoReport;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::link::Transfer;
use super::table::HealthTable;
use super::{AppendResponse, Forecast, PendingRead, Role, SlowComponent};

const FILE: Generation = Generation(1);
const RUN_LENGTH: u64 = 1 << 20;

fn from_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// 60 nodes in 6 sites, whose ID is `10 * site + index`. Node 59 has 19 disks.
struct Fixture {
    topology: Topology,
    table: HealthTable,
    now: Instant,
}

impl Fixture {
    fn new() -> Self {
        let mut topology = Topology::default();
        for id in 0..60_u16 {
            let mut node = Node::new(NodeId(id.into()), id.to_string(), SiteId(id / 10));
            let build_disk = |id| Disk {
                identity: Some(DiskIdentity {
                    id: DiskId(id),
                    mount_point: String::new(),
                }),
                ..Disk::default()
            };
            node.disks.entries = (0..if id == 59 { 19 } else { 1 }).map(build_disk).collect();
            topology.insert_node(node);
        }
        let mut fixture = Self {
            topology,
            table: HealthTable::new(10),
            now: Instant::now(),
        };
        fixture.run_surveys(11, |_| 30);
        fixture
    }

    fn get_node(&self, id: u32) -> Node {
        self.topology.get_node(NodeId(id)).unwrap().clone()
    }

    /// Runs a survey each second, whose probes take `get_latency_ms` of their node.
    fn run_surveys(&mut self, count: u32, mut get_latency_ms: impl FnMut(u32) -> u64) {
        for _ in 0..count {
            let nodes = self.table.survey_nodes(&self.topology, self.now);
            for node in nodes {
                let latency = from_ms(get_latency_ms(node.id.0));
                self.table.record_probe(node, self.now, self.now + latency);
            }
            self.now += from_ms(1000);
        }
    }

    /// Reads one run from each of `ids` at once.
    fn read_runs(&mut self, ids: impl Iterator<Item = u32>, network_ms: u64) {
        let transfer = Transfer {
            start_time: self.now,
            network_time: from_ms(network_ms),
            length: RUN_LENGTH,
        };
        self.now += transfer.network_time;
        for id in ids {
            self.table
                .record_response(&self.get_node(id), transfer, self.now);
        }
    }

    /// Appends a run to nodes 0 to 47, which take `get_latency_ms`.
    fn append_runs(&mut self, get_latency_ms: impl Fn(u32) -> u64) {
        let mut responses =
            Vec::from_iter(self.topology.nodes().take(48).map(|node| AppendResponse {
                node,
                file: FILE,
                report: IoReport::default(),
                latency: from_ms(get_latency_ms(node.id.0)),
            }));
        responses.sort_by_key(|response| response.latency);
        let start_time = self.now;
        self.now += responses[47].latency;
        self.table
            .record_append(&responses, RUN_LENGTH, start_time, self.now);
    }

    fn list_suspects(&self) -> Vec<u32> {
        Vec::from_iter((0..60).filter(|&id| self.table.is_suspect(NodeId(id), FILE, self.now)))
    }

    fn estimate_write_lag(&self, id: u32) -> Option<Duration> {
        self.table.estimate_write_lag(&self.get_node(id), self.now)
    }

    fn list_slow_components(&self) -> Vec<SlowComponent> {
        let reports = self.table.list_slow_components(&self.topology, self.now);
        reports.iter().map(|report| report.component).collect()
    }
}

#[test]
fn slow_link_has_a_rate_and_a_lag_although_it_answers_probes_at_once() {
    let mut fixture = Fixture::new();
    for expected in [&[][..], &[], &[7]] {
        fixture.append_runs(|id| if id == 7 { 4194 } else { 50 });
        assert_eq!(fixture.list_suspects(), expected);
    }
    fixture.run_surveys(10, |_| 30);
    assert_eq!(
        fixture.estimate_write_lag(7),
        Some(from_ms(4194 - 4 * 30 - 2 * 50))
    );
    let [report] = fixture
        .table
        .list_slow_components(&fixture.topology, fixture.now)[..]
    else {
        panic!("expected one report");
    };
    assert_eq!(report.component, SlowComponent::Node(NodeId(7)));
    assert_eq!(
        (report.duration, report.delay),
        (from_ms(10_000), Some(from_ms(30)))
    );
    assert_eq!(report.rate.unwrap() / 1000, 250);
    fixture.run_surveys(5, |_| 30);
    fixture.append_runs(|_| 50);
    assert_eq!(fixture.estimate_write_lag(7), None);
    assert!(fixture.list_suspects().is_empty());
}

#[test]
fn pause_busy_gateway_and_long_link_make_nothing_slow() {
    let mut fixture = Fixture::new();
    fixture.read_runs(0..60, 40);
    fixture.read_runs([7; 20].into_iter(), 3000);
    (0..5).for_each(|_| fixture.append_runs(|id| 2000 + 20 * u64::from(id)));
    fixture.run_surveys(20, |_| 30);
    assert_eq!(fixture.list_slow_components(), []);

    fixture.table = HealthTable::new(10);
    fixture.run_surveys(60, |id| if id < 10 { 700 } else { 30 });
    (0..5).for_each(|_| fixture.append_runs(|id| if id < 10 { 2800 } else { 50 }));
    assert_eq!(fixture.list_slow_components(), []);
}

#[test]
fn read_is_late_beyond_twice_what_its_disk_and_its_link_predict() {
    let mut fixture = Fixture::new();
    fixture.read_runs(0..60, 40);
    let forecast = |fixture: &Fixture, age_ms, length| {
        let pending = PendingRead {
            age: from_ms(age_ms),
            length,
        };
        (fixture.table).forecast_read(NodeId(1), FILE, Some(pending), fixture.now)
    };
    // Four round trips, twice the typical transfer, and twice the service time.
    let idle_ms = 4 * 30 + 2 * 40 + 2 * 12;
    assert_eq!(
        forecast(&fixture, idle_ms, RUN_LENGTH),
        Forecast::Delayed(from_ms(0))
    );
    assert_eq!(
        forecast(&fixture, idle_ms + 90, RUN_LENGTH),
        Forecast::Delayed(from_ms(90))
    );
    assert_eq!(
        forecast(&fixture, idle_ms + 90, 2 * RUN_LENGTH),
        Forecast::Delayed(from_ms(10))
    );
    let report = IoReport {
        queue_delay: from_ms(300),
        service_time: from_ms(12),
        disk: None,
    };
    (fixture.table).record_read(
        &fixture.get_node(1),
        FILE,
        report,
        from_ms(352),
        fixture.now,
    );
    assert_eq!(
        forecast(&fixture, idle_ms + 690, RUN_LENGTH),
        Forecast::Delayed(from_ms(90))
    );
}

#[test]
fn silence_is_noticed_in_two_round_trips_even_after_a_pause_and_confirmed_in_a_second() {
    let mut fixture = Fixture::new();
    fixture.run_surveys(30, |_| 30);
    let (node, table) = (fixture.get_node(1), &mut fixture.table);
    let now = fixture.now + from_ms(900);
    table.record_probe(&node, fixture.now, now);
    assert_eq!(
        table.get_silence_deadline(node.id, now, now),
        now + from_ms(60)
    );
    table.start_outage(&node, true, now, now);
    for (age_ms, expected) in [
        (999, Forecast::Silent(from_ms(1000))),
        (1000, Forecast::Lost),
    ] {
        assert_eq!(
            table.forecast_read(node.id, FILE, None, now + from_ms(age_ms)),
            expected
        );
    }
    table.start_outage(&node, false, now, now);
    assert_eq!(
        table.forecast_read(node.id, FILE, None, now),
        Forecast::Lost
    );
}

#[test]
fn silence_is_expected_to_last_as_long_as_recent_ones_or_as_long_again() {
    let mut fixture = Fixture::new();
    for id in 0..50 {
        let (node, now) = (fixture.get_node(id), fixture.now);
        fixture.table.start_outage(&node, true, now, now);
        fixture.now += from_ms(20);
        fixture.table.record_probe(&node, now, fixture.now);
    }
    for (delay_ms, age_ms, expected_ms) in [(0, 0, 21), (0, 300, 300), (10_000, 0, 1000)] {
        let (node, now) = (fixture.get_node(55), fixture.now + from_ms(delay_ms));
        fixture.table.start_outage(&node, true, now, now);
        let forecast = (fixture.table).forecast_read(node.id, FILE, None, now + from_ms(age_ms));
        assert_eq!(forecast.get_delay().as_millis(), expected_ms);
        fixture.table.end_outage(&node);
    }
}

#[test]
fn reads_avoid_no_link_if_too_many_are_slow() {
    for (slow_count, expected_count) in [(12, 12), (13, 0)] {
        let mut fixture = Fixture::new();
        (0..3).for_each(|_| fixture.append_runs(|id| if id < slow_count { 2000 } else { 50 }));
        assert_eq!(fixture.list_suspects().len(), expected_count);
    }
}

#[test]
fn congestion_stops_the_recoveries_around_slow_links_and_the_optional_trials() {
    for (delay_ms, is_congested) in [(50, false), (1000, true)] {
        let mut fixture = Fixture::new();
        (0..3).for_each(|_| fixture.append_runs(|id| if id == 7 { 4000 } else { 50 }));
        for _ in 0..200 {
            (fixture.table.congestion).record_delay(from_ms(delay_ms), fixture.now);
        }
        assert_eq!(fixture.list_suspects().is_empty(), is_congested);
        let trials = (0..5)
            .filter_map(|id| (fixture.table).start_trial(&fixture.get_node(id), FILE, fixture.now));
        assert_eq!(trials.count(), if is_congested { 2 } else { 5 });
    }
}

#[test]
fn site_that_loses_packets_is_slow_and_random_pauses_are_not() {
    for seed in 0..20 {
        let (mut fixture, mut rng) = (Fixture::new(), StdRng::seed_from_u64(seed));
        let mut has_slow_site = |fixture: &mut Fixture, loses_packets: bool| {
            fixture.run_surveys(1, |id| {
                let (mut latency_ms, mut retransmission_ms) = (30, 200);
                while loses_packets && id / 10 == 2 && rng.random_ratio(40, 100) {
                    latency_ms += retransmission_ms;
                    retransmission_ms *= 2;
                }
                latency_ms.min(990) + u64::from(rng.random_ratio(5, 100)) * rng.random_range(0..900)
            });
            let sites = fixture.table.slow_sites.keys();
            assert!(sites.clone().all(|&site| site == SiteId(2)));
            sites.count() > 0
        };
        assert!(
            !(0..300).any(|_| has_slow_site(&mut fixture, false)),
            "seed {seed}"
        );
        assert!(
            (0..30).any(|_| has_slow_site(&mut fixture, true)),
            "seed {seed}"
        );
        assert_eq!(fixture.list_suspects(), Vec::from_iter(20..30));
        assert!((20..30).all(|id| fixture.estimate_write_lag(id).is_some()));
        assert_eq!(
            fixture.list_slow_components()[0],
            SlowComponent::Site(SiteId(2))
        );
    }
}

#[test]
fn site_that_becomes_slow_no_longer_counts_in_the_append_tail() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|_| fixture.append_runs(|id| if id / 10 == 2 { 4000 } else { 50 }));
    assert!(fixture.table.get_append_tail(fixture.now) > from_ms(3000));
    fixture.run_surveys(1, |_| 30);
    assert_eq!(fixture.list_suspects(), Vec::from_iter(20..30));
    assert_eq!(fixture.table.get_append_tail(fixture.now), Duration::ZERO);
}

#[test]
fn three_silent_nodes_get_their_site_probed_but_do_not_make_it_slow() {
    let mut fixture = Fixture::new();
    for id in 20..23 {
        (fixture.table).start_outage(&fixture.get_node(id), true, fixture.now, fixture.now);
    }
    let nodes = fixture.table.survey_nodes(&fixture.topology, fixture.now);
    assert_eq!(
        nodes.iter().filter(|node| node.site == SiteId(2)).count(),
        10
    );
    assert!(nodes.len() < 20 && fixture.table.slow_sites.is_empty());
}

#[test]
fn late_nodes_of_a_large_cluster_are_probed_in_turn() {
    let mut fixture = Fixture::new();
    for id in 60..600_u16 {
        let node = Node::new(NodeId(id.into()), id.to_string(), SiteId(id % 6));
        fixture.topology.insert_node(node);
    }
    fixture.run_surveys(11, |_| 30);
    for id in 0..60 {
        let (node, now) = (fixture.get_node(id), fixture.now);
        fixture.table.start_outage(&node, true, now, now);
    }
    let mut probed_ids = std::collections::HashSet::new();
    for _ in 0..6 {
        let nodes = fixture.table.survey_nodes(&fixture.topology, fixture.now);
        assert!(nodes.len() <= 2 * 66, "{} probes", nodes.len());
        probed_ids.extend(nodes.iter().map(|node| node.id));
        fixture.now += from_ms(1000);
    }
    assert!(probed_ids.len() >= 400, "{} nodes", probed_ids.len());
}

#[test]
fn first_responses_on_a_full_link_show_the_congestion_that_explains_a_silence() {
    let mut fixture = Fixture::new();
    let (silent_node, start_time) = (fixture.get_node(0), fixture.now);
    (fixture.table).start_outage(&silent_node, true, start_time, start_time);
    let forecast_after = |fixture: &mut Fixture, milliseconds| {
        let now = start_time + from_ms(milliseconds);
        for id in 1..59 {
            let latency = from_ms(if id % 10 == 1 { 50 } else { 500 });
            let node = fixture.get_node(id);
            (fixture.table).record_read(&node, FILE, IoReport::default(), latency, now);
        }
        fixture.table.forecast_read(NodeId(0), FILE, None, now)
    };
    let forecast = forecast_after(&mut fixture, 1500);
    assert_eq!(forecast, Forecast::Silent(from_ms(1500)));
    assert_eq!(forecast_after(&mut fixture, 5000), Forecast::Lost);
}

#[test]
fn node_lags_after_two_late_appends_and_for_a_while_after_a_stall() {
    let mut fixture = Fixture::new();
    fixture.append_runs(|id| if id == 3 || id == 4 { 600 } else { 50 });
    fixture.append_runs(|id| if id == 3 { 600 } else { 50 });
    (fixture.table).record_failure(NodeId(5), Role::Holder, from_ms(3000), fixture.now);
    let list_after =
        |seconds: u64| (fixture.table).list_lagging_nodes(fixture.now + from_ms(1000 * seconds));
    assert_eq!(list_after(0), [NodeId(5), NodeId(3)]);
    assert_eq!(list_after(60), [NodeId(5)]);
    assert_eq!(list_after(200), []);
}

#[test]
fn site_is_not_slow_after_one_partition() {
    let mut fixture = Fixture::new();
    let nodes = Vec::from_iter((20..30).map(|id| fixture.get_node(id)));
    for node in &nodes {
        (fixture.table).start_outage(node, true, fixture.now, fixture.now);
    }
    fixture.now += from_ms(3000);
    fixture.table.survey_nodes(&fixture.topology, fixture.now);
    for node in &nodes {
        (fixture.table).record_probe(node, fixture.now - from_ms(1000), fixture.now);
    }
    fixture.run_surveys(3, |_| 30);
    assert!(fixture.list_suspects().is_empty());
}

#[test]
fn node_that_was_slow_from_the_start_is_named_within_its_site() {
    let mut fixture = Fixture::new();
    fixture.table = HealthTable::new(10);
    let get_latency_ms = |id| match id {
        9 => 200,
        10..20 => 300 + 10 * u64::from(id),
        _ => 1,
    };
    fixture.run_surveys(15, get_latency_ms);
    assert_eq!(
        fixture.list_slow_components(),
        [SlowComponent::Node(NodeId(9))]
    );
    assert!(fixture.list_suspects().is_empty());
    fixture.run_surveys(15, |id| if id == 9 { 1 } else { get_latency_ms(id) });
    assert_eq!(fixture.list_slow_components(), []);
}

#[test]
fn repeated_failure_is_remembered_for_longer_until_it_stops() {
    let mut fixture = Fixture::new();
    let mut measure_duration = |delay_seconds| {
        let now = fixture.now + Duration::from_secs(delay_seconds);
        for _ in 0..3 {
            (fixture.table).record_failure(NodeId(1), Role::Holder, Duration::MAX, now);
        }
        assert!(
            fixture
                .table
                .find_failure(NodeId(1), Role::Source, now)
                .is_none()
        );
        let fault = fixture.table.find_failure(NodeId(1), Role::Holder, now);
        fixture.now = fault.unwrap().expiry_time;
        (fixture.now - now).as_secs()
    };
    let durations = [0, 1, 60, 1, 1, 1, 1, 120].map(&mut measure_duration);
    assert_eq!(durations, [15, 30, 60, 120, 240, 480, 480, 15]);
}

#[test]
fn restart_ends_the_failure_of_a_holder_and_a_short_silence_does_not() {
    for is_restart in [false, true] {
        let (mut fixture, lag) = (Fixture::new(), from_ms(3000));
        let (node, now) = (fixture.get_node(1), fixture.now);
        fixture
            .table
            .record_failure(node.id, Role::Holder, lag, now);
        fixture.table.start_outage(&node, !is_restart, now, now);
        if is_restart {
            fixture.table.record_failed_probe(&node);
        }
        fixture.table.record_probe(&node, now, now);
        assert_eq!(fixture.estimate_write_lag(1), (!is_restart).then_some(lag));
    }
}

#[test]
fn silence_makes_at_most_a_fifth_of_the_nodes_suspect() {
    let mut fixture = Fixture::new();
    for id in 0..30 {
        (fixture.table).start_outage(&fixture.get_node(id), id != 29, fixture.now, fixture.now);
    }
    assert_eq!(fixture.list_suspects(), Vec::from_iter((0..12).chain([29])));
}

#[test]
fn silent_site_is_lost_and_a_mass_silence_condemns_nothing() {
    for (silent_count, is_condemned) in [(10, true), (40, false)] {
        let mut fixture = Fixture::new();
        for id in 0..silent_count {
            (fixture.table).start_outage(&fixture.get_node(id), true, fixture.now, fixture.now);
        }
        (0..3).for_each(|_| fixture.append_runs(|id| if id == 47 { 800 } else { 50 }));
        (fixture.table).start_trial(&fixture.get_node(58), FILE, fixture.now);
        for id in [0, 47, 58] {
            let forecast = (fixture.table).forecast_read(NodeId(id), FILE, None, fixture.now);
            assert_eq!(forecast == Forecast::Lost, is_condemned, "node {id}");
        }
    }
}

#[test]
fn writes_wait_for_a_silence_that_is_no_longer_than_recent_pauses() {
    for (pause_ms, expected) in [(50, Some(from_ms(800))), (1000, None)] {
        let mut fixture = Fixture::new();
        fixture.append_runs(|id| if id == 3 { pause_ms } else { 50 });
        (fixture.table).start_outage(&fixture.get_node(7), true, fixture.now, fixture.now);
        fixture.now += from_ms(800);
        assert_eq!(fixture.estimate_write_lag(7), expected);
        fixture.now += from_ms(1200);
        assert_eq!(fixture.estimate_write_lag(7), Some(from_ms(2000)));
    }
}

#[test]
fn slow_disk_leaves_the_other_disks_of_its_node_unaffected() {
    let mut fixture = Fixture::new();
    let (node, now, table) = (fixture.get_node(59), fixture.now, &mut fixture.table);
    // Files 0 to 37 are on the disk `file % 19`, and file 99 has never been read.
    for file in 0..38 {
        let report = IoReport {
            queue_delay: from_ms(if file % 19 == 4 { 900 } else { 0 }),
            service_time: from_ms(12),
            disk: Some(DiskId(file % 19)),
        };
        table.record_file_disk(&node, Generation(file), report);
        table.record_read(&node, Generation(file), report, from_ms(40), now);
    }
    let list_files = |predicate: &dyn Fn(Generation) -> bool| {
        Vec::from_iter(
            (0..38)
                .chain([99])
                .filter(|&file| predicate(Generation(file))),
        )
    };
    let has_queue = |file| !table.get_load(node.id, file, now).queue_delay.is_zero();
    assert_eq!(list_files(&has_queue), [4, 23]);
    let (disk, _) = table.start_trial(&node, Generation(4), now).unwrap();
    assert_eq!(
        list_files(&|file| table.is_suspect(node.id, file, now)),
        [4, 23]
    );
    let reports = table.list_slow_components(&fixture.topology, now + from_ms(10_000));
    assert_eq!(
        reports[0].component,
        SlowComponent::Disk(node.id, Some(DiskId(4)))
    );
    table.end_trial(node.id, disk);

    let (disk, _) = table.start_trial(&node, Generation(99), now).unwrap();
    assert_eq!(
        list_files(&|file| table.is_suspect(node.id, file, now)),
        [99]
    );
    table.end_trial(node.id, disk);
    assert_eq!(table.nodes[&node.id].disks.len(), 19);
}

#[test]
fn disk_that_is_stuck_again_waits_longer_and_only_two_are_stuck_at_once() {
    let mut fixture = Fixture::new();
    let node = fixture.get_node(1);
    for expected_seconds in [1, 2, 4, 8] {
        let (disk, trial_time) = fixture.table.start_trial(&node, FILE, fixture.now).unwrap();
        assert_eq!((trial_time - fixture.now).as_secs(), expected_seconds);
        assert_eq!(fixture.table.start_trial(&node, FILE, fixture.now), None);
        fixture.table.end_trial(node.id, disk);
        fixture.now = trial_time;
    }
    for id in 0..5 {
        assert!(
            (fixture
                .table
                .start_trial(&fixture.get_node(id), FILE, fixture.now))
            .is_some()
        );
    }
    assert_eq!(fixture.list_suspects(), [0, 1]);
}

#[test]
fn late_trial_counts_against_the_link_or_the_disk_that_took_the_time() {
    for (network_ms, is_link_slow) in [(4000, true), (40, false)] {
        let mut fixture = Fixture::new();
        fixture.read_runs(0..60, 40);
        let transfer = Transfer {
            start_time: fixture.now,
            network_time: from_ms(network_ms),
            length: RUN_LENGTH,
        };
        fixture.now += from_ms(4010);
        let is_disk_cleared =
            (fixture.table).record_trial(&fixture.get_node(1), transfer, fixture.now);
        assert_eq!(is_disk_cleared, is_link_slow);
        assert_eq!(fixture.estimate_write_lag(1).is_some(), is_link_slow);
    }
}
