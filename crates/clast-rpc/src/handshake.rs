//! Mutual TLS 1.3, version negotiation and the loopback switch to plain TCP.
//!
//! ALPN carries the format version and the choice of encryption, so the TLS transcript
//! authenticates both. Each end offers every version up to its latest, so that it can name a peer
//! that is too old, and their plain variants only if it sees two loopback addresses.
//!
//! The server ends the handshake with one encrypted byte. It tells the client that its certificate
//! was accepted, which TLS 1.3 does not, and that the server has read its last TLS record, so no
//! plain frame can end up in a TLS buffer.

use std::{collections::HashSet, io, sync::Arc, time::Duration};

use clast_tls::{TlsStream, create_crypto_provider};
use parking_lot::Mutex;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName},
    server::{NoServerSessionStorage, WebPkiClientVerifier},
    version::TLS13,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    ActiveFormat, Certificate, FormatVersion, RevocationList, Role,
    gateway_verifier::GatewayVerifier,
    link::Link,
    socket::{Socket, configure_socket},
};

/// The DNS name in every node certificate. Addresses change, so certificates name none.
pub const NODE_SERVER_NAME: &str = "node.clast.invalid";

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
const ACCEPTED: u8 = 1;
const REVOKED: u8 = 2;
const OUTDATED: u8 = 3;

/// Transport settings of one process.
#[derive(Clone, Copy, Debug, Default)]
pub struct TransportConfig {
    /// Keeps TLS after the handshake between two loopback addresses too.
    pub encrypt_loopback: bool,
}

impl TransportConfig {
    fn allows_plain(self, stream: &TcpStream) -> io::Result<bool> {
        let addresses = [stream.local_addr()?, stream.peer_addr()?];
        let is_loopback = addresses
            .iter()
            .all(|address| address.ip().to_canonical().is_loopback());
        Ok(is_loopback && !self.encrypt_loopback)
    }
}

/// One ALPN protocol.
#[derive(Clone, Copy)]
struct Protocol {
    version: FormatVersion,
    is_plain: bool,
}

impl Protocol {
    /// Lists the protocols of all versions, preferred first.
    fn list_all(allows_plain: bool) -> impl Iterator<Item = Self> {
        (FormatVersion::V1.0..=FormatVersion::LATEST.0)
            .rev()
            .map(FormatVersion)
            .flat_map(|version| [true, false].map(|is_plain| Self { version, is_plain }))
            .filter(move |protocol| allows_plain || !protocol.is_plain)
    }

    fn format_name(self) -> Vec<u8> {
        let suffix = if self.is_plain { "+plain" } else { "" };
        format!("clast/{}{suffix}", self.version).into()
    }

    fn list_names(allows_plain: bool) -> Vec<Vec<u8>> {
        Self::list_all(allows_plain)
            .map(Self::format_name)
            .collect()
    }
}

/// One process's TLS configuration for both directions.
pub(crate) struct TlsEndpoint {
    client: ClientConfig,
    gateway_verifier: Arc<GatewayVerifier>,
    server: ServerConfig,
    pub revocations: RevocationList,
    pub format: Arc<ActiveFormat>,
    /// The peers whose refusal as too old was logged.
    outdated_peer_names: Mutex<HashSet<String>>,
}

impl TlsEndpoint {
    pub fn new(
        revocations: RevocationList,
        format: ActiveFormat,
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, rustls::Error> {
        let provider = create_crypto_provider();
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(|error| rustls::Error::General(error.to_string()))?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![certificate], key)?;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Self {
            client,
            gateway_verifier: Arc::new(GatewayVerifier(verifier)),
            server,
            revocations,
            format: Arc::new(format),
            outdated_peer_names: Mutex::default(),
        })
    }

    /// Returns the negotiated protocol, unless the program of `peer_name` is too old.
    fn check_protocol(&self, stream: &TlsStream, peer_name: &str) -> io::Result<Protocol> {
        let name = stream.get_state().alpn_protocol();
        let protocol = Protocol::list_all(true)
            .find(|protocol| Some(&protocol.format_name()[..]) == name)
            .ok_or_else(|| io::Error::other("peer offered no protocol version"))?;
        let min_version = (self.format.get_version()).max(FormatVersion::OLDEST_RUNNING);
        if protocol.version >= min_version {
            return Ok(protocol);
        }
        let message = format!(
            "{peer_name} supports only format version {}, but version {min_version} is required; \
             upgrade it as CHANGELOG.md describes",
            protocol.version
        );
        if self.outdated_peer_names.lock().insert(peer_name.to_owned()) {
            tracing::warn!("{message}");
        }
        Err(io::Error::other(message))
    }

    fn create_link(&self, stream: TlsStream, protocol: Protocol) -> io::Result<Link> {
        #[cfg(feature = "fault-injection")]
        let peer = get_peer_certificate(&stream)?.identity;
        let socket = if protocol.is_plain {
            Socket::from_plain(stream.into_socket()?)
        } else {
            Socket::from_encrypted(stream)
        };
        #[cfg(feature = "fault-injection")]
        let socket = {
            let mut socket = socket;
            socket.reader.set_peer(peer);
            socket
        };
        Ok(Link::new(socket, protocol.version, self.format.clone()))
    }

    /// Runs the client side. The server must have `server_role`, and be named `expected_name` if that is given.
    pub async fn initiate_handshake(
        &self,
        stream: TcpStream,
        config: TransportConfig,
        server_role: Role,
        expected_name: Option<&str>,
    ) -> io::Result<(Certificate, Link)> {
        configure_socket(&stream)?;
        let mut client = self.client.clone();
        if server_role == Role::Gateway {
            (client.dangerous()).set_certificate_verifier(self.gateway_verifier.clone());
        }
        let allows_plain = config.allows_plain(&stream)?;
        client.alpn_protocols = Protocol::list_names(allows_plain);
        let server_name = ServerName::try_from(NODE_SERVER_NAME).map_err(io::Error::other)?;
        run_with_timeout(async {
            let mut stream = TlsStream::connect(Arc::new(client), server_name, stream).await?;
            let certificate = get_peer_certificate(&stream)?;
            self.revocations.check_certificate(&certificate)?;
            let name = &certificate.identity.name;
            if let Some(expected) = expected_name.filter(|expected| *expected != name) {
                return Err(io::Error::other(format!(
                    "peer is {name}, expected {expected}"
                )));
            }
            let protocol = self.check_protocol(&stream, name)?;
            match stream.read_u8().await? {
                ACCEPTED => Ok((certificate, self.create_link(stream, protocol)?)),
                REVOKED => Err(io::Error::other("this process's certificate is revoked")),
                OUTDATED => Err(io::Error::other("this program is too old for its cluster")),
                _ => Err(io::Error::other("peer did not accept the connection")),
            }
        })
        .await
    }

    /// Runs the server side and returns the caller's certificate.
    pub async fn accept_handshake(
        &self,
        stream: TcpStream,
        config: TransportConfig,
    ) -> io::Result<(Certificate, Link)> {
        configure_socket(&stream)?;
        let mut server = self.server.clone();
        let allows_plain = config.allows_plain(&stream)?;
        server.alpn_protocols = Protocol::list_names(allows_plain);
        run_with_timeout(async {
            let mut stream = TlsStream::accept(Arc::new(server), stream).await?;
            let certificate = get_peer_certificate(&stream)?;
            let verdict = self.revocations.check_certificate(&certificate);
            let protocol = self.check_protocol(&stream, &certificate.identity.name);
            let answer = match (&verdict, &protocol) {
                (Err(_), _) => REVOKED,
                (_, Err(_)) => OUTDATED,
                _ => ACCEPTED,
            };
            stream.write_u8(answer).await?;
            stream.flush().await?;
            let protocol = verdict.and(protocol)?;
            Ok((certificate, self.create_link(stream, protocol)?))
        })
        .await
    }
}

/// Boxes `handshake`, so that its TLS state does not stay in the connection's task afterwards.
fn run_with_timeout<T>(
    handshake: impl Future<Output = io::Result<T>>,
) -> impl Future<Output = io::Result<T>> {
    let handshake = Box::pin(handshake);
    async { tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await? }
}

fn get_peer_certificate(stream: &TlsStream) -> io::Result<Certificate> {
    let certificate = stream
        .get_state()
        .peer_certificates()
        .and_then(<[_]>::first);
    let certificate = certificate.ok_or_else(|| io::Error::other("peer sent no certificate"))?;
    Certificate::parse(certificate).map_err(io::Error::other)
}
