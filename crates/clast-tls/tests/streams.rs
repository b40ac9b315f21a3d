//! Exchanges bytes with the buffered streams of tokio-rustls, through pipes of several capacities.

use std::io::{self, IoSlice};
use std::sync::Arc;

use clast_tls::{TlsStream, create_crypto_provider};
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio_rustls::{TlsAcceptor, TlsConnector, client};

const SLICE_LENGTHS: [usize; 10] = [19, 0, 700, 131_072, 1, 2047, 2048, 16_385, 600_000, 5];

fn create_configs(version: &'static SupportedProtocolVersion) -> (ClientConfig, ServerConfig) {
    let certified = rcgen::generate_simple_self_signed(["server".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(certified.signing_key.serialize_der().into());
    let mut roots = RootCertStore::empty();
    roots.add(certified.cert.der().clone()).unwrap();
    let client = ClientConfig::builder_with_provider(create_crypto_provider())
        .with_protocol_versions(&[version])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let server = ServerConfig::builder_with_provider(create_crypto_provider())
        .with_protocol_versions(&[version])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certified.cert.into()], key)
        .unwrap();
    (client, server)
}

fn get_server_name() -> ServerName<'static> {
    "server".try_into().unwrap()
}

/// Returns a client of tokio-rustls and the server under test.
async fn open_pair(
    (client, server): (ClientConfig, ServerConfig),
    capacity: usize,
) -> (client::TlsStream<DuplexStream>, TlsStream<DuplexStream>) {
    let (client_end, server_end) = duplex(capacity);
    let connector = TlsConnector::from(Arc::new(client));
    tokio::try_join!(
        connector.connect(get_server_name(), client_end),
        TlsStream::accept(Arc::new(server), server_end),
    )
    .unwrap()
}

/// Sends a pattern and closes the sending side, while it expects the same pattern and a clean end.
async fn exchange_pattern(stream: impl AsyncRead + AsyncWrite, read_length: usize) {
    let lengths = SLICE_LENGTHS.into_iter().chain([1500; 400]);
    let pattern =
        Vec::from_iter((0..lengths.clone().sum()).map(|index: usize| (index % 251) as u8));
    let (mut reader, mut writer) = split(stream);
    let write_pattern = async {
        let mut rest = &pattern[..];
        let mut slices =
            Vec::from_iter(lengths.map(|length| IoSlice::new(rest.split_off(..length).unwrap())));
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            let length = writer.write_vectored(remaining).await.unwrap();
            IoSlice::advance_slices(&mut remaining, length);
        }
        writer.shutdown().await.unwrap();
    };
    let read_pattern = async {
        let (mut received, mut buffer) = (Vec::new(), vec![0; read_length]);
        while let length @ 1.. = reader.read(&mut buffer).await.unwrap() {
            received.extend_from_slice(&buffer[..length]);
        }
        assert!(received == pattern);
    };
    tokio::join!(write_pattern, read_pattern);
}

#[tokio::test]
async fn server_exchanges_bytes_at_any_boundaries() {
    for version in [&TLS12, &TLS13] {
        for (capacity, read_length) in [(1000, 1 << 20), (20_000, 777), (4 << 20, 300_000)] {
            let (mut client, mut server) = create_configs(version);
            // Spreads the handshake messages over several records.
            (client.max_fragment_size, server.send_tls13_tickets) = (Some(100), 0);
            let (client, server) = open_pair((client, server), capacity).await;
            tokio::join!(
                exchange_pattern(client, 50_000),
                exchange_pattern(server, read_length)
            );
        }
    }
}

#[tokio::test]
async fn client_exchanges_bytes_and_accepts_fragmented_session_tickets() {
    for version in [&TLS12, &TLS13] {
        let (client, mut server) = create_configs(version);
        server.max_fragment_size = Some(40);
        let (client_end, server_end) = duplex(333);
        let run_client = async {
            let connection = TlsStream::connect(Arc::new(client), get_server_name(), client_end);
            exchange_pattern(connection.await.unwrap(), 9000).await;
        };
        let run_server = async {
            let connection = TlsAcceptor::from(Arc::new(server)).accept(server_end);
            exchange_pattern(connection.await.unwrap(), 9000).await;
        };
        tokio::join!(run_client, run_server);
    }
}

#[tokio::test]
async fn key_update_of_the_peer_is_followed() {
    let (mut client, mut server) = open_pair(create_configs(&TLS13), 1 << 16).await;
    for round in 0..5 {
        client.get_mut().1.refresh_traffic_keys().unwrap();
        client.write_u8(round).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), round);
        server.write_u8(round).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), round);
    }
}

#[tokio::test]
async fn end_without_close_notify_is_an_error() {
    let (client, mut server) = open_pair(create_configs(&TLS13), 1 << 16).await;
    drop(client);
    let error = server.read(&mut [0; 10]).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn altered_record_fails_both_ends_for_good() {
    let (mut client, mut server) = open_pair(create_configs(&TLS13), 1 << 16).await;
    let (socket, session) = client.get_mut();
    for alteration in [1, 0] {
        let mut record = Vec::new();
        io::Write::write_all(&mut session.writer(), b"request").unwrap();
        session.write_tls(&mut record).unwrap();
        record[8] ^= alteration;
        socket.write_all(&record).await.unwrap();
        let error = server.read(&mut [0; 10]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
    assert!(server.write_u8(0).await.is_err());
    let error = client.read_u8().await.unwrap_err();
    assert!(error.to_string().contains("BadRecordMac"), "{error}");
}

#[tokio::test]
async fn handshake_fails_on_plain_http_and_on_an_endless_message() {
    let mut endless_hello = vec![22, 3, 1, 0, 4, 1, 0, 0xff, 0xf0];
    endless_hello.extend([22, 3, 1, 0, 1, 0].repeat(60_000));
    for input in [b"GET / HTTP/1.1\r\n\r\n".to_vec(), endless_hello] {
        let (mut client_end, server_end) = duplex(1 << 20);
        client_end.write_all(&input).await.unwrap();
        let result = TlsStream::accept(Arc::new(create_configs(&TLS13).1), server_end).await;
        assert_eq!(result.err().unwrap().kind(), io::ErrorKind::InvalidData);
    }
}
