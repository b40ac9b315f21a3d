//! The ways in which a call fails.

/// A failed call. The variant says whether a retry could run the handler twice.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError<E> {
    /// The handler did not run and never will.
    #[error("request not delivered: {0}")]
    NotSent(TransportError),
    /// The handler may have run, or may still run.
    #[error("request outcome unknown: {0}")]
    OutcomeUnknown(TransportError),
    /// The handler returned this error.
    #[error(transparent)]
    Remote(E),
}

impl<E> CallError<E> {
    /// Returns whether the call's timeout expired.
    pub fn is_timeout(&self) -> bool {
        matches!(
            self,
            Self::NotSent(TransportError::Timeout) | Self::OutcomeUnknown(TransportError::Timeout)
        )
    }
}

/// A failure outside the handler.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    /// The call's timeout expired.
    #[error("timed out")]
    Timeout,
    /// No process listens at the peer's address.
    #[error("cannot connect: {0}")]
    ConnectionRefused(String),
    /// No TCP connection could be opened, for another reason.
    #[error("cannot connect: {0}")]
    Connect(String),
    /// Authentication or version negotiation failed.
    #[error("handshake failed: {0}")]
    Handshake(String),
    /// An established connection closed.
    #[error("connection lost: {0}")]
    ConnectionLost(String),
    /// The request is oversized or malformed, or its method is unknown or closed to the caller.
    #[error("rejected: {0}")]
    Rejected(String),
    /// The server produced no valid response.
    #[error("invalid response: {0}")]
    Protocol(String),
}
