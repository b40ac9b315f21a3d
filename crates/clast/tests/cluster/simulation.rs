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
    let output =
        run_simulation("--layout groups --volumes 1 --repairs 400 --search-steps 20 --json");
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
fn the_grid_keeps_rank_and_tolerance_and_reads_less_after_several_losses() {
    let output = run_simulation("--layout grid --volumes 1 --repairs 400 --search-steps 20 --json");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["config"]["layout"], "grid");
    let strategy = &report["strategies"][0];
    let counts = &strategy["certification"];
    assert_eq!(strategy["min_rank"], 32);
    assert!(counts["new_matrix_count"].as_u64().unwrap() > 25);
    assert!(counts["rejected_draw_count"].as_u64().unwrap() > 0);
    assert_eq!(counts["certified_count"], counts["new_matrix_count"]);
    let mut samples = strategy["samples"].as_array().unwrap().iter();
    assert!(samples.all(|sample| sample["fatal_loss_size"].as_u64().unwrap() > 10));
    let get_cost = |class: &str, name: &str| {
        let traffic = &strategy["traffic"][class];
        traffic[name].as_f64().unwrap() / traffic["restored_fragment_count"].as_f64().unwrap()
    };
    assert!((7.0..8.0).contains(&get_cost("single", "read_fragment_count")));
    assert_eq!(get_cost("single", "cross_site_fragment_count"), 0.0);
    assert!(get_cost("multiple_in_one_group", "read_fragment_count") < 8.0);
}

#[test]
fn table_and_chart_depend_only_on_the_options() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let [first, repeated, other] = [1, 1, 2].map(|seed| {
        let path = file.path().display();
        let output = run_simulation(&format!(
            "--profile small --layout groups --nodes 12 --seed {seed} --svg {path}"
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
    assert_failure(
        &run_simulation("--layout grid --nodes 49"),
        &["needs 50 nodes"],
    );
    assert_failure(
        &run_simulation("--layout groups --nodes 47"),
        &["needs 48 nodes"],
    );
    assert_failure(&run_simulation("--nodes 9999999999"), &["at most 100000"]);
}
