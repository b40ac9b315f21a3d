//! Bounds the number of queries in progress, so that no caller can take all of them.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::error::FdsnError;

const MAX_QUERY_COUNT: usize = 512;
const MAX_QUERY_COUNT_PER_KEY: usize = 128;

/// The number of queries of each access key.
#[derive(Default)]
pub(super) struct Admission(Mutex<HashMap<String, usize>>);

/// Counts as one query until it is dropped.
pub(super) struct Permit {
    admission: Arc<Admission>,
    access_key: String,
}

impl Admission {
    pub(super) fn admit_query(self: &Arc<Self>, access_key: &str) -> Result<Permit, FdsnError> {
        let mut counts = self.0.lock();
        if counts.get(access_key) == Some(&MAX_QUERY_COUNT_PER_KEY)
            || counts.values().sum::<usize>() == MAX_QUERY_COUNT
        {
            return Err(FdsnError::from_unavailable(format!(
                "too many queries are in progress; the limits are {MAX_QUERY_COUNT_PER_KEY} per access key and {MAX_QUERY_COUNT} per gateway"
            )));
        }
        *counts.entry(access_key.to_owned()).or_default() += 1;
        Ok(Permit {
            admission: self.clone(),
            access_key: access_key.to_owned(),
        })
    }
}

impl Permit {
    /// Returns `text` as a buffer that keeps this permit until it has been sent.
    pub(super) fn attach_text(self, text: String) -> Bytes {
        Bytes::from_owner(AdmittedText {
            text,
            _permit: self,
        })
    }
}

struct AdmittedText {
    text: String,
    _permit: Permit,
}

impl AsRef<[u8]> for AdmittedText {
    fn as_ref(&self) -> &[u8] {
        self.text.as_bytes()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut counts = self.admission.0.lock();
        if let Some((access_key, count @ 2..)) = counts.remove_entry(&self.access_key) {
            counts.insert(access_key, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_at_its_limit_is_refused_until_a_query_ends() {
        let admission = Arc::<Admission>::default();
        let mut permits = Vec::from_iter(std::iter::from_fn(|| admission.admit_query("busy").ok()));
        assert_eq!(permits.len(), MAX_QUERY_COUNT_PER_KEY);
        assert!(admission.admit_query("other").is_ok());
        let unsent = permits
            .pop()
            .unwrap()
            .attach_text("answer".into())
            .slice(1..);
        assert!(admission.admit_query("busy").is_err());
        drop(unsent);
        assert!(admission.admit_query("busy").is_ok());
    }
}
