//! `clast fragment`.

use std::fs;

use clast_harness::TestCluster;
use clast_load::Content;
use serde_json::Value;

use crate::PROGRAM;
use crate::cli::{assert_failure, run_json};

const CHUNK_SIZE: usize = 256 << 10;

#[tokio::test]
async fn exported_fragments_are_recoded_and_decoded_without_the_cluster() {
    let cluster = TestCluster::start_small(PROGRAM, &["--repair-delay", "1h"]);
    let get_path = |name: &str| cluster.directory().join(name).to_str().unwrap().to_owned();
    let contents = Content::new(1).generate_bytes(CHUNK_SIZE + 1001);
    let (url, output) = ("s3://archive/a b&c", get_path("output"));
    fs::write(get_path("input"), &contents).unwrap();
    cluster.disable_rebalancing();
    // tests/test_stripes.py exports interleaved stripes.
    cluster.run_command(&["cluster", "set", "--max-stripe-depth", "1"]);
    cluster.run_command(&["bucket", "create", "archive"]);
    cluster.run_command(&["put", &get_path("input"), url]);

    let directory = get_path("exported");
    let export = [
        "fragment",
        "export",
        url,
        "--output-dir",
        &directory,
        "--chunk",
    ];
    let export_chunk = |index| run_json(&cluster, &[&export[..], &[index]].concat());
    let get_files = |report: &Value| -> Vec<String> {
        serde_json::from_value(report["files"].clone()).unwrap()
    };
    let last_chunk = get_files(&export_chunk("1"));
    assert_eq!(last_chunk.len(), 9);
    let refusal = cluster.try_command(&[&export[..], &["2"]].concat());
    assert_failure(&refusal, &["chunk is 2", "has 2 chunks"]);

    let header = fs::read(&get_files(&export_chunk("0"))[0]).unwrap();
    assert_eq!(&header[..10], b"CLASTFRG\x01\x00");
    let volume = u64::from_le_bytes(header[34 + 16..][..8].try_into().unwrap());
    let volume: Value = cluster.get_report(&format!("volumes/{volume}"), &[]).await;
    cluster.run_dev("kill", &[volume["slots"][4]["node"].as_str().unwrap()]);
    let report = export_chunk("0");
    let first_chunk = get_files(&report);
    assert_eq!(first_chunk.len(), 8);
    assert_eq!(report["skipped_slots"][0]["slot"], 4);
    cluster.run_dev("kill", &["--all"]);

    let combine_files = |command: &str, inputs: &[String], output: &str| {
        let mut arguments = vec!["fragment", command, "--output", output];
        arguments.extend(inputs.iter().map(String::as_str));
        cluster.try_command(&arguments)
    };
    let assert_decodes_to = |inputs: &[String], expected: &[u8]| {
        let result = combine_files("decode", inputs, &output);
        assert!(result.status.success(), "{result:?}");
        assert!(fs::read(&output).unwrap() == expected);
        fs::remove_file(&output).unwrap();
    };
    assert_decodes_to(&last_chunk[3..], &contents[CHUNK_SIZE..]);

    // Nine random combinations lack rank 4 with probability 2^-48.
    let recode_files = |inputs: &[String], prefix: &str| {
        let paths = Vec::from_iter((0..9).map(|index| get_path(&format!("{prefix}-{index}"))));
        for path in &paths {
            assert!(combine_files("recode", inputs, path).status.success());
        }
        paths
    };
    let second_generation = recode_files(&recode_files(&first_chunk, "first"), "second");
    assert_decodes_to(&second_generation, &contents[..CHUNK_SIZE]);

    let one_group = recode_files(&first_chunk[..3], "group");
    let mixed = [first_chunk[0].clone(), last_chunk[0].clone()];
    for (inputs, expected) in [
        (&one_group[..], "have rank 2, but decoding needs rank 4"),
        (
            &mixed,
            "chunk-1-slot-00.fragment: the fragment's chunk hash",
        ),
        (&[get_path("input")], "input: the file does not start with"),
    ] {
        assert_failure(&combine_files("decode", inputs, &output), &[expected]);
        assert!(!fs::exists(&output).unwrap());
    }
    assert_failure(
        &combine_files("recode", &one_group, &one_group[1]),
        &["also an input"],
    );
}
