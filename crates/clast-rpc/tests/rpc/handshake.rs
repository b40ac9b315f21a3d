//! Who may connect and call, and when the connection stays encrypted.

use std::{io, mem, sync::Arc};

use clast_rpc::{CallError, Client, Peer, Role, Router, TransportError, serve};
use rustls::{ClientConfig, RootCertStore, pki_types::pem::PemObject};
use tokio::{
    io::{AsyncReadExt, copy_bidirectional},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;
use tokio_util::io::InspectReader;

use crate::{
    calls::assert_rejected,
    credentials::serialize_bundle,
    fixture::{ENCRYPTED, Fixture, PLAIN, Request, bind_listener, generate_authority},
};

#[tokio::test]
async fn loopback_traffic_is_plain_only_if_both_ends_allow_it() {
    const MARKER: &[u8] = b"recognizable payload";
    for (client_config, server_config, expected_plain) in [
        (PLAIN, PLAIN, true),
        (PLAIN, ENCRYPTED, false),
        (ENCRYPTED, PLAIN, false),
    ] {
        let mut fixture = Fixture::start(client_config, server_config).await;
        let (proxy, proxy_address) = bind_listener().await;
        let server_address = mem::replace(&mut fixture.peer.address, proxy_address);
        let mut recorded = Vec::new();
        let forward = async {
            let record = |bytes: &[u8]| recorded.extend_from_slice(bytes);
            let mut client = InspectReader::new(proxy.accept().await?.0, record);
            copy_bidirectional(&mut client, &mut TcpStream::connect(server_address).await?).await
        };
        tokio::select! {
            result = forward => panic!("proxy ended: {result:?}"),
            result = fixture.send_request(Request::Echo, MARKER) => assert_eq!(result.unwrap().1, MARKER),
        }
        assert_eq!(
            recorded
                .windows(MARKER.len())
                .any(|window| window == MARKER),
            expected_plain
        );
    }
}

async fn assert_handshake_fails(fixture: &Fixture, expected: &str) {
    let result = fixture.send_request(Request::Echo, b"").await;
    let Err(CallError::NotSent(TransportError::Handshake(reason))) = result else {
        panic!("expected a handshake failure, got {result:?}");
    };
    assert!(reason.contains(expected), "{reason}");
}

#[tokio::test]
async fn client_checks_the_name_cluster_and_role_of_the_server() {
    let mut fixture = Fixture::start(PLAIN, PLAIN).await;
    fixture.peer = Peer::new("node-1", fixture.peer.address);
    assert_handshake_fails(&fixture, "peer is node-0, expected node-1").await;
    fixture.peer = Peer::from_seed(fixture.peer.address);
    fixture.send_request(Request::Echo, b"").await.unwrap();

    for (bundle, expected) in [
        (
            generate_authority().issue(Role::Node, "node-0", "site-0"),
            "UnknownIssuer",
        ),
        (
            fixture.authority.issue(Role::Gateway, "node-0", "site-0"),
            "key usage",
        ),
    ] {
        let (listener, address) = bind_listener().await;
        tokio::spawn(serve(
            listener,
            bundle.unwrap(),
            PLAIN,
            Router::new(),
            Default::default(),
        ));
        fixture.peer = Peer::new("node-0", address);
        assert_handshake_fails(&fixture, expected).await;
    }
}

#[tokio::test]
async fn client_of_gateways_accepts_only_the_named_gateway_of_its_cluster() {
    let mut fixture = Fixture::start(PLAIN, PLAIN).await;
    let issue = |role, name| fixture.authority.issue(role, name, "site-0").unwrap();
    let foreign = generate_authority().issue(Role::Gateway, "owner", "site-0");
    let cases = [
        (issue(Role::Gateway, "owner"), None),
        (issue(Role::Gateway, "other"), Some("expected owner")),
        (issue(Role::Node, "owner"), Some("InvalidPurpose")),
        (foreign.unwrap(), Some("UnknownIssuer")),
    ];
    fixture.client = Client::for_gateways(&issue(Role::Gateway, "caller"), PLAIN);
    for (bundle, expected_error) in cases {
        let (listener, address) = bind_listener().await;
        tokio::spawn(serve(
            listener,
            bundle,
            PLAIN,
            Router::new(),
            Default::default(),
        ));
        fixture.peer = Peer::new("owner", address);
        match expected_error {
            Some(expected) => assert_handshake_fails(&fixture, expected).await,
            None => {
                let error = fixture.send_request(Request::Echo, b"").await.unwrap_err();
                assert_rejected(error, "unknown method");
            }
        }
    }
}

#[tokio::test]
async fn a_node_may_not_call_a_gateway_method() {
    let mut fixture = Fixture::start(PLAIN, PLAIN).await;
    let node = fixture
        .authority
        .issue(Role::Node, "node-1", "site-0")
        .unwrap();
    fixture.client = Client::new(&node, PLAIN);
    let error = fixture.send_request(Request::Echo, b"").await.unwrap_err();
    assert_rejected(error, "role node may not call");
}

fn parse_field<T: PemObject>(bundle_text: &str, field: &str) -> T {
    let table: toml::Table = bundle_text.parse().unwrap();
    T::from_pem_slice(table[field].as_str().unwrap().as_bytes()).unwrap()
}

/// Runs a TLS handshake that trusts the authority of the bundle `trusted` and presents the
/// certificate of the bundle `presented`.
pub async fn run_raw_handshake(
    peer: &Peer,
    trusted: &str,
    presented: Option<&str>,
    protocol: &str,
) -> io::Result<u8> {
    let mut roots = RootCertStore::empty();
    roots
        .add(parse_field(trusted, "authority_certificate"))
        .unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    let mut config = match presented {
        Some(bundle) => {
            let chain = vec![parse_field(bundle, "certificate")];
            builder
                .with_client_auth_cert(chain, parse_field(bundle, "private_key"))
                .unwrap()
        }
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![protocol.into()];
    let stream = TcpStream::connect(peer.address).await?;
    let server_name = "node.clast.invalid".try_into().unwrap();
    TlsConnector::from(Arc::new(config))
        .connect(server_name, stream)
        .await?
        .read_u8()
        .await
}

#[tokio::test]
async fn server_refuses_a_missing_or_foreign_certificate_and_an_unknown_version() {
    let fixture = Fixture::start(PLAIN, PLAIN).await;
    let [valid, foreign] = [&fixture.authority, &generate_authority()].map(|authority| {
        serialize_bundle(
            &authority
                .issue(Role::Gateway, "gateway-1", "site-0")
                .unwrap(),
        )
    });
    let current_protocol = format!("clast/{}", clast_rpc::FormatVersion::LATEST);
    run_raw_handshake(&fixture.peer, &valid, Some(&valid), &current_protocol)
        .await
        .unwrap();
    for (presented, protocol, expected) in [
        (None, current_protocol.as_str(), "CertificateRequired"),
        (Some(foreign.as_str()), &current_protocol, "UnknownCA"),
        (Some(valid.as_str()), "clast/999", "NoApplicationProtocol"),
    ] {
        let error = run_raw_handshake(&fixture.peer, &valid, presented, protocol)
            .await
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
