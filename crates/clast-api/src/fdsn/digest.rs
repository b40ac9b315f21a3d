//! HTTP digest authentication (RFC 2617) with MD5, the only algorithm that ObsPy accepts.
//!
//! A nonce is its time of issue with a MAC under a key that all gateways share, so the challenge
//! and its response may reach different gateways.

use std::collections::HashMap;
use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use clast_gateway::{AccessKeyError, Gateway};
use clast_metadata::AccessKey;
use clast_planner::Timestamp;
use http::header::AUTHORIZATION;
use md5::{Digest, Md5};
use s3s::HttpRequest;

use super::error::FdsnError;

const REALM: &str = "FDSN";
const NONCE_LIFETIME_MS: u64 = 300_000;
const WRONG_CREDENTIALS: &str = "the user and password must be an access key and its secret";

pub(super) struct DigestAuthenticator {
    gateway: Arc<Gateway>,
    nonce_key: hmac::Key,
}

impl DigestAuthenticator {
    pub(super) fn new(gateway: Arc<Gateway>) -> Self {
        let nonce_key = hmac::Key::new(hmac::HMAC_SHA256, &gateway.waveforms().derive_nonce_key());
        Self { gateway, nonce_key }
    }

    /// Returns the access key whose secret signed the method and URI of `request`.
    pub(super) async fn authenticate_request(
        &self,
        request: &HttpRequest,
    ) -> Result<AccessKey, FdsnError> {
        let header = request
            .headers()
            .get(AUTHORIZATION)
            .and_then(|value| value.to_str().ok());
        let fields = header
            .and_then(parse_fields)
            .ok_or_else(|| self.create_challenge(WRONG_CREDENTIALS, false))?;
        let [user, nonce, count, client_nonce, response] =
            ["username", "nonce", "nc", "cnonce", "response"]
                .map(|name| fields.get(name).copied().unwrap_or_default());
        let convert_error = |error| match error {
            AccessKeyError::NotFound(_) => self.create_challenge(WRONG_CREDENTIALS, false),
            AccessKeyError::Suspended(_) | AccessKeyError::Expired(_) => {
                self.create_challenge(&error.to_string(), false)
            }
            error => FdsnError::from_unavailable(error),
        };
        let secret = self
            .gateway
            .access_keys()
            .get_secret_key(user)
            .await
            .map_err(convert_error)?;
        let target = request
            .uri()
            .path_and_query()
            .map_or("", |target| target.as_str());
        let secret_hash = hash_fields(&[user, REALM, &secret]);
        let request_hash = hash_fields(&[request.method().as_str(), target]);
        let expected = hash_fields(&[
            &secret_hash,
            nonce,
            count,
            client_nonce,
            "auth",
            &request_hash,
        ]);
        if verify_slices_are_equal(expected.as_bytes(), response.as_bytes()).is_err() {
            return Err(self.create_challenge(WRONG_CREDENTIALS, false));
        }
        if !is_current_nonce(&self.nonce_key, nonce, Timestamp::now()) {
            return Err(self.create_challenge("the nonce has expired", true));
        }
        self.gateway
            .access_keys()
            .get_access_key(user)
            .await
            .map_err(convert_error)
    }

    fn create_challenge(&self, detail: &str, is_stale: bool) -> FdsnError {
        let nonce = create_nonce(&self.nonce_key, Timestamp::now());
        let challenge = format!(
            r#"Digest realm="{REALM}", nonce="{nonce}", qop="auth", algorithm=MD5, stale={is_stale}"#
        );
        FdsnError::from_challenge(
            challenge.try_into().expect("the challenge is ASCII"),
            detail,
        )
    }
}

fn create_nonce(key: &hmac::Key, Timestamp(issued_at): Timestamp) -> String {
    format!(
        "{issued_at}-{}",
        hex::encode(hmac::sign(key, &issued_at.to_le_bytes()))
    )
}

fn is_current_nonce(key: &hmac::Key, nonce: &str, now: Timestamp) -> bool {
    let issued_at = nonce.split('-').next().and_then(|text| text.parse().ok());
    issued_at.is_some_and(|issued_at| {
        let expected = create_nonce(key, Timestamp(issued_at));
        now.0.abs_diff(issued_at) <= NONCE_LIFETIME_MS
            && verify_slices_are_equal(expected.as_bytes(), nonce.as_bytes()).is_ok()
    })
}

fn hash_fields(fields: &[&str]) -> String {
    hex::encode(Md5::digest(fields.join(":")))
}

/// Parses `Digest name=value, name="value", ...`. A quoted value, such as the URI, may have commas.
fn parse_fields(header: &str) -> Option<HashMap<String, &str>> {
    let (scheme, list) = header.split_once(' ')?;
    let mut is_quoted = false;
    let fields = list.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    let fields = fields
        .filter_map(|field| field.split_once('='))
        .map(|(name, value)| {
            (
                name.trim().to_ascii_lowercase(),
                value.trim().trim_matches('"'),
            )
        });
    scheme
        .eq_ignore_ascii_case("digest")
        .then(|| fields.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nonce_expires_and_cannot_be_extended() {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &[1; 32]);
        let nonce = create_nonce(&key, Timestamp(1));
        let expiry = Timestamp(2 + NONCE_LIFETIME_MS);
        assert!(is_current_nonce(&key, &nonce, Timestamp(expiry.0 - 1)));
        assert!(!is_current_nonce(&key, &nonce, expiry));
        assert!(!is_current_nonce(
            &key,
            &nonce.replacen('1', "9", 1),
            expiry
        ));
    }
}
