use clast_planner::WriteEpoch;
use clast_protocol::{Append, GetMetrics, IoClass, Read, SlotError};
use clast_rpc::Payload;

use crate::support::{TestNetwork, TestVolume, call_peer, create_slot_id};

#[tokio::test]
async fn requests_count_in_their_class() {
    let (network, volume) = (TestNetwork::new(), TestVolume::new(&[1000]));
    let (node, slot_file) = (network.start_node("node", &[]).await, create_slot_id(0, 1));
    let (client, peer, length) = (&network.client, &node.peer, volume.get_length());
    let record = volume.encode_row(volume.matrix.row(0));
    node.open_slot(slot_file, 1, 0).await.unwrap();

    let request = Append {
        slot_file,
        write_epoch: WriteEpoch(1),
        offset: 0,
        class: IoClass::Append,
    };
    call_peer(client, peer, request, record.clone())
        .await
        .unwrap();
    for class in [IoClass::ClientRead, IoClass::Background] {
        let request = Read {
            slot_file,
            offset: 0,
            length,
            class,
        };
        let (_, bytes) = call_peer(client, peer, request, Payload::empty())
            .await
            .unwrap();
        assert_eq!(bytes, record);
    }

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
