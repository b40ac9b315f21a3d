//! HTTP digest authentication (RFC 2617) with MD5, the only algorithm that ObsPy accepts.
//!
//! A nonce is its time of issue with a MAC under a key that all gateways share, so the challenge
//! and its response may reach different gateways. Clients' digests do not cover a POST body, so that MAC
//! does. Clients also reuse a nonce, or get it with an empty body. Such a digest is valid with any body, but only
//! for the request that *claims* it in the catalog. Any other gets a new nonce with `stale=true`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::{digest, hmac};
use clast_gateway::{AccessKeyError, Gateway};
use clast_metadata::AccessKey;
use clast_planner::Timestamp;
use futures::FutureExt;
use http::header::AUTHORIZATION;
use http::{HeaderMap, Method, Uri};
use md5::{Digest, Md5};
use s3s::HttpRequest;

use super::error::FdsnError;
use super::request::read_body;

const REALM: &str = "FDSN";
const NONCE_LIFETIME_MS: u64 = 300_000;
const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);
const WRONG_CREDENTIALS: &str = "the user and password must be an access key and its secret";

const STALE_NONCE: &str = "the nonce has expired, or is for another request body";

enum Refusal {
    Challenge { detail: String, is_stale: bool },
    Unavailable(AccessKeyError),
}

/// A digest with the right secret, whose nonce [`DigestAuthenticator::check_nonce`] must still accept.
pub(super) struct VerifiedDigest {
    nonce: String,
    received_at: Timestamp,
    is_claimed: bool,
}

pub(super) struct DigestAuthenticator {
    gateway: Arc<Gateway>,
    nonce_key: hmac::Key,
}

impl DigestAuthenticator {
    pub(super) fn new(gateway: Arc<Gateway>) -> Self {
        let nonce_key = hmac::Key::new(hmac::HMAC_SHA256, &gateway.waveforms().derive_nonce_key());
        Self { gateway, nonce_key }
    }

    /// Returns the access key whose secret signed the method and URI of `request`, and the digest, which
    /// the caller must pass to [`Self::check_nonce`].
    ///
    /// A challenge consumes the body. Some clients send all of it before they read the response.
    pub(super) async fn authenticate_request(
        &self,
        request: &mut HttpRequest,
    ) -> Result<(AccessKey, VerifiedDigest), FdsnError> {
        let verification = self.verify_digest(request.method(), request.uri(), request.headers());
        let (detail, is_stale) = match verification.await {
            Ok(credentials) => return Ok(credentials),
            Err(Refusal::Unavailable(error)) => return Err(FdsnError::from_unavailable(error)),
            Err(Refusal::Challenge { detail, is_stale }) => (detail, is_stale),
        };
        let mut body_hash = None;
        if request.method() == Method::POST {
            let mut hasher = digest::Context::new(&digest::SHA256);
            let hash_bytes = |bytes: &[u8]| {
                hasher.update(bytes);
                Ok(())
            };
            read_body(std::mem::take(request.body_mut()), hash_bytes).await?;
            body_hash = Some(hasher.finish());
        }
        Err(self.create_challenge(&detail, is_stale, body_hash))
    }

    /// Fails if `digest` may be the replay of a request with another POST `body`.
    pub(super) fn check_nonce(
        &self,
        digest: &VerifiedDigest,
        body: Option<&[u8]>,
    ) -> Result<(), FdsnError> {
        let (nonce, now) = (&digest.nonce, digest.received_at);
        let body_hash = body.map(|body| digest::digest(&digest::SHA256, body));
        let is_valid = |body_hash: &[u8]| is_valid_nonce(&self.nonce_key, nonce, body_hash, now);
        let is_accepted = match &body_hash {
            Some(hash) => digest.is_claimed || is_valid(hash.as_ref()),
            None => is_valid(&[]) || self.is_valid_for_any_body(nonce, now),
        };
        match is_accepted {
            true => Ok(()),
            false => Err(self.create_challenge(STALE_NONCE, true, body_hash)),
        }
    }

    async fn verify_digest(
        &self,
        method: &Method,
        uri: &Uri,
        headers: &HeaderMap,
    ) -> Result<(AccessKey, VerifiedDigest), Refusal> {
        let create_refusal = |detail: &str, is_stale| Refusal::Challenge {
            detail: detail.to_owned(),
            is_stale,
        };
        let header = headers
            .get(AUTHORIZATION)
            .and_then(|value| value.to_str().ok());
        let fields = header
            .and_then(parse_fields)
            .ok_or_else(|| create_refusal(WRONG_CREDENTIALS, false))?;
        let [user, nonce, count, client_nonce, response] =
            ["username", "nonce", "nc", "cnonce", "response"]
                .map(|name| fields.get(name).copied().unwrap_or_default());
        let convert_error = |error| match error {
            AccessKeyError::NotFound(_) => create_refusal(WRONG_CREDENTIALS, false),
            AccessKeyError::Suspended(_) | AccessKeyError::Expired(_) => {
                create_refusal(&error.to_string(), false)
            }
            error => Refusal::Unavailable(error),
        };
        let secret = self
            .gateway
            .access_keys()
            .get_secret_key(user)
            .await
            .map_err(convert_error)?;
        let target = uri.path_and_query().map_or("", |target| target.as_str());
        let secret_hash = hash_fields(&[user, REALM, &secret]);
        let request_hash = hash_fields(&[method.as_str(), target]);
        let expected = hash_fields(&[
            &secret_hash,
            nonce,
            count,
            client_nonce,
            "auth",
            &request_hash,
        ]);
        if verify_slices_are_equal(expected.as_bytes(), response.as_bytes()).is_err() {
            return Err(create_refusal(WRONG_CREDENTIALS, false));
        }
        let received_at = Timestamp::now();
        if !is_current_nonce(nonce, received_at) {
            return Err(create_refusal(STALE_NONCE, true));
        }
        let key = self.gateway.access_keys().get_access_key(user).await;
        let key = key.map_err(convert_error)?;
        // The claim precedes the body, so that a replay cannot overtake a slow one.
        let is_claimed = method == Method::POST
            && may_have_another_body(nonce, count)
            && self.claim_digest(&expected, nonce, received_at).await;
        let digest = VerifiedDigest {
            nonce: nonce.to_owned(),
            received_at,
            is_claimed,
        };
        Ok((key, digest))
    }

    /// Returns whether `nonce` is valid, and this request is certainly the first with `digest`.
    async fn claim_digest(&self, digest: &str, nonce: &str, now: Timestamp) -> bool {
        let Some(time) = parse_issue_time(nonce).filter(|_| self.is_valid_for_any_body(nonce, now))
        else {
            return false;
        };
        let claim = self
            .gateway
            .access_keys()
            .claim_digest(digest, time)
            .boxed();
        matches!(
            tokio::time::timeout(CLAIM_TIMEOUT, claim).await,
            Ok(Ok(true))
        )
    }

    fn is_valid_for_any_body(&self, nonce: &str, now: Timestamp) -> bool {
        parse_body_hash(nonce)
            .is_some_and(|hash| is_valid_nonce(&self.nonce_key, nonce, &hash, now))
    }

    fn create_challenge(
        &self,
        detail: &str,
        is_stale: bool,
        body_hash: Option<digest::Digest>,
    ) -> FdsnError {
        let body_hash = body_hash.as_ref().map_or(&[][..], AsRef::as_ref);
        let nonce = create_nonce(&self.nonce_key, Timestamp::now(), body_hash);
        let nonce = format!("{nonce}-{}", hex::encode(body_hash));
        let challenge = format!(
            r#"Digest realm="{REALM}", nonce="{nonce}", qop="auth", algorithm=MD5, stale={is_stale}"#
        );
        FdsnError::from_challenge(
            challenge.try_into().expect("the challenge is ASCII"),
            detail,
        )
    }
}

/// `body_hash` is empty unless the challenged request is a POST.
fn create_nonce(key: &hmac::Key, Timestamp(issued_at): Timestamp, body_hash: &[u8]) -> String {
    let message = [&issued_at.to_le_bytes(), body_hash].concat();
    format!("{issued_at}-{}", hex::encode(hmac::sign(key, &message)))
}

/// A nonce ends with the hash that its MAC covers.
fn parse_body_hash(nonce: &str) -> Option<Vec<u8>> {
    hex::decode(nonce.splitn(3, '-').nth(2)?).ok()
}

/// Returns whether a client may use `nonce`, with the nonce `count`, for another body than the challenged one.
fn may_have_another_body(nonce: &str, count: &str) -> bool {
    parse_body_hash(nonce).is_some_and(|hash| {
        hash.is_empty()
            || hash == digest::digest(&digest::SHA256, &[]).as_ref()
            || count.parse() != Ok(1)
    })
}

fn parse_issue_time(nonce: &str) -> Option<Timestamp> {
    nonce.split('-').next()?.parse().ok().map(Timestamp)
}

fn is_current_nonce(nonce: &str, now: Timestamp) -> bool {
    parse_issue_time(nonce).is_some_and(|time| now.0.abs_diff(time.0) <= NONCE_LIFETIME_MS)
}

fn is_valid_nonce(key: &hmac::Key, nonce: &str, body_hash: &[u8], now: Timestamp) -> bool {
    let length = nonce
        .match_indices('-')
        .nth(1)
        .map_or(nonce.len(), |(index, _)| index);
    is_current_nonce(nonce, now)
        && parse_issue_time(nonce).is_some_and(|time| {
            let expected = create_nonce(key, time, body_hash);
            verify_slices_are_equal(expected.as_bytes(), &nonce.as_bytes()[..length]).is_ok()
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
        let nonce = create_nonce(&key, Timestamp(1), &[]);
        let expiry = Timestamp(2 + NONCE_LIFETIME_MS);
        assert!(is_valid_nonce(&key, &nonce, &[], Timestamp(expiry.0 - 1)));
        assert!(!is_valid_nonce(&key, &nonce, &[], expiry));
        assert!(!is_valid_nonce(
            &key,
            &nonce.replacen('1', "9", 1),
            &[],
            expiry
        ));
    }
}
