//! Runs the handshake of rustls, and keeps its key schedule for key updates.

use std::{
    io,
    sync::{Arc, atomic::AtomicBool},
};

use parking_lot::Mutex;
use rustls::{
    ClientConfig, ExtractedSecrets, ServerConfig,
    client::{ClientConnectionData, UnbufferedClientConnection},
    kernel::KernelConnection,
    pki_types::{CertificateDer, ServerName},
    server::{ServerConnectionData, UnbufferedServerConnection},
    unbuffered::{
        ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
    },
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{HEADER_LENGTH, RecordReader, RecordWriter, TrafficKey, get_record_length};

/// The limit on the received records of one incomplete handshake message.
const MAX_HANDSHAKE_LENGTH: usize = 64 << 10;

/// A connection whose handshake is complete.
pub(crate) struct TlsConnection {
    pub reader: RecordReader,
    pub writer: RecordWriter,
    pub peer: PeerParameters,
}

/// What the handshake has authenticated.
pub(crate) struct PeerParameters {
    pub certificate: CertificateDer<'static>,
    pub alpn_protocol: Vec<u8>,
}

/// What the two directions of a connection share.
pub(super) struct Session {
    key_schedule: Mutex<KeySchedule>,
    /// The peer has asked this end to update its sending key.
    pub is_update_requested: AtomicBool,
}

enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl Session {
    pub fn derive_sending_key(&self) -> io::Result<TrafficKey> {
        let secrets = match &mut *self.key_schedule.lock() {
            KeySchedule::Client(connection) => connection.update_tx_secret(),
            KeySchedule::Server(connection) => connection.update_tx_secret(),
        };
        TrafficKey::new(secrets.map_err(io::Error::other)?)
    }

    pub fn derive_receiving_key(&self) -> io::Result<TrafficKey> {
        let secrets = match &mut *self.key_schedule.lock() {
            KeySchedule::Client(connection) => connection.update_rx_secret(),
            KeySchedule::Server(connection) => connection.update_rx_secret(),
        };
        TrafficKey::new(secrets.map_err(io::Error::other)?)
    }
}

/// Runs the client side. `config` must allow only TLS 1.3, and enable the extraction of secrets.
pub(crate) async fn initiate_connection(
    mut stream: TcpStream,
    config: ClientConfig,
    server_name: ServerName<'static>,
) -> io::Result<TlsConnection> {
    let mut client =
        UnbufferedClientConnection::new(config.into(), server_name).map_err(io::Error::other)?;
    let process = UnbufferedConnectionCommon::<ClientConnectionData>::process_tls_records;
    let peer = run_handshake(&mut stream, &mut client, process).await?;
    let (secrets, client) = client
        .dangerous_into_kernel_connection()
        .map_err(io::Error::other)?;
    split_connection(stream, secrets, KeySchedule::Client(client), peer)
}

/// Runs the server side. `config` must also send no session tickets.
pub(crate) async fn accept_connection(
    mut stream: TcpStream,
    config: ServerConfig,
) -> io::Result<TlsConnection> {
    let mut server = UnbufferedServerConnection::new(config.into()).map_err(io::Error::other)?;
    let process = UnbufferedConnectionCommon::<ServerConnectionData>::process_tls_records;
    let peer = run_handshake(&mut stream, &mut server, process).await?;
    let (secrets, server) = server
        .dangerous_into_kernel_connection()
        .map_err(io::Error::other)?;
    split_connection(stream, secrets, KeySchedule::Server(server), peer)
}

fn split_connection(
    stream: TcpStream,
    secrets: ExtractedSecrets,
    key_schedule: KeySchedule,
    peer: PeerParameters,
) -> io::Result<TlsConnection> {
    let (reader, writer) = stream.into_split();
    let session = Arc::new(Session {
        key_schedule: Mutex::new(key_schedule),
        is_update_requested: AtomicBool::new(false),
    });
    Ok(TlsConnection {
        reader: RecordReader::new(reader, TrafficKey::new(secrets.rx)?, session.clone()),
        writer: RecordWriter::new(writer, TrafficKey::new(secrets.tx)?, session),
        peer,
    })
}

type ProcessRecords<Data> =
    for<'connection, 'input> fn(
        &'connection mut UnbufferedConnectionCommon<Data>,
        &'input mut [u8],
    ) -> UnbufferedStatus<'connection, 'input, Data>;

/// Reads no byte beyond the last record of the handshake.
async fn run_handshake<Data>(
    stream: &mut TcpStream,
    connection: &mut UnbufferedConnectionCommon<Data>,
    process_records: ProcessRecords<Data>,
) -> io::Result<PeerParameters> {
    let mut input = Vec::new();
    loop {
        let mut output = Vec::new();
        let result = advance_handshake(connection, process_records, &mut input, &mut output);
        result.and(stream.write_all(&output).await)?;
        if !connection.is_handshaking() {
            break;
        }
        read_record(stream, &mut input).await?;
    }
    let certificate = connection
        .peer_certificates()
        .and_then(<[_]>::first)
        .cloned();
    Ok(PeerParameters {
        certificate: certificate.ok_or_else(|| io::Error::other("peer sent no certificate"))?,
        alpn_protocol: connection.alpn_protocol().unwrap_or_default().to_vec(),
    })
}

/// Processes `input`, and appends the answer to `output`. After an error, that is an alert.
fn advance_handshake<Data>(
    connection: &mut UnbufferedConnectionCommon<Data>,
    process_records: ProcessRecords<Data>,
    input: &mut Vec<u8>,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    let mut result = Ok(());
    while result.is_ok() || connection.wants_write() {
        let UnbufferedStatus { discard, state } = process_records(connection, input);
        let mut is_blocked = false;
        match state {
            Ok(ConnectionState::EncodeTlsData(record)) => encode_record(record, output)?,
            Ok(ConnectionState::TransmitTlsData(transmission)) => transmission.done(),
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => {
                is_blocked = true
            }
            Ok(state) => {
                return Err(io::Error::other(format!(
                    "unexpected handshake state {state:?}"
                )));
            }
            Err(error) => result = Err(io::Error::other(error)),
        }
        input.drain(..discard);
        if is_blocked {
            break;
        }
    }
    result
}

fn encode_record<Data>(mut record: EncodeTlsData<Data>, output: &mut Vec<u8>) -> io::Result<()> {
    let start = output.len();
    if let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut []) {
        output.resize(start + error.required_size, 0);
    }
    record
        .encode(&mut output[start..])
        .map(drop)
        .map_err(io::Error::other)
}

async fn read_record(stream: &mut TcpStream, input: &mut Vec<u8>) -> io::Result<()> {
    let mut header = [0; HEADER_LENGTH];
    stream.read_exact(&mut header).await?;
    let (start, end) = (
        input.len() + HEADER_LENGTH,
        input.len() + get_record_length(&header),
    );
    // Another protocol would make this wait for a body that never comes.
    if header[1] != 3 || end > MAX_HANDSHAKE_LENGTH {
        return Err(io::Error::other(format!(
            "invalid TLS record header {header:?}"
        )));
    }
    input.extend(header);
    input.resize(end, 0);
    stream.read_exact(&mut input[start..]).await.map(drop)
}
