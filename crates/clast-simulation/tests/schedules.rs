//! The simulation is deterministic.

use std::collections::BTreeSet;
use std::process::{Command, Stdio};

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
