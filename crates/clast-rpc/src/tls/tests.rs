//! The peer is rustls with its own record layer, which earlier releases use too.

use std::io::IoSlice;

use rand::{Rng, SeedableRng, rngs::StdRng};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite,
    crypto::{
        CryptoProvider,
        aws_lc_rs::{cipher_suite, default_provider},
    },
    pki_types::PrivateKeyDer,
    server::WebPkiClientVerifier,
    version::TLS13,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::*;

fn create_configs(suite: SupportedCipherSuite) -> (ClientConfig, ServerConfig) {
    let identity = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap();
    let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
    let (chain, mut roots) = (vec![identity.cert.der().clone()], RootCertStore::empty());
    roots.add(chain[0].clone()).unwrap();
    let provider = std::sync::Arc::new(CryptoProvider {
        cipher_suites: vec![suite],
        ..default_provider()
    });
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .unwrap()
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())
        .unwrap();
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .unwrap()
        .with_client_cert_verifier(verifier.build().unwrap())
        .with_single_cert(chain, key)
        .unwrap();
    server.send_tls13_tickets = 0;
    (
        client.enable_secret_extraction,
        server.enable_secret_extraction,
    ) = (true, true);
    (client, server)
}

/// The send buffers are shorter than a batch, so that writes are partial.
async fn create_socket_pair() -> [TcpStream; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    [client, listener.accept().await.unwrap().0].map(|stream| {
        stream.set_nodelay(true).unwrap();
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, BATCH_LENGTH / 3).unwrap();
        stream
    })
}

async fn connect_to_rustls(
    suite: SupportedCipherSuite,
    is_client: bool,
) -> (TlsConnection, TlsStream<TcpStream>) {
    let ((client, server), [own, other]) = (create_configs(suite), create_socket_pair().await);
    let name = "node".try_into().unwrap();
    if is_client {
        let peer = TlsAcceptor::from(std::sync::Arc::new(server)).accept(other);
        let (own, peer) = tokio::try_join!(initiate_connection(own, client, name), peer).unwrap();
        (own, peer.into())
    } else {
        let peer = TlsConnector::from(std::sync::Arc::new(client)).connect(name, other);
        let (own, peer) = tokio::try_join!(accept_connection(own, server), peer).unwrap();
        (own, peer.into())
    }
}

async fn create_channel() -> (RecordWriter, RecordReader) {
    let (client, server) = create_configs(cipher_suite::TLS13_AES_128_GCM_SHA256);
    let [first, second] = create_socket_pair().await;
    let client = initiate_connection(first, client, "node".try_into().unwrap());
    let (client, server) = tokio::try_join!(client, accept_connection(second, server)).unwrap();
    (client.writer, server.reader)
}

/// Splits `bytes` into slices of 0 bytes to 512 KiB.
fn split_randomly<'a>(mut bytes: &'a [u8], rng: &mut StdRng) -> Vec<&'a [u8]> {
    let mut slices = Vec::new();
    while !bytes.is_empty() {
        let length = rng.random_range(0..1 << 19) >> rng.random_range(0..20);
        slices.extend(bytes.split_off(..bytes.len().min(length)));
    }
    slices
}

async fn assert_received(reader: &mut (impl AsyncRead + Unpin), slices: Vec<&[u8]>) {
    for expected in slices {
        let mut actual = vec![0; expected.len()];
        reader.read_exact(&mut actual).await.unwrap();
        assert!(actual == expected);
    }
}

#[tokio::test]
async fn both_directions_interoperate_with_rustls_across_key_updates() {
    let mut rng = StdRng::seed_from_u64(1);
    // Zero bytes at the end of a record must not be taken for padding.
    let data = Vec::from_iter((0..2 << 20).map(|_| rng.random::<u8>().saturating_sub(128)));
    let suites = default_provider().cipher_suites.into_iter();
    for suite in suites.filter(|suite| suite.tls13().is_some()) {
        for is_client in [true, false] {
            let (mut own, mut peer) = connect_to_rustls(suite, is_client).await;
            for _ in 0..2 {
                let [sent, received] = [(); 2].map(|()| split_randomly(&data, &mut rng));
                let mut buffers = Vec::from_iter(sent.iter().map(|slice| IoSlice::new(slice)));
                let write = own.writer.write_buffers(&mut buffers);
                tokio::join!(write, assert_received(&mut peer, received.clone()))
                    .0
                    .unwrap();
                assert!(own.writer.key.sequence_number <= 50);

                match &mut peer {
                    TlsStream::Client(stream) => stream.get_mut().1.refresh_traffic_keys(),
                    TlsStream::Server(stream) => stream.get_mut().1.refresh_traffic_keys(),
                }
                .unwrap();
                let write = async {
                    for slice in sent {
                        peer.write_all(slice).await.unwrap();
                    }
                    peer.flush().await.unwrap();
                };
                tokio::join!(write, assert_received(&mut own.reader, received));

                own.writer
                    .write_buffers(&mut [IoSlice::new(&[7])])
                    .await
                    .unwrap();
                assert_eq!(peer.read_u8().await.unwrap(), 7);
                assert_eq!(own.writer.key.sequence_number, 1);
            }
            peer.get_mut().1.send_close_notify();
            peer.flush().await.unwrap();
            assert_eq!(own.reader.read(&mut [0]).await.unwrap(), 0);
        }
    }
}

#[tokio::test]
async fn a_record_with_any_changed_byte_yields_no_data() {
    for index in 0..RECORD_OVERHEAD + 4 {
        let ((mut writer, mut reader), mut wire) = (create_channel().await, Vec::new());
        for _ in 0..2 {
            writer
                .encrypt_record(APPLICATION_DATA, b"data", &mut wire)
                .unwrap();
        }
        wire[index] ^= 1;
        writer.socket.write_all(&wire).await.unwrap();
        drop(writer);
        for _ in 0..2 {
            assert!(reader.read_u8().await.is_err(), "index {index}");
        }
    }
}

#[tokio::test]
async fn padding_is_removed_and_a_repeated_record_is_refused() {
    let ((mut writer, mut reader), mut wire) = (create_channel().await, Vec::new());
    writer
        .encrypt_record(0, &[9, 0, APPLICATION_DATA, 0], &mut wire)
        .unwrap();
    let mut buffer = [1; 8];
    writer.socket.write_all(&wire).await.unwrap();
    let length = reader.read(&mut buffer).await.unwrap();
    assert_eq!(buffer[..length], [9, 0]);
    writer.socket.write_all(&wire).await.unwrap();
    assert!(reader.read(&mut buffer).await.is_err());
}

#[tokio::test]
async fn authentic_records_with_invalid_content_are_errors() {
    for (content_type, content, expected) in [
        (0, &[][..], "content type 0"),
        (HANDSHAKE, &[24, 0, 0, 1, 2], "content type 22"),
        (ALERT, &[2, 48], "UnknownCA"),
        (
            APPLICATION_DATA,
            &[1; MAX_CONTENT_LENGTH + 1],
            "invalid TLS record header",
        ),
    ] {
        let ((mut writer, mut reader), mut wire) = (create_channel().await, Vec::new());
        writer
            .encrypt_record(content_type, content, &mut wire)
            .unwrap();
        writer.socket.write_all(&wire).await.unwrap();
        let error = reader.read_u8().await.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
