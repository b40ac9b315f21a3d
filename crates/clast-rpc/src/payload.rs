//! The raw bytes that follow an outgoing message.

use bytes::Bytes;
use smallvec::SmallVec;

/// A list of buffers. The receiver gets their concatenation.
#[derive(Clone, Debug, Default)]
pub struct Payload {
    pub(crate) segments: SmallVec<[Bytes; 1]>,
    length: usize,
}

impl Payload {
    /// Returns a payload of no bytes.
    pub fn empty() -> Self {
        Self::default()
    }

    /// Appends `bytes` without copying them.
    pub fn push_bytes(&mut self, bytes: Bytes) {
        if !bytes.is_empty() {
            self.length += bytes.len();
            self.segments.push(bytes);
        }
    }

    /// Returns the length in bytes.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether the length is zero.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }
}

impl FromIterator<Bytes> for Payload {
    fn from_iter<I: IntoIterator<Item = Bytes>>(buffers: I) -> Self {
        let mut payload = Self::empty();
        buffers
            .into_iter()
            .for_each(|bytes| payload.push_bytes(bytes));
        payload
    }
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        Self::from_iter([bytes])
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl From<Vec<Bytes>> for Payload {
    fn from(buffers: Vec<Bytes>) -> Self {
        Self::from_iter(buffers)
    }
}
