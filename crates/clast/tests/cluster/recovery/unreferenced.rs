//! No inference releases a range (I10): it is marked, and a wrong mark costs no file.

use clast_gateway::status::VolumeReport;
use clast_metadata::{MetadataError, Rejection};
use clast_planner::{RangeSet, VolumeId};

use super::histories::{RaftBackup, connect_as_gateway, lose_metadata};
use super::returning_holders::{accept_data_loss, wait_for_verdict};
use super::*;
use crate::slot_files::{get_slot_path, read_records};

const OPTIONS: [&str; 4] = [
    "--nodes=9",
    "--catalog-shards=1",
    "--repair-delay=1s",
    "--volume-size=64MiB",
];

async fn fetch_volume(cluster: &TestCluster, id: u64) -> VolumeReport {
    cluster.get_report(&format!("volumes/{id}"), &[]).await
}

async fn fetch_volume_id(cluster: &TestCluster, key: &str) -> u64 {
    let query = [("bucket", BUCKET), ("key", key)];
    let stat: Value = cluster.get_report("stat", &query).await;
    stat["volumes"][0].as_u64().unwrap()
}

#[tokio::test]
async fn volume_with_a_missed_release_stays_unreconciled_until_its_holders_return() {
    let cluster = start_cluster(&OPTIONS).await;
    let (nodes, client) = (list_running_nodes(&cluster), cluster.create_client(0));
    let upload = client.create_upload(BUCKET, "aborted").await.unwrap();
    let part = client.upload_part(BUCKET, "aborted", &upload, 1, generate_long_part());
    part.await.unwrap();
    put_objects(&cluster, BUCKET, 4..6).await;
    let backup = RaftBackup::create(&cluster, "node-0");
    client
        .abort_upload(BUCKET, "aborted", &upload)
        .await
        .unwrap();
    let mut volumes = Vec::<VolumeReport>::new();
    wait_until("every holder has deallocated the part", async || {
        volumes = cluster.get_report("volumes", &[]).await;
        volumes.retain(|volume| !volume.released.is_empty());
        volumes.first().is_some_and(|volume| {
            let offset = volume.released[0].start as usize;
            (0..9).all(|slot| read_records(&get_slot_path(&cluster, volume, slot))[offset] == 0)
        })
    })
    .await;
    let VolumeReport { id, released, .. } = volumes.remove(0);

    backup.restore_as_only_survivor(&cluster, "");
    delete_replicas(&cluster, &nodes, "catalog");
    let report = accept_data_loss(&cluster, &nodes[..3]).await;
    assert!(
        report["unreconciled_volumes"]
            .as_array()
            .unwrap()
            .contains(&json!(id))
    );
    wait_until("the gateway has the recovered volume table", async || {
        let status = client.get_report::<Value>("status", &[]).await;
        status.is_ok_and(|status| status["verdict"]["safety"] == "unreadable")
    })
    .await;
    assert!(fetch_volume(&cluster, id).await.is_unreconciled);
    let release = ["volume", "release-unreferenced", &id.to_string()];
    crate::cli::assert_failure(&cluster.try_command(&release), &["unreconciled volumes"]);

    cluster.run_dev("start", &nodes[3..]);
    wait_until("every volume is reconciled", async || {
        let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
        volumes.iter().all(|volume| !volume.is_unreconciled)
    })
    .await;
    wait_for_verdict(&cluster, "safe").await;
    verify_objects(&cluster, BUCKET, 0..6).await;
    let volume = fetch_volume(&cluster, id).await;
    assert_eq!((&volume.unreferenced, volume.released), (&released, vec![]));

    cluster.run_command(&release);
    let volume = fetch_volume(&cluster, id).await;
    assert_eq!((volume.unreferenced, volume.released), (vec![], released));
    verify_objects(&cluster, BUCKET, 0..6).await;
}

/// The hidden slot files stand for holders that are absent and in no node table.
#[tokio::test]
async fn range_is_kept_for_a_key_in_a_volume_of_which_the_recovery_found_no_trace() {
    let options = ["--volume-size=1MiB", "--max-active-volumes=1"];
    let cluster = start_cluster(&[&OPTIONS[..], &options].concat()).await;
    let (client, nodes) = (cluster.create_client(0), list_running_nodes(&cluster));
    let content = Content::new(99).generate_bytes(20 << 20);
    (client.put_object(BUCKET, "large", content.clone()).await).unwrap();
    let (_, _, metadata) = connect_as_gateway(&cluster, "node-0");
    let manifest = metadata.get_manifest(BUCKET, "large").await.unwrap();
    let state = metadata.get_key_state(manifest.unwrap().get_name()).await;
    let state = state.unwrap().unwrap();
    let hidden_volume = state.copy_chunks[0].address.volume;
    let mut chunks = state.manifest.iter_chunks();
    let chunk = (chunks.find(|chunk| chunk.address.volume != hidden_volume)).unwrap();

    lose_metadata(&cluster, &["identity.toml", "history"]);
    let mut paths = Vec::new();
    for node in &nodes {
        let directory = cluster.get_data_directory(node);
        for entry in fs::read_dir(directory.join("volumes")).unwrap().flatten() {
            let name = entry.file_name().into_string().unwrap();
            if name.starts_with(&format!("{hidden_volume}-")) {
                paths.push((entry.path(), cluster.directory().join(name)));
            }
        }
    }
    (paths.iter()).for_each(|(path, hidden_path)| fs::rename(path, hidden_path).unwrap());
    let report = accept_data_loss(&cluster, &nodes).await;
    assert_eq!(report["unreconciled_volumes"], json!([]), "{report}");
    cluster.run_dev("start", &["gateway-0"]);

    let (_, _, metadata) = connect_as_gateway(&cluster, "node-0");
    let range = clast_stripes::read::get_record_range(clast_codec::Profile::SMALL, &chunk);
    wait_until("the release of the marked chunk has ended", async || {
        let volume = metadata.get_volume(chunk.address.volume).await.unwrap();
        let ranges = RangeSet::from_iter([range.clone()]);
        let release = ["volume", "release-unreferenced", "--all"];
        (metadata.set_unreferenced_marks(&volume, ranges, true).await).is_ok()
            && cluster.try_command(&release).status.success()
    })
    .await;
    let volume = fetch_volume(&cluster, chunk.address.volume.0).await;
    assert_eq!(
        (volume.unreferenced, volume.released),
        (vec![range], vec![])
    );

    cluster.run_dev("kill", &nodes);
    (paths.iter()).for_each(|(path, hidden_path)| fs::rename(hidden_path, path).unwrap());
    cluster.run_dev("start", &nodes);
    wait_until("the key has returned", async || {
        (client.get_object(BUCKET, "large").await).is_ok_and(|bytes| bytes == content)
    })
    .await;
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn range_is_kept_only_for_superseded_files_that_may_exist() {
    use clast_planner::{Generation, NodeId, SalvagedFile, SlotFileId, SlotIndex};

    let cluster = start_cluster(&OPTIONS).await;
    let (client, nodes) = (cluster.create_client(0), list_running_nodes(&cluster));
    let earlier_volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    let upload = client.create_upload(BUCKET, "open").await.unwrap();
    let part = client.upload_part(BUCKET, "open", &upload, 1, generate_long_part());
    part.await.unwrap();
    lose_metadata(&cluster, &["identity.toml", "history"]);
    accept_data_loss(&cluster, &nodes).await;
    cluster.run_dev("start", &["gateway-0"]);
    wait_for_verdict(&cluster, "safe").await;
    let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    let mut part_ranges = volumes.iter().filter_map(|report| {
        let earlier = earlier_volumes.iter().find(|volume| volume.id == report.id);
        let start = earlier.map_or(0, |volume| volume.committed_length);
        (start < report.committed_length)
            .then_some((VolumeId(report.id), start..report.committed_length))
    });
    let (id, range) = part_ranges.next().unwrap();
    let (_, _, metadata) = connect_as_gateway(&cluster, "node-0");
    wait_until("the part is marked", async || {
        let volume = metadata.get_volume(id).await.unwrap();
        let ranges = RangeSet::from_iter([range.clone()]);
        (metadata.set_unreferenced_marks(&volume, ranges, true).await).is_ok()
    })
    .await;
    let report = &fetch_volume(&cluster, id.0).await;
    let volume = metadata.get_volume(id).await.unwrap();

    // Two slots keep their records. The slot and the salvaged file of one node complete the rank.
    let indices = [0, 1, 3, 4];
    assert!(volume.matrix.is_decodable_from(indices));
    let [_, _, holder_index, salvaged_index] = indices;
    for index in 2..9 {
        for range in &report.unreferenced {
            let zeros = vec![0; (range.end - range.start) as usize];
            let path = get_slot_path(&cluster, report, index);
            crate::slot_files::overwrite_records(&path, range.start as usize, &zeros);
        }
    }
    let holder = volume.slots[holder_index].node;
    let unknown_files = (0..5).map(|index| (index, NodeId::default()));
    let deleted_files = [
        (salvaged_index, holder),
        (holder_index, volume.slots[0].node),
        (salvaged_index, volume.slots[1].node),
    ];
    for (index, node) in unknown_files.chain(deleted_files) {
        let id = SlotFileId {
            generation: Generation(1),
            ..volume.get_slot_file(SlotIndex(index.try_into().unwrap()))
        };
        let row = volume.matrix.row(index).to_vec();
        (metadata
            .add_salvaged_file(SalvagedFile { id, node, row })
            .await)
            .unwrap();
    }

    let release = ["volume", "release-unreferenced", &report.id.to_string()];
    let holder_name = [report.slots[holder_index].node.as_str()];
    cluster.run_dev("kill", &holder_name);
    wait_until("the release has ended without the holder", async || {
        cluster.try_command(&release).status.success()
    })
    .await;
    let kept = fetch_volume(&cluster, report.id).await;
    assert_eq!(
        (&kept.unreferenced, kept.released),
        (&report.unreferenced, vec![])
    );

    cluster.run_dev("start", &holder_name);
    wait_until("the undecodable ranges are released", async || {
        cluster.try_command(&release).status.success()
            && fetch_volume(&cluster, report.id).await.released == report.unreferenced
    })
    .await;
    verify_objects(&cluster, BUCKET, 0..4).await;
}

#[tokio::test]
async fn wrong_mark_is_cleared_and_never_released() {
    let cluster = start_cluster(&OPTIONS).await;
    let id = fetch_volume_id(&cluster, "0").await;
    let (_, _, metadata) = connect_as_gateway(&cluster, "node-0");
    let mark_volume = async || {
        // A gateway may change the volume between the query and the command.
        wait_until("the volume is marked", async || {
            let volume = metadata.get_volume(VolumeId(id)).await.unwrap();
            let ranges = RangeSet::from(vec![(0, volume.committed_length)]);
            match metadata.set_unreferenced_marks(&volume, ranges, true).await {
                Ok(_) => true,
                Err(MetadataError::Rejected(Rejection::Conflict)) => false,
                Err(error) => panic!("{error}"),
            }
        })
        .await;
    };
    mark_volume().await;
    let content = cluster.create_client(0).get_object(BUCKET, "0").await;
    assert!(content.unwrap() == generate_content(0));
    wait_until("the mark is cleared", async || {
        fetch_volume(&cluster, id).await.unreferenced.is_empty()
    })
    .await;

    mark_volume().await;
    cluster.run_command(&["volume", "release-unreferenced", "--all"]);
    let volume = fetch_volume(&cluster, id).await;
    assert!(volume.unreferenced.is_empty());
    verify_objects(&cluster, BUCKET, 0..4).await;
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn stalled_write_does_not_publish_released_chunks() {
    const FAULT: &str = "pause_reservation";
    let cluster = start_cluster(&OPTIONS).await;
    let (_, _, metadata) = connect_as_gateway(&cluster, "node-0");
    cluster.set_fault("gateway-0", FAULT, true);
    // A new process reads its faults before its first write.
    cluster.run_dev("kill", &["gateway-0"]);
    cluster.run_dev("start", &["gateway-0"]);
    verify_objects(&cluster, BUCKET, 0..1).await;
    let earlier_volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;

    let release_new_chunks = async {
        wait_until("the write has checked its chunks", async || {
            !cluster.read_events::<()>("gateway-0", FAULT).is_empty()
        })
        .await;
        for report in cluster
            .get_report::<Vec<VolumeReport>>("volumes", &[])
            .await
        {
            let earlier = earlier_volumes.iter().find(|volume| volume.id == report.id);
            let start = earlier.map_or(0, |volume| volume.committed_length);
            let volume = metadata.get_volume(VolumeId(report.id)).await.unwrap();
            if start < volume.committed_length {
                let ranges = RangeSet::from(vec![(start, volume.committed_length)]);
                let marking = metadata.set_unreferenced_marks(&volume, ranges, true);
                marking.await.unwrap();
            }
        }
        cluster.run_command(&["volume", "release-unreferenced", "--all"]);
        let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
        assert!(volumes.iter().any(|volume| !volume.released.is_empty()));
        cluster.clear_fault("gateway-0", FAULT);
    };
    tokio::join!(put_objects(&cluster, BUCKET, 4..5), release_new_chunks);

    // A revision would show that the released chunks were published first.
    let manifest = metadata.get_manifest(BUCKET, "4").await.unwrap().unwrap();
    assert_eq!(manifest.revision, 0);
    verify_objects(&cluster, BUCKET, 0..5).await;
}

/// A recovery can keep the row of a replacement whose revision it loses or does not choose.
#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn replacement_chunk_without_a_manifest_is_not_released() {
    const FAULT: &str = "pause_reservation";
    let cluster = start_cluster(&OPTIONS).await;
    let (_, _, metadata) = connect_as_gateway(&cluster, "node-0");
    let (client, content) = (cluster.create_client(0), Bytes::from(vec![7; 5000]));
    (client.put_object(BUCKET, "key", content.clone()).await).unwrap();
    let manifest = metadata.get_manifest(BUCKET, "key").await.unwrap().unwrap();
    let mut chunk = manifest.iter_chunks().next().unwrap();
    let profile = clast_codec::Profile::SMALL;
    let original_volume = chunk.address.volume;
    let original_range = clast_stripes::read::get_record_range(profile, &chunk);

    // A stalled write of another key stores the same chunk, to which no manifest refers.
    cluster.set_fault("gateway-0", FAULT, true);
    // A new process reads its faults before its first write.
    cluster.run_dev("kill", &["gateway-0"]);
    cluster.run_dev("start", &["gateway-0"]);
    let earlier_volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    tokio::select! {
        result = client.put_object(BUCKET, "other", content.clone()) => panic!("{result:?}"),
        () = wait_until("the write has stored its chunk", async || {
            !cluster.read_events::<()>("gateway-0", FAULT).is_empty()
        }) => {}
    }
    let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    let mut grown_volumes = volumes.iter().filter_map(|report| {
        let earlier = earlier_volumes.iter().find(|volume| volume.id == report.id);
        let offset = earlier.map_or(0, |volume| volume.committed_length);
        (offset < report.committed_length).then_some((VolumeId(report.id), offset))
    });
    let (id, offset) = grown_volumes.next().unwrap();
    let write_epoch = metadata.get_volume(id).await.unwrap().current_write_epoch();
    chunk.address = clast_planner::ChunkAddress {
        volume: id,
        write_epoch,
        offset,
        ..chunk.address
    };
    metadata.add_replacement_chunks(vec![chunk]).await.unwrap();
    let volume = metadata.get_volume(original_volume).await.unwrap();
    let ranges = RangeSet::from_iter([original_range]);
    metadata.release_ranges(&volume, ranges).await.unwrap();

    let range = clast_stripes::read::get_record_range(profile, &chunk);
    let volume = metadata.get_volume(id).await.unwrap();
    let ranges = RangeSet::from_iter([range.clone()]);
    (metadata.set_unreferenced_marks(&volume, ranges, true).await).unwrap();
    assert!(client.get_object(BUCKET, "key").await.unwrap() == content);
    cluster.run_command(&["volume", "release-unreferenced", "--all"]);
    assert!(client.get_object(BUCKET, "key").await.unwrap() == content);
    let volume = metadata.get_volume(id).await.unwrap();
    assert!(volume.unreferenced.is_empty() && !volume.released.overlaps(&range));
}
