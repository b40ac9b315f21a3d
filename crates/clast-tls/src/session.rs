//! Drives the state machine of rustls for either side of a connection. No I/O.

use std::io;

use rustls::CommonState;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus, WriteTraffic,
};

pub(crate) enum Session {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// What to encrypt once all received records are processed.
#[derive(Clone, Copy)]
pub(crate) enum Message<'a> {
    Data(&'a [u8]),
    CloseNotify,
}

/// The destinations of what [`Session::process_records`] produces.
pub(crate) struct Outputs<'a, F> {
    /// Receives the plaintext of each record.
    pub consume_plaintext: F,
    /// Receives handshake messages and alerts, which must be sent before any later record.
    pub control_records: &'a mut Vec<u8>,
    /// A message, and the buffer for its records.
    pub encryption: Option<(Message<'a>, &'a mut [u8])>,
}

#[derive(Default)]
pub(crate) struct Progress {
    /// The length of the processed prefix of the input.
    pub consumed_length: usize,
    pub encrypted_length: usize,
    /// The peer has sent `close_notify`. This is reported once.
    pub is_peer_closed: bool,
}

impl Session {
    pub fn get_state(&self) -> &CommonState {
        match self {
            Self::Client(connection) => connection,
            Self::Server(connection) => connection,
        }
    }

    /// Processes all complete records of `input`. The next call must start with the unconsumed rest.
    /// After an error, only the `control_records` may be used, which then end with its alert.
    pub fn process_records(
        &mut self,
        input: &mut [u8],
        mut outputs: Outputs<impl FnMut(&[u8])>,
    ) -> io::Result<Progress> {
        let mut progress = Progress::default();
        loop {
            match self.advance_state(input, &mut outputs, &mut progress) {
                Ok(true) => {}
                Ok(false) => return Ok(progress),
                Err(error) => {
                    while self.get_state().wants_write()
                        && let Ok(true) = self.advance_state(input, &mut outputs, &mut progress)
                    {
                    }
                    return Err(error);
                }
            }
        }
    }

    /// Returns whether another state follows without more input.
    fn advance_state(
        &mut self,
        input: &mut [u8],
        outputs: &mut Outputs<impl FnMut(&[u8])>,
        progress: &mut Progress,
    ) -> io::Result<bool> {
        let input = &mut input[progress.consumed_length..];
        match self {
            Self::Client(client) => {
                handle_status(client.process_tls_records(input), outputs, progress)
            }
            Self::Server(server) => {
                handle_status(server.process_tls_records(input), outputs, progress)
            }
        }
    }
}

fn handle_status<Side>(
    status: UnbufferedStatus<Side>,
    outputs: &mut Outputs<impl FnMut(&[u8])>,
    progress: &mut Progress,
) -> io::Result<bool> {
    let convert_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
    progress.consumed_length += status.discard;
    match status.state.map_err(convert_error)? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record() {
                let record = record.map_err(convert_error)?;
                progress.consumed_length += record.discard;
                (outputs.consume_plaintext)(record.payload);
            }
        }
        ConnectionState::EncodeTlsData(record) => append_record(record, outputs.control_records)?,
        ConnectionState::TransmitTlsData(transmission) => transmission.done(),
        ConnectionState::PeerClosed => progress.is_peer_closed = true,
        ConnectionState::WriteTraffic(traffic) => {
            if let Some((message, output)) = outputs.encryption.take() {
                progress.encrypted_length = encrypt_message(traffic, message, output)?;
            }
            return Ok(false);
        }
        ConnectionState::BlockedHandshake | ConnectionState::Closed => return Ok(false),
        state => return Err(io::Error::other(format!("unexpected TLS state {state:?}"))),
    }
    Ok(true)
}

fn append_record<Side>(mut record: EncodeTlsData<Side>, output: &mut Vec<u8>) -> io::Result<()> {
    let start = output.len();
    if let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut []) {
        output.resize(start + error.required_size, 0);
    }
    (record.encode(&mut output[start..]).map(drop)).map_err(io::Error::other)
}

fn encrypt_message<Side>(
    mut traffic: WriteTraffic<Side>,
    message: Message,
    output: &mut [u8],
) -> io::Result<usize> {
    match message {
        Message::Data(plaintext) => traffic.encrypt(plaintext, output),
        Message::CloseNotify => traffic.queue_close_notify(output),
    }
    .map_err(io::Error::other)
}
