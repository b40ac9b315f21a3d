//! Revoked, expired and non-voting certificates.

use std::time::{Duration, SystemTime};

use clast_authority::IssueOptions;
use clast_rpc::{Bundle, Client, Lane, Method, Payload, Peer, Role, Router, serve};
use serde::{Deserialize, Serialize};

use crate::fixture::{Fixture, PLAIN, Request, TIMEOUT, bind_listener, generate_authority};

async fn assert_refused(fixture: &Fixture, expected: &str) {
    let error = fixture.send_request(Request::Echo, b"").await.unwrap_err();
    assert!(error.to_string().contains(expected), "{error}");
}

#[tokio::test]
async fn revocation_closes_open_connections_at_either_end() {
    for revoked_name in ["gateway-0", "node-0"] {
        let fixture = Fixture::start(PLAIN, PLAIN).await;
        let bundles = [&fixture.node, &fixture.gateway];
        let enforcer = bundles[usize::from(revoked_name == "node-0")];
        let revoke = async {
            fixture.wait_for_handler_count(1).await;
            let revocation = fixture.authority.revoke_certificates(revoked_name).unwrap();
            enforcer
                .revocations()
                .add_revocations(&[revocation])
                .unwrap();
        };
        let (result, ()) = tokio::join!(fixture.send_request(Request::Hang, b""), revoke);
        assert!(result.unwrap_err().to_string().contains("connection lost"));
        assert_refused(&fixture, "is revoked").await;
    }
}

#[tokio::test]
async fn revocations_are_authenticated_and_stored_and_spare_later_certificates() {
    let mut fixture = Fixture::start(PLAIN, PLAIN).await;
    let forged = generate_authority()
        .revoke_certificates("gateway-0")
        .unwrap();
    fixture
        .node
        .revocations()
        .add_revocations(&[forged])
        .unwrap_err();
    fixture.send_request(Request::Echo, b"").await.unwrap();

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("revocations.toml");
    let previous_run = fixture
        .authority
        .issue(Role::Node, "node-0", "site-0")
        .unwrap();
    previous_run
        .revocations()
        .attach_file(path.clone())
        .unwrap();
    let revocation = fixture.authority.revoke_certificates("gateway-0").unwrap();
    previous_run
        .revocations()
        .add_revocations(&[revocation])
        .unwrap();
    fixture.node.revocations().attach_file(path).unwrap();
    fixture.client = Client::new(&fixture.gateway, PLAIN);
    assert_refused(&fixture, "is revoked").await;

    let renewed = fixture
        .authority
        .issue(Role::Gateway, "gateway-0", "site-1")
        .unwrap();
    fixture.client = Client::new(&renewed, PLAIN);
    fixture.send_request(Request::Echo, b"").await.unwrap();
}

#[tokio::test]
async fn an_expired_certificate_is_disconnected_and_refused() {
    let mut fixture = Fixture::start(PLAIN, PLAIN).await;
    let options = IssueOptions {
        expires_at: Some(SystemTime::now() + Duration::from_secs(2)),
        ..IssueOptions::default()
    };
    let bundle = fixture
        .authority
        .issue_with_options(Role::Gateway, "gateway-0", "site-0", options)
        .unwrap();
    fixture.client = Client::new(&bundle, PLAIN);
    let error = fixture.send_request(Request::Hang, b"").await.unwrap_err();
    assert!(!error.is_timeout(), "{error}");
    // TLS accepts a certificate during the second of its expiry.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_refused(&fixture, "CertificateExpired").await;

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bundle.toml");
    bundle.save(&path).unwrap();
    assert!(
        Bundle::load(&path)
            .unwrap_err()
            .to_string()
            .contains("has expired")
    );
}

#[derive(Serialize, Deserialize)]
struct Vote;

impl Method for Vote {
    const ID: u16 = 2;
    const LANE: Lane = Lane::Control;
    const CALLERS: &'static [Role] = &[Role::Node];
    const VOTERS_ONLY: bool = true;
    type Response = ();
    type Error = String;
}

#[tokio::test]
async fn both_ends_learn_the_right_to_vote_from_the_certificate() {
    let authority = generate_authority();
    let [voter, non_voter] = [false, true].map(|no_vote| {
        let options = IssueOptions {
            no_vote,
            ..IssueOptions::default()
        };
        authority
            .issue_with_options(Role::Node, "node-0", "site-0", options)
            .unwrap()
    });
    let mut router = Router::new();
    router.register(async |_, Vote, _| Ok(((), Payload::empty())));
    let (listener, address) = bind_listener().await;
    tokio::spawn(serve(
        listener,
        non_voter.clone(),
        PLAIN,
        router,
        Default::default(),
    ));
    let peer = Peer::from_seed(address);
    let send_vote = async |bundle| {
        Client::new(bundle, PLAIN)
            .call_and_identify(&peer, &Vote, Payload::empty(), TIMEOUT)
            .await
    };
    let ((), _, responder) = send_vote(&voter).await.unwrap();
    assert!(!responder.may_vote);
    let error = send_vote(&non_voter).await.unwrap_err();
    assert!(error.to_string().contains("may not vote"), "{error}");
}
