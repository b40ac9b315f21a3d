//! An unsigned request.

use std::borrow::Cow;

use bytes::Bytes;
use http::Method;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

const QUERY_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');
const PATH_ESCAPES: &AsciiSet = &QUERY_ESCAPES.remove(b'/');

/// Percent-encodes a key or path for a URL.
pub fn encode_path(path: &str) -> String {
    utf8_percent_encode(path, PATH_ESCAPES).to_string()
}

/// A request that a [`Client`](crate::Client) signs once per attempt.
#[derive(Clone, Debug)]
pub struct Request {
    pub(crate) method: Method,
    pub(crate) path_and_query: String,
    pub(crate) headers: Vec<(Cow<'static, str>, String)>,
    pub(crate) body: Bytes,
}

impl Request {
    /// Creates a request for `path`, which starts with `/` and is not percent-encoded.
    pub fn new(method: Method, path: &str) -> Self {
        Self {
            method,
            path_and_query: encode_path(path),
            headers: Vec::new(),
            body: Bytes::new(),
        }
    }

    /// Creates a path-style request for an object.
    pub fn for_object(method: Method, bucket: &str, key: &str) -> Self {
        Self::new(method, &format!("/{bucket}/{key}"))
    }

    /// Appends a query parameter; `value` is not percent-encoded.
    pub fn with_query(mut self, name: &str, value: &str) -> Self {
        let separator = if self.path_and_query.contains('?') {
            "&"
        } else {
            "?"
        };
        self.path_and_query.extend([separator, name, "="]);
        self.path_and_query
            .extend(utf8_percent_encode(value, QUERY_ESCAPES));
        self
    }

    /// Appends a signed header.
    pub fn with_header(
        mut self,
        name: impl Into<Cow<'static, str>>,
        value: impl Into<String>,
    ) -> Self {
        self.headers.push((name.into(), value.into()));
        self
    }

    /// Sets the body and its `Content-Length`.
    pub fn with_body(mut self, body: impl Into<Bytes>) -> Self {
        self.body = body.into();
        let length = self.body.len().to_string();
        self.with_header("content-length", length)
    }
}
