use std::time::SystemTime;

use clast_planner::VolumeEpoch;
use clast_protocol::{
    BeginTransfer, ChainClaims, ChainError, Deliver, FinishTransfer, IoClass, Read, Recode,
    SlotError, TransferId,
};
use clast_rpc::{CallError, Payload};

use crate::chains::TestChain;
use crate::support::{TIMEOUT, TestNetwork, TestVolume, call_peer, create_client};

const TRANSFER: TransferId = TransferId {
    epoch: VolumeEpoch(5),
    sequence: 0,
};

#[tokio::test]
async fn a_helper_serves_only_its_successor_once_under_a_valid_ticket() {
    let chain = TestChain::start_local(TestVolume::new(&[9000])).await;
    let (network, hop, length) = (
        &chain.network,
        &chain.plan.hops[0],
        chain.volume.get_length(),
    );
    let sign_ticket = |signer: &TestNetwork, expires_at: SystemTime| {
        signer
            .gateway
            .gateway_keys()
            .unwrap()
            .sign_ticket(&ChainClaims {
                plan: chain.plan.clone(),
                transfer: TRANSFER,
                nonce: 1,
                expires_at: expires_at.into(),
            })
    };
    let valid = sign_ticket(network, SystemTime::now() + TIMEOUT);
    let expired = sign_ticket(network, SystemTime::now() - TIMEOUT);
    let foreign = sign_ticket(&TestNetwork::new(), SystemTime::now() + TIMEOUT);

    for (caller, ticket, end, expected) in [
        ("helper-1", &foreign, length, "signature"),
        ("helper-1", &expired, length, "expired"),
        (
            "newcomer-0",
            &valid,
            length,
            "does not let helper-0 send to newcomer-0",
        ),
        ("helper-1", &valid, length + 512, "does not cover"),
        ("helper-1", &valid, u64::MAX, "exceeds"),
        ("helper-1", &valid, length, "served"),
        ("helper-1", &valid, length, "already used"),
    ] {
        let client = create_client(&network.issue_bundle(caller));
        let request = Recode {
            ticket: ticket.clone(),
            range: 0..end,
        };
        let result = call_peer(&client, &hop.peer, request, Payload::empty()).await;
        let outcome = result.map_or_else(|error| error.to_string(), |_| "served".to_owned());
        assert!(
            outcome.contains(expected),
            "expected {expected:?} in {outcome:?}"
        );
    }

    let read = Read {
        slot_file: hop.slot_file,
        offset: 0,
        length,
        class: IoClass::ClientRead,
    };
    let client = create_client(&network.issue_bundle("helper-1"));
    let result = client
        .call(&hop.peer, &read, Payload::empty(), TIMEOUT)
        .await;
    assert!(matches!(result, Err(CallError::NotSent(_))), "{result:?}");
}

#[tokio::test]
async fn a_newcomer_accepts_data_only_from_the_sender_of_an_open_transfer() {
    let chain = TestChain::start_local(TestVolume::new(&[9000, 9000])).await;
    let (newcomer, target, volume) = (&chain.newcomers[0], &chain.plan.targets[0], &chain.volume);
    let slot_file = target.slot_file;
    let begin_transfer = |transfer| {
        newcomer.call(BeginTransfer {
            layout: Default::default(),
            slot_file,
            transfer,
            sender: Some("helper-1".to_owned()),
            row: target.row.clone(),
            span: volume.get_span(),
            class: IoClass::Repair,
            committed_length: volume.get_span().range.end,
        })
    };
    let finish_transfer = |transfer, end| {
        newcomer.call(FinishTransfer {
            slot_file,
            transfer,
            end,
            class: IoClass::Repair,
        })
    };
    let deliver_record = async |sender, transfer, index: usize| {
        let client = create_client(&chain.network.issue_bundle(sender));
        let request = Deliver {
            slot_file,
            transfer,
            offset: volume.offsets[index],
            class: IoClass::Repair,
        };
        let record = volume.encode_record(&target.row, index);
        call_peer(&client, &target.peer, request, record)
            .await
            .map(drop)
    };
    let (first, second) = (
        TRANSFER,
        TransferId {
            sequence: 1,
            ..TRANSFER
        },
    );
    let refused = Err(SlotError::NotOpen);

    begin_transfer(first).await.unwrap();
    assert_eq!(deliver_record("helper-0", first, 0).await, refused);
    deliver_record("helper-1", first, 0).await.unwrap();
    finish_transfer(first, volume.offsets[1]).await.unwrap();
    assert_eq!(deliver_record("helper-1", first, 0).await, refused);
    assert_eq!(begin_transfer(first).await, refused);

    begin_transfer(second).await.unwrap();
    assert_eq!(deliver_record("helper-1", first, 0).await, refused);
    let get_file_length = || newcomer.get_slot_path(slot_file).metadata().unwrap().len();
    let length_before = get_file_length();
    deliver_record("helper-1", second, 1).await.unwrap();
    assert_eq!(get_file_length(), length_before, "record 1 is not deferred");
    let result = finish_transfer(second, volume.offsets[2]).await;
    assert!(
        matches!(result, Err(SlotError::InvalidRecord { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn a_stale_coordinator_cannot_overwrite_a_restored_slot() {
    let mut chain = TestChain::start_local(TestVolume::new(&[9000])).await;
    chain.run_plan().await.unwrap();
    chain.plan.epoch = VolumeEpoch(4);
    let refused = Err(ChainError::TargetFailed {
        target: 0,
        error: SlotError::NotOpen,
    });
    assert_eq!(chain.run_plan().await, refused);

    chain.newcomers.remove(0).shut_down().await;
    chain
        .newcomers
        .push(chain.network.start_node("newcomer-0", &[]).await);
    chain.plan.targets[0].peer = chain.newcomers[0].peer.clone();
    assert_eq!(chain.run_plan().await, refused);
    chain.assert_restored().await;
}
