use clast_node::protocol::{Append, GetMetrics, IoClass, Read, SlotError};
use clast_planner::{SlotFileId, WriteEpoch};
use clast_rpc::{Lane, Method, Payload, Role};
use serde::{Deserialize, Serialize};

use crate::support::{TestNetwork, TestVolume, call_peer, create_slot_id};

/// The fields of a read and an append of version 0.2.0, with its response type.
#[derive(Serialize, Deserialize)]
struct UnclassifiedRequest<const ID: u16> {
    slot_file: SlotFileId,
    write_epoch: WriteEpoch,
    offset: u64,
    length: u64,
}

impl<const ID: u16> Method for UnclassifiedRequest<ID> {
    const ID: u16 = ID;
    const LANE: Lane = Lane::Bulk;
    const CALLERS: &'static [Role] = &[Role::Gateway];
    type Response = ();
    type Error = SlotError;
}

fn build_request<const ID: u16>(slot_file: SlotFileId, length: u64) -> UnclassifiedRequest<ID> {
    UnclassifiedRequest {
        slot_file,
        write_epoch: WriteEpoch(1),
        offset: 0,
        length,
    }
}

#[tokio::test]
async fn requests_count_in_their_class_and_get_a_report_only_if_they_name_one() {
    let (network, volume) = (TestNetwork::new(), TestVolume::new(&[1000]));
    let (node, slot_file) = (network.start_node("node", &[]).await, create_slot_id(0, 1));
    let (client, peer, length) = (&network.client, &node.peer, volume.get_length());
    let record = volume.encode_row(volume.matrix.row(0));
    node.open_slot(slot_file, 1, 0).await.unwrap();

    let request = build_request::<{ Append::ID }>(slot_file, length);
    call_peer(client, peer, request, record.clone())
        .await
        .unwrap();
    let request = build_request::<{ Read::ID }>(slot_file, length);
    let ((), bytes) = call_peer(client, peer, request, Payload::empty())
        .await
        .unwrap();
    assert_eq!(bytes, record);

    let request = Read {
        slot_file,
        offset: 0,
        length,
        class: Some(IoClass::Background),
    };
    let (report, bytes) = call_peer(client, peer, request, Payload::empty())
        .await
        .unwrap();
    assert_eq!(bytes, record);
    assert!(report.is_some());

    let metrics = node.call(GetMetrics).await.unwrap();
    let request_counts = IoClass::ALL.map(|class| metrics.disk_queues[0][&class].request_count);
    assert_eq!(request_counts, [1, 1, 0, 0, 1]);
}

#[tokio::test]
async fn a_read_beyond_the_end_of_a_truncated_file_is_unreadable() {
    let (network, volume) = (TestNetwork::new(), TestVolume::new(&[1000, 1000]));
    let (node, slot_file) = (network.start_node("node", &[]).await, create_slot_id(0, 1));
    node.fill_slot(slot_file, &volume).await;
    let file = node.open_slot_file(slot_file);
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    let result = node.read_range(slot_file, 0..volume.get_length()).await;
    assert_eq!(result, Err(SlotError::Unreadable));
    node.read_range(slot_file, 0..volume.offsets[1])
        .await
        .unwrap();
}
