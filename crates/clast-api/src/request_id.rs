//! The identifier by which a client and an operator refer to one request.

use std::fmt;

use clast_metadata::UniqueId;
use http::{HeaderValue, Request};
use s3s::HttpResponse;

const HEADER_NAME: &str = "x-amz-request-id";

/// Unique among all gateways. Its first 12 hexadecimal digits are the Unix time in milliseconds.
#[derive(Clone, Copy)]
pub(crate) struct RequestId(UniqueId);

impl RequestId {
    /// Returns the ID in the extensions of `request`, which the first call generates.
    pub(crate) fn get_or_assign<B>(request: &mut Request<B>) -> Self {
        *(request.extensions_mut()).get_or_insert_with(|| Self(UniqueId::generate()))
    }

    pub(crate) fn insert_header(self, response: &mut HttpResponse) {
        let value = HeaderValue::try_from(self.to_string()).expect("the ID is hexadecimal");
        response.headers_mut().insert(HEADER_NAME, value);
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
