//! The index of an upload's content, whose format the write path does not know.

use bytes::Bytes;
use clast_metadata::{Attachment, MAX_INLINE_LENGTH};
use clast_protocol::IoClass;
use clast_protocol::record::ChunkKind;

use crate::pending::PendingChunk;
use crate::write::{WriteError, Writer};

/// A committed index. It is empty for content that needs none.
#[derive(Debug, Default)]
pub struct StoredIndex {
    pub attachments: Vec<Attachment>,
    /// The encoded index, at least up to the end of its directory.
    pub directory: Option<Bytes>,
    /// The chunks of `attachments` that the current request wrote.
    pub pending_chunks: Vec<PendingChunk>,
}

/// An index that is ready to be stored.
pub struct EncodedIndex {
    pub attachment_name: &'static str,
    pub bytes: Bytes,
}

/// The content exceeds a limit of its index, which the message names.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct IndexTooLarge(pub String);

/// Why an upload has no index.
#[derive(Debug)]
pub enum IndexError {
    /// No retry can succeed.
    TooLarge(IndexTooLarge),
    /// The indices of other requests hold the memory.
    Overloaded,
}

/// Builds the index of one upload. Both methods run on a blocking thread.
pub trait IndexBuilder: Send {
    /// Takes the next bytes of the content.
    fn push_bytes(&mut self, bytes: &[u8]);

    /// Returns `None` if the content needs no index.
    fn finish_index(self: Box<Self>) -> Result<Option<EncodedIndex>, IndexError>;
}

impl Writer {
    /// Makes `index` an attachment, and stores it in chunks if it is too long to be inline.
    pub async fn store_index(
        &self,
        index: Option<EncodedIndex>,
    ) -> Result<StoredIndex, WriteError> {
        let Some(EncodedIndex {
            attachment_name,
            bytes,
        }) = index
        else {
            return Ok(StoredIndex::default());
        };
        let directory = Some(bytes.clone());
        let (inline, chunks) = match bytes.len() {
            ..=MAX_INLINE_LENGTH => (bytes, Vec::new()),
            _ => (
                Bytes::new(),
                self.store_chunks(ChunkKind::Attachment, &bytes, IoClass::Append)
                    .await?,
            ),
        };
        let attachment = Attachment {
            name: attachment_name.to_owned(),
            inline,
            chunks: chunks.iter().map(PendingChunk::get_reference).collect(),
        };
        Ok(StoredIndex {
            attachments: vec![attachment],
            directory,
            pending_chunks: chunks,
        })
    }
}
