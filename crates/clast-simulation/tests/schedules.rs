//! The simulation is deterministic, finds no violation, and finds every planted bug.

use std::collections::BTreeSet;
use std::process::{Command, Stdio};

const MAX_SEARCH_SCHEDULE_COUNT: u64 = 300;

/// Returns the line of each schedule.
fn run_simulation(arguments: &[&str]) -> BTreeSet<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_clast-simulation"));
    let output = command
        .args(arguments)
        .stderr(Stdio::null())
        .output()
        .unwrap();
    String::from_utf8(output.stdout)
        .unwrap()
        .lines()
        .map(str::to_owned)
        .collect()
}

#[test]
fn seeded_schedules_keep_every_promise() {
    let mut lines = run_simulation(&["--schedules=1000"]);
    assert_eq!(lines.len(), 1000);
    lines.retain(|line| !line.contains(": passed"));
    assert!(lines.is_empty(), "{lines:#?}");
}

#[test]
fn a_seed_has_the_same_trace_in_every_process_and_with_any_log() {
    let expected = run_simulation(&["--schedules=16"]);
    let traces = BTreeSet::from_iter(
        expected
            .iter()
            .filter_map(|line| Some(line.split_once("trace ")?.1)),
    );
    assert_eq!(traces.len(), 16, "{expected:#?}");
    assert_eq!(run_simulation(&["--schedules=16", "--log=debug"]), expected);
}

#[test]
fn planted_bugs_are_found() {
    for (bug, kind, expected_violation) in [
        ("bug_skip_read_verification", "BitRot", "WrongBytes"),
        ("bug_stale_not_found", "DelayMessages", "MissingKey"),
        (
            "bug_release_retained_chunks",
            "KillNodes",
            "DestroyedRecord",
        ),
        ("bug_always_safe", "UndecodableRecord", "WrongReport"),
        ("skip_repair_audit", "LyingNodes", "InvalidSlotFile"),
        (
            "bug_stop_repair_at_undecodable_record",
            "UndecodableRecord",
            "NoRecovery",
        ),
        ("bug_acknowledge_degraded_key", "KillNodes", "LostSlot"),
        ("bug_reopen_unreadable_volume", "LostGroups", "MissingKey"),
    ] {
        let is_found = (0..MAX_SEARCH_SCHEDULE_COUNT).any(|seed| {
            let lines = run_simulation(&[
                &format!("--seed={seed}"),
                "--planted-bug",
                bug,
                "--kinds",
                kind,
            ]);
            lines.iter().any(|line| line.contains(expected_violation))
        });
        assert!(is_found, "{bug} caused no {expected_violation}");
    }
}
