//! TLS streams on the unbuffered interface of rustls, which does all cryptography and record handling.
//!
//! The buffered interface reads 4 KiB at a time into a vector that it resizes for each record. Here, a
//! thread has one buffer for the records of all its connections, which stays in the CPU cache. A
//! connection keeps only what its caller or its socket has not taken, so an idle one has no buffer.

mod session;

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use rustls::client::UnbufferedClientConnection;
use rustls::crypto::{CryptoProvider, aws_lc_rs::default_provider};
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::{CipherSuite, ClientConfig, CommonState, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use self::session::{Message, Outputs, Session};

/// The most plaintext in one record.
const MAX_FRAGMENT_LENGTH: usize = 16 << 10;
/// A longer record is invalid (RFC 5246, section 6.2.3).
const MAX_RECORD_LENGTH: usize = 5 + MAX_FRAGMENT_LENGTH + 2048;
/// rustls keeps the records of an incomplete handshake message, which may have 64 KiB, in its input.
const MAX_UNPROCESSED_LENGTH: usize = (64 << 10) + MAX_RECORD_LENGTH;
/// The most bytes of one system call. They fit into four TCP segments of 64 KiB and into the L2 cache.
const RECORD_BUFFER_LENGTH: usize = 255 << 10;
/// Covers the overhead of a buffer of records, a key update and an alert.
const RESERVED_OUTPUT_LENGTH: usize = 2 << 10;
/// Shorter slices of a vectored write share a record.
const MIN_SEPARATE_LENGTH: usize = 2 << 10;

thread_local! {
    static RECORD_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; RECORD_BUFFER_LENGTH].into());
}

/// Returns the default provider, preferring AES-128 to AES-256, whose 14 rounds take longer than 10.
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    let mut provider = default_provider();
    let suites = &mut provider.cipher_suites;
    suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// Bytes that wait for their consumer. An empty backlog has no allocation.
#[derive(Default)]
struct Backlog {
    bytes: Vec<u8>,
    start: usize,
}

impl Backlog {
    fn as_slice(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    fn remove_prefix(&mut self, length: usize) {
        self.start += length;
        if self.start == self.bytes.len() {
            *self = Self::default();
        }
    }
}

/// An established TLS connection. Written bytes may stay in it until the next write or flush.
pub struct TlsStream<S = TcpStream> {
    socket: S,
    session: Box<Session>,
    /// Received bytes that are less than a record, or than a handshake message.
    unprocessed: Vec<u8>,
    plaintext: Backlog,
    unsent: Backlog,
    is_peer_closed: bool,
    is_closed: bool,
    /// A TLS error, after which rustls must not be called again.
    failure: Option<String>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsStream<S> {
    /// Runs the client's side of the handshake.
    pub async fn connect(
        config: Arc<ClientConfig>,
        server_name: ServerName<'static>,
        socket: S,
    ) -> io::Result<Self> {
        let client = UnbufferedClientConnection::new(config, server_name);
        let session = Box::new(Session::Client(client.map_err(io::Error::other)?));
        Self::run_handshake(session, socket).await
    }

    /// Runs the server's side of the handshake.
    pub async fn accept(config: Arc<ServerConfig>, socket: S) -> io::Result<Self> {
        let server = UnbufferedServerConnection::new(config);
        let session = Box::new(Session::Server(server.map_err(io::Error::other)?));
        Self::run_handshake(session, socket).await
    }

    async fn run_handshake(session: Box<Session>, socket: S) -> io::Result<Self> {
        let mut stream = Self {
            socket,
            session,
            unprocessed: Vec::new(),
            plaintext: Backlog::default(),
            unsent: Backlog::default(),
            is_peer_closed: false,
            is_closed: false,
            failure: None,
        };
        stream.process_records(&mut [], &mut ReadBuf::new(&mut []), None)?;
        poll_fn(|context| {
            loop {
                ready!(stream.poll_send_backlog(context))?;
                if !stream.get_state().is_handshaking() {
                    return Poll::Ready(Ok::<_, io::Error>(()));
                }
                if stream.is_peer_closed {
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
                ready!(stream.poll_receive_records(context, &mut ReadBuf::new(&mut [])))?;
            }
        })
        .await?;
        Ok(stream)
    }

    /// Returns the results of the handshake.
    pub fn get_state(&self) -> &CommonState {
        self.session.get_state()
    }

    pub fn get_socket(&self) -> &S {
        &self.socket
    }

    /// Returns the socket, and fails if bytes were received that have not been read.
    pub fn into_socket(self) -> io::Result<S> {
        match self.unprocessed.is_empty() && self.plaintext.is_empty() {
            true => Ok(self.socket),
            false => Err(io::Error::other("the peer sent bytes after the end of TLS")),
        }
    }

    /// Decrypts `input` into `destination` and the backlog, keeps its incomplete rest, and returns the
    /// length of the records of `encryption`.
    fn process_records(
        &mut self,
        input: &mut [u8],
        destination: &mut ReadBuf,
        encryption: Option<(Message, &mut [u8])>,
    ) -> io::Result<usize> {
        if let Some(failure) = &self.failure {
            return Err(io::Error::new(io::ErrorKind::InvalidData, failure.clone()));
        }
        let outputs = Outputs {
            consume_plaintext: |plaintext: &[u8]| {
                let (head, rest) = plaintext.split_at(plaintext.len().min(destination.remaining()));
                destination.put_slice(head);
                self.plaintext.bytes.extend_from_slice(rest);
            },
            control_records: &mut self.unsent.bytes,
            encryption,
        };
        match self.session.process_records(input, outputs) {
            Ok(progress) => {
                self.is_peer_closed |= progress.is_peer_closed;
                self.unprocessed = input[progress.consumed_length..].to_vec();
                Ok(progress.encrypted_length)
            }
            Err(error) => {
                self.failure = Some(error.to_string());
                // The alert tells the peer the cause, but is not worth a wait.
                let _ = self.poll_send_backlog(&mut Context::from_waker(Waker::noop()));
                Err(error)
            }
        }
    }

    /// Reads from the socket once: at most one record more than `destination` can take.
    fn poll_receive_records(
        &mut self,
        context: &mut Context,
        destination: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let start = self.unprocessed.len();
        if start > MAX_UNPROCESSED_LENGTH {
            let message = format!("a TLS handshake message exceeds {MAX_UNPROCESSED_LENGTH} bytes");
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, message)));
        }
        RECORD_BUFFER.with_borrow_mut(|buffer| {
            let end = (start + destination.remaining() + MAX_RECORD_LENGTH).min(buffer.len());
            let mut received = ReadBuf::new(&mut buffer[start..end]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut received))?;
            let end = start + received.filled().len();
            if end == start {
                let message = "the peer closed the connection without a TLS close_notify";
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, message)));
            }
            buffer[..start].copy_from_slice(&self.unprocessed);
            self.process_records(&mut buffer[..end], destination, None)?;
            Poll::Ready(Ok(()))
        })
    }

    /// Returns the length of the records of `message`, which it writes to `output`.
    fn encrypt_message(&mut self, message: Message, output: &mut [u8]) -> io::Result<usize> {
        let mut input = std::mem::take(&mut self.unprocessed);
        let encryption = Some((message, output));
        match self.process_records(&mut input, &mut ReadBuf::new(&mut []), encryption)? {
            0 => Err(io::ErrorKind::BrokenPipe.into()),
            length => Ok(length),
        }
    }

    /// Encrypts a prefix of `slices` into `output`, and returns its length and that of its records.
    fn encrypt_slices(
        &mut self,
        mut slices: &[IoSlice],
        output: &mut [u8],
    ) -> io::Result<(usize, usize)> {
        let (mut accepted_length, mut output_length, mut joined) = (0, 0, Vec::new());
        while let Some((first, rest)) = slices.split_first()
            && let Some(limit @ MAX_FRAGMENT_LENGTH..) =
                (output.len() - output_length).checked_sub(RESERVED_OUTPUT_LENGTH)
        {
            let (mut plaintext, is_short) = (&first[..], first.len() < MIN_SEPARATE_LENGTH);
            slices = rest;
            if is_short && !slices.is_empty() {
                joined.clear();
                joined.extend_from_slice(first);
                while let Some(next) = slices.first()
                    && next.len() < MIN_SEPARATE_LENGTH
                    && joined.len() + next.len() <= MAX_FRAGMENT_LENGTH
                {
                    joined.extend_from_slice(next);
                    slices = &slices[1..];
                }
                plaintext = &joined;
            } else if plaintext.len() > limit {
                (plaintext, slices) = (&plaintext[..limit - limit % MAX_FRAGMENT_LENGTH], &[]);
            }
            if !plaintext.is_empty() {
                let free_space = &mut output[output_length..];
                output_length += self.encrypt_message(Message::Data(plaintext), free_space)?;
                accepted_length += plaintext.len();
            }
        }
        Ok((accepted_length, output_length))
    }

    /// Sends what the socket takes of `records` now, and adds the rest to the backlog.
    fn send_records(&mut self, context: &mut Context, mut records: &[u8]) -> io::Result<()> {
        if self.unsent.is_empty()
            && !records.is_empty()
            && let Poll::Ready(length) = Pin::new(&mut self.socket).poll_write(context, records)?
        {
            records = &records[length..];
        }
        self.unsent.bytes.extend_from_slice(records);
        Ok(())
    }

    fn poll_send_backlog(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, self.unsent.as_slice()))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.unsent.remove_prefix(length),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        destination: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let capacity = destination.remaining();
        let length = capacity.min(self.plaintext.as_slice().len());
        destination.put_slice(&self.plaintext.as_slice()[..length]);
        self.plaintext.remove_prefix(length);
        while capacity > 0 && destination.remaining() == capacity && !self.is_peer_closed {
            ready!(self.poll_receive_records(context, destination))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.is_closed {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        ready!(self.poll_send_backlog(context))?;
        Poll::Ready(RECORD_BUFFER.with_borrow_mut(|buffer| {
            let (accepted_length, length) = self.encrypt_slices(slices, buffer)?;
            self.send_records(context, &buffer[..length])?;
            Ok(accepted_length)
        }))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_send_backlog(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.is_closed, true) && self.failure.is_none() {
            let mut records = [0; RESERVED_OUTPUT_LENGTH];
            let length = self.encrypt_message(Message::CloseNotify, &mut records)?;
            self.unsent.bytes.extend_from_slice(&records[..length]);
        }
        ready!(self.poll_send_backlog(context))?;
        match ready!(Pin::new(&mut self.socket).poll_shutdown(context)) {
            // The peer has closed its end first.
            Err(error) if error.kind() == io::ErrorKind::NotConnected => Poll::Ready(Ok(())),
            result => Poll::Ready(result),
        }
    }
}
