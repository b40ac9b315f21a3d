//! `clast simulate`.

use std::process::{Command, Output};

use serde_json::Value;

use crate::PROGRAM;
use crate::cli::assert_failure;

fn run_simulation(options: &str) -> Output {
    let mut command = Command::new(PROGRAM);
    command
        .arg("simulate")
        .args(options.split(' '))
        .output()
        .unwrap()
}

#[test]
fn certified_repair_keeps_rank_while_blind_recoding_decays() {
    let output = run_simulation("--volumes 1 --repairs 400 --search-steps 20 --json");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let strategies = report["strategies"].as_array().unwrap();
    let get_single_loss_costs = |strategy: &Value| {
        let get_count = |name: &str| strategy["traffic"]["single"][name].as_f64().unwrap();
        [
            "helper_count",
            "transferred_fragment_count",
            "cross_site_fragment_count",
        ]
        .map(|name| get_count(name) / get_count("restored_fragment_count"))
    };
    for strategy in &strategies[..2] {
        let counts = &strategy["certification"];
        assert_eq!(strategy["min_rank"], 32);
        assert!(counts["new_matrix_count"].as_u64().unwrap() > 50);
        assert_eq!(counts["certified_count"], counts["new_matrix_count"]);
        assert_eq!(get_single_loss_costs(strategy), [7.0, 7.0, 0.0]);
        assert!(strategy["traffic"]["multiple_in_one_group"].is_object());
    }
    let blind = &strategies[2];
    assert_eq!(blind["strategy"]["helper_count"], 4);
    assert_eq!(blind["node_loss_count"], strategies[0]["node_loss_count"]);
    assert_eq!(blind["samples"][0]["rank"], 32);
    assert!(blind["min_rank"].as_u64().unwrap() < 32);
    assert_eq!(get_single_loss_costs(&strategies[5]), [32.0, 32.0, 25.0]);
    assert_eq!(get_single_loss_costs(&strategies[6]), [32.0, 32.0, 4.0]);
}

#[test]
fn table_and_chart_depend_only_on_the_options() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let [first, repeated, other] = [1, 1, 2].map(|seed| {
        let path = file.path().display();
        let output = run_simulation(&format!(
            "--profile small --nodes 12 --seed {seed} --svg {path}"
        ));
        assert!(output.status.success(), "{output:?}");
        let chart = std::fs::read_to_string(&file).unwrap();
        (String::from_utf8(output.stdout).unwrap(), chart)
    });
    assert_eq!(first, repeated);
    assert_ne!(first, other);
    assert!(first.0.contains("Clast, fresh"), "{}", first.0);
    assert_eq!(first.1.matches("<polyline").count(), 10);
    assert!(!first.1.contains("NaN"));
}

#[test]
fn impossible_cluster_sizes_are_refused() {
    assert_failure(&run_simulation("--nodes 47"), &["needs 48 nodes"]);
    assert_failure(&run_simulation("--nodes 9999999999"), &["at most 100000"]);
}
