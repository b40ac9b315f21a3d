//! How a format activation spreads, and whom it excludes.

use std::sync::Arc;

use clast_rpc::{Activation, Bundle, Client, FormatVersion, Role};
use parking_lot::Mutex;

use crate::{
    credentials::serialize_bundle,
    fixture::{Fixture, PLAIN, Request, generate_authority},
    handshake::run_raw_handshake,
};

fn sign_activation(gateway: &Bundle, version: FormatVersion) -> Activation {
    Activation::sign(gateway.gateway_keys().unwrap(), version)
}

#[tokio::test]
async fn an_open_connection_carries_the_activation_ahead_of_the_next_request() {
    let fixture = Fixture::start(PLAIN, PLAIN).await;
    let (stored_versions, node) = (Arc::new(Mutex::new(Vec::new())), fixture.node.clone());
    let recorder = stored_versions.clone();
    fixture
        .node
        .active_format()
        .attach_store(move |version, _| {
            let previous = node.active_format().get_version();
            recorder.lock().push((previous, version));
        });
    fixture.send_request(Request::Echo, b"").await.unwrap();
    assert_eq!(*stored_versions.lock(), []);

    let activation = sign_activation(&fixture.gateway, FormatVersion::V2);
    let format = fixture.gateway.active_format();
    format.apply_activation(activation).unwrap();
    for _ in 0..2 {
        fixture.send_request(Request::Echo, b"").await.unwrap();
        let expected = [(FormatVersion::V1, FormatVersion::V2)];
        assert_eq!(*stored_versions.lock(), expected);
    }
}

#[tokio::test]
async fn a_node_relays_the_activation() {
    let mut fixture = Fixture::start(PLAIN, PLAIN).await;
    let activation = sign_activation(&fixture.gateway, FormatVersion::V2);
    let format = fixture.node.active_format();
    format.apply_activation(activation).unwrap();

    let gateway = fixture
        .authority
        .issue(Role::Gateway, "gateway-1", "site-0");
    let gateway = gateway.unwrap();
    fixture.client = Client::new(&gateway, PLAIN);
    assert_eq!(fixture.client.get_active_format(), FormatVersion::V1);
    fixture.send_request(Request::Echo, b"").await.unwrap();
    assert_eq!(fixture.client.get_active_format(), FormatVersion::V2);
}

#[tokio::test]
async fn a_node_refuses_programs_below_the_oldest_running_or_the_active_format() {
    const ACCEPTED: u8 = 1;
    const OUTDATED: u8 = 3;
    let fixture = Fixture::start(PLAIN, PLAIN).await;
    let bundle = serialize_bundle(&fixture.gateway);
    let assert_min_version = async |FormatVersion(min_version)| {
        for (version, expected) in [(min_version - 1, OUTDATED), (min_version, ACCEPTED)] {
            let protocol = format!("clast/{version}");
            let answer = run_raw_handshake(&fixture.peer, &bundle, Some(&bundle), &protocol);
            assert_eq!(answer.await.unwrap(), expected, "{protocol}");
        }
    };
    assert_min_version(FormatVersion::OLDEST_RUNNING).await;
    let activation = sign_activation(&fixture.gateway, FormatVersion::LATEST);
    let format = fixture.node.active_format();
    format.apply_activation(activation).unwrap();
    assert_min_version(FormatVersion::LATEST).await;
}

#[test]
fn foreign_and_unsupported_activations_are_refused() {
    let [own, foreign] = [(); 2].map(|()| {
        let gateway = generate_authority().issue(Role::Gateway, "gateway-0", "site-0");
        gateway.unwrap()
    });
    for (activation, expected) in [
        (
            sign_activation(&foreign, FormatVersion::V2),
            "signature is invalid",
        ),
        (sign_activation(&own, FormatVersion(999)), "supports only"),
    ] {
        let error = own
            .active_format()
            .apply_activation(activation)
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!(own.active_format().get_version(), FormatVersion::V1);
    }
}
