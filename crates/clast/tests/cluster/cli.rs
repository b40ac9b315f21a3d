//! The client commands, `bench`, `demo` and configuration files.

use std::fs;
use std::process::{Command, Output};

use clast_harness::TestCluster;
use clast_load::Content;
use serde_json::Value;

use crate::PROGRAM;

pub fn run_json(cluster: &TestCluster, arguments: &[&str]) -> Value {
    serde_json::from_str(&cluster.run_command(&[arguments, &["--json"]].concat())).unwrap()
}

#[track_caller]
pub fn assert_failure(output: &Output, expected_fragments: &[&str]) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(
        expected_fragments
            .iter()
            .all(|fragment| message.contains(fragment)),
        "{message}"
    );
}

#[test]
fn directories_round_trip_and_repeats_are_skipped() {
    let cluster = TestCluster::start_small(PROGRAM, &[]);
    let get_path = |name: &str| cluster.directory().join(name).to_str().unwrap().to_owned();
    let files = [
        ("empty", 0),
        ("nested/CH.BALST..LHE +%é", 1_000),
        ("nested/multipart", 129 << 20),
    ];
    fs::create_dir_all(get_path("input/nested")).unwrap();
    for (name, size) in files {
        fs::write(
            get_path(&format!("input/{name}")),
            Content::new(1).generate_bytes(size),
        )
        .unwrap();
    }
    cluster.run_command(&["bucket", "create", "archive"]);
    assert_eq!(
        run_json(&cluster, &["bucket", "list"])[0]["name"],
        "archive"
    );

    for counter in ["transferred_file_count", "skipped_file_count"] {
        assert_eq!(
            run_json(&cluster, &["put", &get_path("input"), "s3://archive/day"])[counter],
            3
        );
        assert_eq!(
            run_json(&cluster, &["get", "s3://archive/day", &get_path("output")])[counter],
            3
        );
    }
    let listing = run_json(&cluster, &["ls", "s3://archive/day/"]);
    for (index, (name, size)) in files.into_iter().enumerate() {
        let path = get_path(&format!("output/{name}"));
        assert!(fs::read(&path).unwrap() == Content::new(1).generate_bytes(size));
        assert_eq!(listing[index]["key"], format!("day/{name}"));
        cluster.run_command(&["verify", &path, &format!("s3://archive/day/{name}")]);
    }

    let (url, other_path) = ("s3://archive/day/nested/multipart", get_path("other"));
    cluster.run_command(&["get", url, &other_path, "--range", "10-19"]);
    assert_eq!(
        fs::read(&other_path).unwrap(),
        Content::new(1).generate_bytes(20)[10..]
    );
    fs::write(&other_path, Content::new(2).generate_bytes(129 << 20)).unwrap();
    assert_failure(
        &cluster.try_command(&["verify", &other_path, url]),
        &["differs"],
    );
    assert_failure(
        &cluster.try_command(&["put", &other_path, url]),
        &["write-once"],
    );
    assert_failure(
        &cluster.try_command(&["get", "s3://archive/absent", &other_path]),
        &["does not exist"],
    );

    let volume_id = run_json(&cluster, &["stat", url])["volumes"][0].to_string();
    assert_eq!(
        run_json(&cluster, &["volume", "show", &volume_id])["slots"][8]["state"],
        "active"
    );
}

#[tokio::test]
async fn an_unusable_entry_does_not_stop_a_directory_transfer() {
    let cluster = TestCluster::start_small(PROGRAM, &["--nodes", "9"]);
    let get_path = |name: &str| cluster.directory().join(name).to_str().unwrap().to_owned();
    fs::create_dir(get_path("input")).unwrap();
    fs::write(get_path("input/valid"), "content").unwrap();
    std::os::unix::fs::symlink("absent", get_path("input/dangling")).unwrap();
    let client = cluster.create_client(0);
    client.create_bucket("archive").await.unwrap();
    client
        .put_object("archive", "day/a//b", "x".into())
        .await
        .unwrap();

    let output = cluster.try_command(&["put", &get_path("input"), "s3://archive/day"]);
    assert_failure(&output, &["dangling", "1 of 2 files failed"]);
    let output = cluster.try_command(&["get", "s3://archive/day", &get_path("output")]);
    assert_failure(&output, &["a//b", "1 of 2 files failed"]);
    assert_eq!(fs::read(get_path("output/valid")).unwrap(), b"content");
}

#[test]
fn bench_checks_reads_and_ingest_through_an_outage() {
    let cluster = TestCluster::start_small(PROGRAM, &["--nodes", "15"]);
    let command = "bench --object-count 4 --object-size 1MiB --read-size 64KiB --unaligned --distribution mixed \
                   --rate 50 --ingest-rate 1 --duration 4s --warmup 0s --kill 1 --pause 1 --outage-at 1s";
    let report = run_json(&cluster, &command.split_whitespace().collect::<Vec<_>>());
    assert!(
        report["reads"]["success_count"].as_u64().unwrap() > 100,
        "{report}"
    );
    assert_eq!(report["reads"]["failure_count"], 0, "{report}");
    assert_eq!(report["writes"]["success_count"], 4, "{report}");
    assert_eq!(report["outage"]["killed_nodes"][0], "node-0");
}

#[test]
fn bench_stores_its_share_and_reports_reads_that_it_held_back() {
    let cluster = TestCluster::start_small(PROGRAM, &["--nodes", "9"]);
    let run_bench = |options: &str| {
        let command = format!(
            "bench --object-count 2 --object-size 1MiB --whole-objects --warmup 0s {options}"
        );
        run_json(&cluster, &command.split_whitespace().collect::<Vec<_>>())["reads"].take()
    };
    let measure_reads =
        || run_bench("--assume-stored --rate 100000 --duration 2ms --concurrency 1");
    run_bench("--store-share 1/2 --duration 0s");
    let reads = measure_reads();
    assert!(reads["success_count"].as_u64() > Some(0), "{reads}");
    assert!(reads["errors"]["NoSuchKey"].as_u64() > Some(0), "{reads}");
    run_bench("--store-share 0/2 --duration 0s");
    let reads = measure_reads();
    assert_eq!(reads["failure_count"], 0, "{reads}");
    // All reads were due at once, so each waited for those before it.
    let get_median = |name: &str| reads[name]["p50_ms"].as_f64().unwrap();
    assert!(
        get_median("start_delay") > get_median("latency") / 2.0,
        "{reads}"
    );
}

#[tokio::test]
async fn bench_uploads_in_parts_and_reads_whole_objects_in_a_burst() {
    let cluster = TestCluster::start_small(PROGRAM, &["--nodes", "9"]);
    let command = "bench --object-count 1 --object-size 6MiB --part-size 5MiB --whole-objects \
                   --rate 0.001 --burst-rate 40 --burst-duration 1s --duration 10s --warmup 0s";
    let report = run_json(&cluster, &command.split_whitespace().collect::<Vec<_>>());
    let get_figure = |name: &str| report["reads"][name].as_f64().unwrap();
    assert!(
        (5.0..150.0).contains(&get_figure("success_count")),
        "{report}"
    );
    let read_size = 1e6 * get_figure("megabytes_per_second") / get_figure("requests_per_second");
    assert_eq!(read_size.round(), f64::from(6 << 20));

    let key = "0000000000000001-6291456/00000000";
    let request = clast_client::Request::for_range("clast-bench", key, 0..1);
    let response = cluster
        .create_client(0)
        .send_request(&request)
        .await
        .unwrap();
    let etag = response.headers()["etag"].to_str().unwrap();
    assert!(etag.ends_with("-2\""), "{etag}");
}

#[test]
fn demo_repairs_a_single_loss_from_seven_helpers_and_several_from_five() {
    let output = Command::new(PROGRAM).arg("demo").output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success(),
        "{text}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let steps = Vec::from_iter(text.split("Killed ").skip(1));
    for (step, expected) in [
        (0, "1 of its"),
        (0, " MiB from 7 helpers."),
        (1, "3 of its"),
        (1, " MiB from 5 helpers."),
        (2, "10 of its"),
    ] {
        assert!(steps[step].contains(expected), "{text}");
    }
}

#[test]
fn configuration_errors_name_the_file_key_and_value() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("gateway.toml");
    for line in [
        "cache_size = \"large\"",
        "cache_sise = 5",
        "encrypt_loopback = 3",
        "repair_delay = \"15M\"",
        "upload_expiry = \"0s\"",
        "write_memory = 576",
        "log = \"warning\"",
    ] {
        fs::write(&path, line).unwrap();
        let output = Command::new(PROGRAM)
            .args(["gateway", "--config"])
            .arg(&path)
            .output()
            .unwrap();
        assert_failure(&output, &["gateway.toml", line]);
    }
}

#[test]
fn an_administrator_key_with_an_empty_secret_is_refused() {
    let cluster = TestCluster::start_small(PROGRAM, &["--nodes", "9", "--gateways", "1"]);
    cluster.run_dev("kill", &["gateway-0"]);
    let key_path = cluster.directory().join("credentials/admin-key.toml");
    fs::write(key_path, "access_key = \"ADMIN\"\nsecret_key = \"\"").unwrap();
    let directory = cluster.directory().to_str().unwrap();
    let output = cluster.try_command(&["dev", "start", "--dir", directory, "gateway-0"]);
    assert_failure(&output, &["admin-key.toml", "at least 16 characters"]);
}

#[test]
fn missing_credentials_are_reported_before_any_connection() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let output = Command::new(PROGRAM)
        .env_clear()
        .args(["status", "--endpoint", &endpoint])
        .output()
        .unwrap();
    assert_failure(&output, &["no credentials"]);
    assert!(listener.accept().is_err());
}
