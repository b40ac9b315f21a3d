//! Keeps the bytes of a response charged to their request until the connection has sent them.

use bytes::Bytes;

/// Returns `bytes` as a buffer that keeps `permit` until it has been sent.
pub(crate) fn attach_permit(
    bytes: impl AsRef<[u8]> + Send + 'static,
    permit: impl Send + 'static,
) -> Bytes {
    Bytes::from_owner(AdmittedBytes {
        bytes,
        _permit: permit,
    })
}

struct AdmittedBytes<B, P> {
    bytes: B,
    _permit: P,
}

impl<B: AsRef<[u8]>, P> AsRef<[u8]> for AdmittedBytes<B, P> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn unsent_text_keeps_its_permit() {
        let permit = Arc::new(());
        let unsent = attach_permit("answer", permit.clone()).slice(1..);
        assert_eq!(Arc::strong_count(&permit), 2);
        drop(unsent);
        assert_eq!(Arc::strong_count(&permit), 1);
    }
}
