//! Multiplexing, payloads, cancellation and the classification of failures.

use std::time::Duration;

use bytes::Bytes;
use clast_rpc::{CallError, Lane, MAX_PAYLOAD_LENGTH, Method, Payload, Role, TransportError};
use futures::future::join_all;
use rand::RngCore;
use serde::{Deserialize, Serialize};
use tokio::{io::copy_bidirectional, net::TcpStream};

use crate::fixture::{ENCRYPTED, Fixture, PLAIN, Request, TIMEOUT, bind_listener};

fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_beyond_the_queue_limits_get_their_own_responses() {
    for config in [PLAIN, ENCRYPTED] {
        let fixture = &Fixture::start(config, config).await;
        let lengths = (0..2000).chain([131_072, 9 << 20, 5 << 20]);
        join_all(lengths.clone().map(|length| async move {
            let payload = generate_bytes(length);
            let (caller, echoed) = fixture.send_request(Request::Echo, &payload).await.unwrap();
            assert_eq!(
                (caller.name.as_str(), caller.site.as_str()),
                ("gateway-0", "site-1")
            );
            assert!(echoed == payload, "payload of {length} bytes differs");
        }))
        .await;
        let payload_bytes = lengths.sum::<usize>() as u64;
        let counts = fixture.client.byte_counts();
        for count in [counts.sent, counts.received] {
            assert!(
                (payload_bytes..payload_bytes + (1 << 20)).contains(&count),
                "{counts:?}"
            );
        }
    }
}

#[tokio::test]
async fn payload_may_have_more_buffers_than_one_system_call_takes() {
    let fixture = Fixture::start(PLAIN, PLAIN).await;
    let expected = generate_bytes(9000);
    let payload = expected.chunks(3).map(Bytes::copy_from_slice).collect();
    let call = fixture
        .client
        .call(&fixture.peer, &Request::Echo, payload, TIMEOUT);
    assert_eq!(call.await.unwrap().1, expected);
}

#[derive(Serialize, Deserialize)]
struct Mistyped<const ID: u16>(f64);

impl<const ID: u16> Method for Mistyped<ID> {
    const ID: u16 = ID;
    const LANE: Lane = Lane::Read;
    const CALLERS: &'static [Role] = &[Role::Gateway];
    type Response = ();
    type Error = String;
}

#[track_caller]
pub fn assert_rejected(error: CallError<String>, expected: &str) {
    let CallError::NotSent(TransportError::Rejected(reason)) = error else {
        panic!("expected a rejection, got {error:?}");
    };
    assert!(reason.contains(expected), "{reason}");
}

#[tokio::test]
async fn a_failed_call_does_not_affect_others_on_its_connection() {
    let fixture = Fixture::start(PLAIN, PLAIN).await;
    let Fixture { client, peer, .. } = &fixture;
    let failures = async {
        let failed = fixture.send_request(Request::Fail, b"").await;
        assert_eq!(failed, Err(CallError::Remote("requested failure".into())));
        let panicked = fixture.send_request(Request::Panic, b"").await;
        assert!(matches!(
            panicked,
            Err(CallError::OutcomeUnknown(TransportError::Protocol(_)))
        ));
        let oversized = vec![0; MAX_PAYLOAD_LENGTH + 1].into();
        let oversized = client.call(peer, &Request::Echo, oversized, TIMEOUT).await;
        assert_rejected(oversized.unwrap_err(), "exceeds the limit");
        let unknown = client
            .call(peer, &Mistyped::<2>(0.5), Payload::empty(), TIMEOUT)
            .await;
        assert_rejected(unknown.unwrap_err(), "unknown method ID 2");
        let malformed = client
            .call(peer, &Mistyped::<1>(0.5), Payload::empty(), TIMEOUT)
            .await;
        assert_rejected(malformed.unwrap_err(), "cannot decode");
    };
    tokio::select! {
        result = fixture.send_request(Request::Hang, b"") => panic!("unrelated call ended: {result:?}"),
        () = failures => {}
    }
}

#[tokio::test]
async fn dropping_a_call_cancels_its_handler() {
    let fixture = Fixture::start(PLAIN, PLAIN).await;
    tokio::select! {
        result = fixture.send_request(Request::Hang, b"") => panic!("call ended: {result:?}"),
        () = fixture.wait_for_handler_count(1) => {}
    }
    fixture.wait_for_handler_count(0).await;
    assert_eq!(
        fixture
            .send_request(Request::Echo, b"next")
            .await
            .unwrap()
            .1,
        "next"
    );
}

#[tokio::test]
async fn shutdown_leaves_running_calls_unknown_and_later_calls_unsent() {
    let fixture = Fixture::start(PLAIN, PLAIN).await;
    let (running, ()) = tokio::join!(fixture.send_request(Request::Hang, b""), async {
        fixture.wait_for_handler_count(1).await;
        fixture.shutdown.cancel();
    });
    assert!(matches!(
        running,
        Err(CallError::OutcomeUnknown(TransportError::ConnectionLost(_)))
    ));
    fixture.wait_for_handler_count(0).await;
    let later = fixture.send_request(Request::Echo, b"").await;
    assert!(
        matches!(
            later,
            Err(CallError::NotSent(TransportError::ConnectionRefused(_)))
        ),
        "{later:?}"
    );
}

#[tokio::test]
async fn a_stalled_peer_retains_few_payloads_of_expired_calls_and_then_none() {
    let mut fixture = Fixture::start(PLAIN, PLAIN).await;
    let (proxy, proxy_address) = bind_listener().await;
    let mut server = TcpStream::connect(fixture.peer.address).await.unwrap();
    fixture.peer.address = proxy_address;
    let mut client = None;
    let forward =
        async { copy_bidirectional(client.insert(proxy.accept().await?.0), &mut server).await };
    tokio::select! {
        result = forward => panic!("proxy ended: {result:?}"),
        result = fixture.send_request(Request::Echo, b"") => result.unwrap(),
    };

    let payloads: Vec<_> = (0..128).map(|_| Bytes::from(vec![0; 1 << 20])).collect();
    let results = join_all(payloads.iter().map(|payload| {
        let timeout = Duration::from_millis(200);
        fixture.client.call(
            &fixture.peer,
            &Request::Echo,
            payload.clone().into(),
            timeout,
        )
    }))
    .await;
    assert!(
        results
            .iter()
            .all(|result| result.as_ref().is_err_and(CallError::is_timeout))
    );
    assert_eq!(
        results[127],
        Err(CallError::NotSent(TransportError::Timeout))
    );
    let retained_count = payloads
        .iter()
        .filter(|payload| !payload.is_unique())
        .count();
    assert!(
        retained_count <= 4,
        "{retained_count} payloads are retained"
    );
    let release = async {
        while !payloads.iter().all(Bytes::is_unique) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(15), release).await;
    result.expect("payloads of ended calls are still queued");
}

#[tokio::test]
async fn a_connection_is_warmed_up_once() {
    let fixture = Fixture::start(ENCRYPTED, ENCRYPTED).await;
    for _ in 0..2 {
        fixture
            .client
            .warm_up_connection(&fixture.peer, TIMEOUT)
            .await;
        assert_eq!(fixture.client.byte_counts().received >> 20, 4);
    }
}

#[tokio::test]
async fn a_connection_is_opened_without_a_call() {
    let fixture = Fixture::start(PLAIN, PLAIN).await;
    let (listener, address) = bind_listener().await;
    let peer = clast_rpc::Peer::from_seed(address);
    fixture.client.keep_connection_open(&peer, Lane::Bulk);
    tokio::time::timeout(TIMEOUT, listener.accept())
        .await
        .unwrap()
        .unwrap();
}

#[tokio::test]
async fn a_replaced_connection_keeps_its_calls_and_its_failure_affects_no_others() {
    let mut fixture = Fixture::start(PLAIN, PLAIN).await;
    let (proxy, proxy_address) = bind_listener().await;
    let server_address = std::mem::replace(&mut fixture.peer.address, proxy_address);
    let forward_connection = async || {
        let mut client = proxy.accept().await.unwrap().0;
        let mut server = TcpStream::connect(server_address).await.unwrap();
        tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await })
            .abort_handle()
    };
    let start_call = || {
        let (client, peer) = (fixture.client.clone(), fixture.peer.clone());
        let payload = Payload::empty();
        tokio::spawn(async move { client.call(&peer, &Request::Hang, payload, TIMEOUT).await })
    };
    let (first_call, first_forwarder) = (start_call(), forward_connection().await);
    fixture.wait_for_handler_count(1).await;
    let replacement = fixture.client.replace_connection(&fixture.peer, TIMEOUT);
    assert!(tokio::join!(replacement, forward_connection()).0);
    let second_call = start_call();
    fixture.wait_for_handler_count(2).await;
    assert!(!first_call.is_finished());

    first_forwarder.abort();
    assert!(!first_call.await.unwrap().unwrap_err().is_timeout());
    // Only the second connection can serve calls once the proxy accepts no others.
    drop(proxy);
    let replacement = fixture.client.replace_connection(&fixture.peer, TIMEOUT);
    assert!(!replacement.await);
    fixture.send_request(Request::Echo, b"").await.unwrap();
    assert!(!second_call.is_finished());
}

#[tokio::test]
async fn monitor_notices_the_response_to_a_later_call() {
    let fixture = Fixture::start(PLAIN, PLAIN).await;
    let monitor = fixture
        .client
        .monitor_connection(&fixture.peer, Request::LANE);
    for expected in [false, true] {
        fixture.send_request(Request::Echo, &[]).await.unwrap();
        assert_eq!(monitor.has_answered_later_call(), expected);
    }
}
