//! `clast demo`: store, lose, read and repair one file on a temporary cluster.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clast_client::{Client, ClusterFile, Request};
use clast_codec::Profile;
use clast_gateway::status::{StatusReport, VolumeReport};
use clast_load::Content;
use clast_maintenance::membership::{SettingsReport, SettingsUpdate};
use http::Method;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::dev::{DevCluster, UpOptions};
use crate::object_url::ObjectUrl;
use crate::profile::select_layout;
use crate::repair_summary::measure_repair;

const FILE_SIZE: ByteSize = ByteSize::mib(64);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(600);

/// A cluster that is killed and deleted when it is dropped.
struct TemporaryCluster {
    cluster: DevCluster,
    _directory: TempDir,
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        if let Err(error) = self
            .cluster
            .stop_processes(&self.cluster.list_names(), Signal::KILL)
        {
            eprintln!("error: cannot stop the temporary cluster: {error:#}");
        }
    }
}

/// Returns the bytes that the recode chains of all gateways have delivered, by their number of helpers.
async fn fetch_bytes_by_helper_count(file: &ClusterFile) -> anyhow::Result<BTreeMap<usize, u64>> {
    let mut totals = BTreeMap::new();
    for gateway in &file.gateways {
        let client = Client::new(file.get_client_config(&gateway.admin_endpoint))?;
        let response = client
            .send_request(&Request::new(Method::GET, "/metrics/gateway"))
            .await?;
        let samples = str::from_utf8(response.body())?.lines().filter_map(|line| {
            line.strip_prefix("clast_repair_chain_bytes_total{helpers=\"")?
                .split_once("\"} ")
        });
        for (helper_count, byte_count) in samples {
            *totals.entry(helper_count.parse()?).or_default() += byte_count.parse::<u64>()?;
        }
    }
    Ok(totals)
}

pub async fn run_demo() -> anyhow::Result<()> {
    let profile = Profile::DEFAULT;
    let directory = TempDir::with_prefix("clast-demo-")?;
    let options = UpOptions {
        port: Some(0),
        cache_size: Some(ByteSize(0)),
        site_outage_delay: Some(Duration::from_secs(5).into()),
        ..UpOptions::default()
    };
    let cluster = DevCluster::open_or_create(directory.path(), &options)?;
    let cluster = &mut TemporaryCluster {
        cluster,
        _directory: directory,
    }
    .cluster;
    let file = cluster.build_cluster_file();
    println!(
        "Starting {} storage nodes and {} gateways, one process each.",
        file.nodes.len(),
        file.gateways.len()
    );
    cluster.start_cluster().await?;

    let client = Client::new(file.get_client_config(&file.gateways[0].endpoint))?;
    // Moves would change the holders, and count towards the repair traffic that is reported.
    let update = SettingsUpdate {
        rebalance: Some(false),
        ..SettingsUpdate::default()
    };
    let _: SettingsReport = client.post_command("settings", &update).await?;
    let url: ObjectUrl = "s3://demo/waveforms.bin".parse()?;
    let content = Content::new(rand::random()).generate_bytes(FILE_SIZE.0 as usize);
    client.create_bucket(&url.bucket).await?;
    client
        .put_object(&url.bucket, &url.key, content.clone())
        .await?;

    let volume_path = format!("volumes/{}", url.fetch_stat(&client).await?.volumes[0]);
    let volume: VolumeReport = client.get_report(&volume_path, &[]).await?;
    let layout = select_layout(profile, Some(volume.layout))?;
    println!(
        "Stored {FILE_SIZE} at {url}, as coded fragments on {} nodes.",
        layout.slot_count()
    );

    let last_group = layout.group_slots(layout.group_count() - 1);
    let random_slots =
        rand::seq::index::sample(&mut rand::rng(), layout.slot_count(), profile.tolerance());
    for (location, slot_indices) in [
        ("in one site", vec![last_group.end - 1]),
        ("in one site", last_group.take(3).collect()),
        ("at random", random_slots.into_vec()),
    ] {
        let before: StatusReport = client.get_report("status", &[]).await?;
        let previous_bytes = fetch_bytes_by_helper_count(&file).await?;
        let volume: VolumeReport = client.get_report(&volume_path, &[]).await?;
        let names: Vec<_> = slot_indices
            .iter()
            .map(|&index| volume.slots[index].node.clone())
            .collect();
        cluster.stop_processes(&names, Signal::KILL)?;
        let kill_time = Instant::now();
        println!(
            "\nKilled {} of its holders, {location}: {}.",
            names.len(),
            names.join(", ")
        );

        ensure!(
            client.get_object(&url.bucket, &url.key).await? == content,
            "the file was read back with wrong bytes"
        );
        println!(
            "  Read the file back in {:.2} s; every byte matches.",
            kill_time.elapsed().as_secs_f64()
        );

        let repair = measure_repair(&client, &before, &names, kill_time);
        let summary = tokio::time::timeout(REPAIR_TIMEOUT, repair)
            .await
            .context("repair did not complete")?;
        println!(
            "  All {} slots are active again. {summary}",
            layout.slot_count()
        );
        for (helper_count, total_bytes) in fetch_bytes_by_helper_count(&file).await? {
            let byte_count = total_bytes - previous_bytes.get(&helper_count).unwrap_or(&0);
            if byte_count > 0 {
                println!(
                    "  Recoded {} from {helper_count} helpers.",
                    ByteSize(byte_count)
                );
            }
        }
        // They hold no slot any more, and return as spare nodes.
        cluster.start_processes(&names).await?;
    }
    ensure!(
        client.get_object(&url.bucket, &url.key).await? == content,
        "the repaired file has wrong bytes"
    );
    println!(
        "\nThe repaired file matches too. Deleting the cluster; `clast dev up --dir DIR` starts one that stays."
    );
    Ok(())
}
