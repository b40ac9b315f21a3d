//! Access keys, anonymous reads and the guard of the admin endpoint.

use std::fmt::Debug;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use clast_client::{Client, ClientConfig, ClientError};
use clast_gateway::AccessKeyPair;
use clast_harness::{TestCluster, wait_until};
use clast_rpc::Bundle;
use serde_json::Value;
use walkdir::WalkDir;

use crate::PROGRAM;

fn create_key(cluster: &TestCluster, options: &[&str]) -> AccessKeyPair {
    let output = cluster.run_command(&[&["key", "create", "--json"], options].concat());
    serde_json::from_str(&output).unwrap()
}

fn create_client(cluster: &TestCluster, gateway_index: usize, key: &AccessKeyPair) -> Client {
    Client::new(ClientConfig {
        access_key: key.access_key.clone(),
        secret_key: key.secret_key.clone(),
        ..cluster.create_client(gateway_index).config().clone()
    })
    .unwrap()
}

async fn create_buckets(cluster: &TestCluster) {
    let client = cluster.create_client(0);
    for bucket in ["first", "second"] {
        client.create_bucket(bucket).await.unwrap();
        client
            .put_object(bucket, "key", "content".into())
            .await
            .unwrap();
    }
}

#[track_caller]
fn assert_error_code(result: Result<impl Debug, ClientError>, expected: &str) {
    assert!(
        matches!(&result, Err(ClientError::Status { code, .. }) if code == expected),
        "expected {expected}, got {result:?}"
    );
}

/// Sends `request`, a method and a path, without a signature, and returns the status code.
fn send_unsigned(endpoint: &str, request: &str, headers: &[&str]) -> u16 {
    let mut stream = TcpStream::connect(endpoint.trim_start_matches("http://")).unwrap();
    let headers: String = headers.iter().flat_map(|header| [header, "\r\n"]).collect();
    let text =
        format!("{request} HTTP/1.1\r\n{headers}Content-Length: 0\r\nConnection: close\r\n\r\n");
    stream.write_all(text.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response.split(' ').nth(1).unwrap().parse().unwrap()
}

fn send_anonymous(endpoint: &str, request: &str) -> u16 {
    send_unsigned(endpoint, request, &["Host: localhost"])
}

#[tokio::test]
async fn requests_need_valid_credentials_with_a_matching_scope() {
    let cluster = TestCluster::start_small(PROGRAM, &["--nodes=9"]);
    create_buckets(&cluster).await;
    let reader = create_key(&cluster, &["--read", "first"]);
    check_scopes(&cluster, &reader).await;
    check_invalid_credentials(&cluster, &reader).await;
    check_anonymous_reads(&cluster).await;
    check_admin_endpoint(&cluster, &reader).await;
    check_revocation(&cluster, &reader).await;
    check_secret_storage(&cluster, &reader);
}

async fn check_scopes(cluster: &TestCluster, reader: &AccessKeyPair) {
    let reader = create_client(cluster, 1, reader);
    assert_eq!(reader.get_object("first", "key").await.unwrap(), "content");
    assert_error_code(
        reader.put_object("first", "new", "".into()).await,
        "AccessDenied",
    );
    assert_error_code(reader.create_upload("first", "new").await, "AccessDenied");
    assert_eq!(reader.list_buckets().await.unwrap().len(), 1);

    let writer = create_client(cluster, 1, &create_key(cluster, &["--read-write", "first"]));
    writer.put_object("first", "new", "".into()).await.unwrap();
    writer.create_bucket("first").await.unwrap();
    for client in [reader, writer] {
        assert_error_code(client.get_object("second", "key").await, "AccessDenied");
        assert_error_code(client.create_bucket("third").await, "AccessDenied");
        for path in ["status", "keys", "stat"] {
            let query = [("bucket", "second"), ("key", "key")];
            assert_error_code(
                client.get_report::<Value>(path, &query).await,
                "AccessDenied",
            );
        }
        let command = serde_json::json!({"scope": "Admin"});
        assert_error_code(
            client.post_command::<Value>("keys", &command).await,
            "AccessDenied",
        );
    }
}

async fn check_invalid_credentials(cluster: &TestCluster, reader: &AccessKeyPair) {
    let unknown = AccessKeyPair::generate();
    let wrong = AccessKeyPair {
        access_key: reader.access_key.clone(),
        ..AccessKeyPair::generate()
    };
    let expired = create_key(cluster, &["--read", "first", "--valid-for", "1s"]);
    tokio::time::sleep(Duration::from_secs(1)).await;
    for (key, expected) in [
        (unknown, "InvalidAccessKeyId"),
        (wrong, "SignatureDoesNotMatch"),
        (expired, "InvalidAccessKeyId"),
    ] {
        assert_error_code(
            create_client(cluster, 1, &key)
                .get_object("first", "key")
                .await,
            expected,
        );
    }
}

async fn check_anonymous_reads(cluster: &TestCluster) {
    let endpoint = &cluster.load_cluster_file().gateways[1].endpoint;
    let read_object = || send_anonymous(endpoint, "GET /first/key");
    assert_eq!(read_object(), 403);
    cluster.run_command(&["bucket", "anonymous-read", "first", "on"]);
    wait_until("the other gateway allows the read", async || {
        read_object() == 200
    })
    .await;
    assert!(
        cluster
            .run_command(&["bucket", "anonymous-read", "first"])
            .contains("are on")
    );
    assert_eq!(send_anonymous(endpoint, "GET /first?list-type=2"), 200);
    for request in [
        "GET /",
        "GET /second/key",
        "GET /missing/key",
        "GET /first?uploads",
        "PUT /first/other",
        "POST /first/other?uploads",
        "GET /clast-admin/v1/stat?bucket=first&key=key",
    ] {
        assert_eq!(send_anonymous(endpoint, request), 403, "{request}");
    }
    let other = create_client(cluster, 1, &create_key(cluster, &["--read", "second"]));
    assert_eq!(other.get_object("first", "key").await.unwrap(), "content");
    assert_error_code(
        other.put_object("first", "other", "".into()).await,
        "AccessDenied",
    );
    cluster.run_command(&["bucket", "anonymous-read", "first", "off"]);
    wait_until("the other gateway refuses the read", async || {
        read_object() == 403
    })
    .await;
    assert_error_code(other.get_object("first", "key").await, "AccessDenied");
}

async fn check_admin_endpoint(cluster: &TestCluster, reader: &AccessKeyPair) {
    const FOREIGN_HOST: &str = "Host: gateway.invalid";
    let endpoint = &cluster.load_cluster_file().gateways[1].admin_endpoint;
    assert_eq!(send_anonymous(endpoint, "GET /metrics"), 200);
    assert_eq!(send_unsigned(endpoint, "GET /health", &[FOREIGN_HOST]), 200);
    for request in ["GET /", "GET /metrics", "GET /status.json"] {
        assert_eq!(send_unsigned(endpoint, request, &[FOREIGN_HOST]), 401);
    }
    let monitor = create_key(cluster, &["--monitor"]);
    for (user, password, expected) in [
        (&monitor.access_key, &monitor.secret_key, 200),
        (&monitor.access_key, &reader.secret_key, 401),
        (&reader.access_key, &reader.secret_key, 401),
    ] {
        let encoded = BASE64_STANDARD.encode(format!("{user}:{password}"));
        let headers = [FOREIGN_HOST, &format!("Authorization: Basic {encoded}")];
        assert_eq!(send_unsigned(endpoint, "GET /metrics", &headers), expected);
    }
    let client = create_client(cluster, 1, &monitor);
    client.get_report::<Value>("status", &[]).await.unwrap();
    assert_error_code(
        client.get_report::<Value>("keys", &[]).await,
        "AccessDenied",
    );
    assert_error_code(client.get_object("first", "key").await, "AccessDenied");
}

async fn check_revocation(cluster: &TestCluster, reader: &AccessKeyPair) {
    cluster.run_command(&["key", "revoke", &reader.access_key]);
    let read_object = async |index| {
        create_client(cluster, index, reader)
            .get_object("first", "key")
            .await
    };
    assert_error_code(read_object(0).await, "InvalidAccessKeyId");
    wait_until("the other gateway refuses the key", async || {
        read_object(1).await.is_err()
    })
    .await;
    assert_error_code(read_object(1).await, "InvalidAccessKeyId");

    let listing = cluster.run_command(&["key", "list"]);
    assert!(listing.contains("revoked") && listing.contains("first:read-write"));
    assert!(!listing.contains(&reader.secret_key));
    let output = cluster.try_command(&["key", "revoke", &cluster.load_cluster_file().access_key]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("last administrator key"));
}

/// Only private files that no node reads may contain a secret, in binary or as text.
fn check_secret_storage(cluster: &TestCluster, reader: &AccessKeyPair) {
    let file = cluster.load_cluster_file();
    let bundle_path = cluster.directory().join("credentials/gateway-0.toml");
    let table: toml::Table = fs::read_to_string(&bundle_path).unwrap().parse().unwrap();
    let master_secret = table["master_secret"].as_str().unwrap();
    let bundle = Bundle::load(&bundle_path).unwrap();
    let tag_key = bundle.gateway_keys().unwrap().derive_tag_key(0).unwrap();
    let secrets: [Vec<u8>; 6] = [
        file.secret_key.clone().into(),
        reader.secret_key.clone().into(),
        master_secret.into(),
        hex::decode(master_secret).unwrap(),
        tag_key.into(),
        hex::encode(tag_key).into(),
    ];
    let contains_secret = |bytes: &[u8]| {
        secrets
            .iter()
            .any(|secret| memchr::memmem::find(bytes, secret).is_some())
    };
    for (name, pid) in file.iter_pids() {
        assert!(
            !contains_secret(&fs::read(format!("/proc/{pid}/cmdline")).unwrap()),
            "{name}"
        );
    }
    cluster.run_dev("kill", &["--all"]);
    let mut names = Vec::new();
    for entry in WalkDir::new(cluster.directory())
        .into_iter()
        .map(Result::unwrap)
    {
        if entry.file_type().is_file() && contains_secret(&fs::read(entry.path()).unwrap()) {
            assert_eq!(
                entry.metadata().unwrap().permissions().mode() & 0o777,
                0o600,
                "{entry:?}"
            );
            names.push(entry.file_name().to_string_lossy().into_owned());
        }
    }
    names.sort();
    assert_eq!(
        names.join(" "),
        "admin-key.toml authority.toml cluster.json dev.json gateway-0.toml gateway-1.toml"
    );
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn a_partitioned_gateway_stops_honouring_access_rules_after_their_ttl() {
    let cluster = TestCluster::start_small(PROGRAM, &["--nodes=9", "--access-cache-ttl=3s"]);
    create_buckets(&cluster).await;
    cluster.run_command(&["bucket", "anonymous-read", "first", "on"]);
    let key = create_key(&cluster, &["--read", "first"]);
    let client = create_client(&cluster, 1, &key);
    // This read fills the caches, after which the gateway needs no node to repeat it.
    client.get_object("first", "key").await.unwrap();
    let endpoint = &client.config().endpoint;
    assert_eq!(send_anonymous(endpoint, "HEAD /first/key"), 200);

    let rules =
        serde_json::json!([{"senders": ["site-0", "site-1", "site-2"], "is_blocked": true}]);
    cluster.set_fault("gateway-1", "network", &rules);
    // A linearizable read fails once the partition is in effect.
    wait_until("gateway-1 is partitioned", async || {
        client.list_buckets().await.is_err()
    })
    .await;
    cluster.run_command(&["key", "revoke", &key.access_key]);
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_error_code(
        client.get_object("first", "key").await,
        "ServiceUnavailable",
    );
    assert_eq!(send_anonymous(endpoint, "HEAD /first/key"), 503);
    let status: Value = cluster
        .create_client(1)
        .get_report("status", &[])
        .await
        .unwrap();
    assert_eq!(status["is_current"], false);
}
