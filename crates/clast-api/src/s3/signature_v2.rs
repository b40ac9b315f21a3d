//! Verifies the signature of a SigV2 URL in constant time.
//!
//! s3s 0.14 compares it with `!=`, and keeps its string to sign private. It still verifies each
//! request after this check, so it sees only signatures that are already known to be right.

use aws_lc_rs::hmac;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use clast_planner::Timestamp;
use http::Request;
use percent_encoding::percent_decode_str;
use s3s::auth::S3Auth;
use s3s::{HttpRequest, S3Result, s3_error};

use super::{Domains, get_header};
use crate::query::find_parameter;

/// The signed parameters among those that `guard` allows, in the order of the string to sign.
const SIGNED_PARAMETERS: [&str; 10] = [
    "partNumber",
    "response-cache-control",
    "response-content-disposition",
    "response-content-encoding",
    "response-content-language",
    "response-content-type",
    "response-expires",
    "uploadId",
    "uploads",
    "versionId",
];

/// Returns `request` unless it has a wrong SigV2 signature. It must have passed `guard`, which
/// refuses repeated parameters and headers.
pub(crate) async fn verify_signature_v2(
    request: HttpRequest,
    domains: &Domains,
    auth: &impl S3Auth,
) -> S3Result<HttpRequest> {
    let uri = request.uri();
    let get_parameter = |name| find_parameter(uri, name).map(String::from);
    // s3s refuses an incomplete or expired URL before it compares the signature.
    let is_expired =
        |expiry: String| (expiry.parse()).is_ok_and(|time: u64| time < Timestamp::now().0 / 1000);
    if let Some(signature) = get_parameter("Signature")
        && let Some(access_key) = get_parameter("AWSAccessKeyId")
        && !get_parameter("Expires").is_some_and(is_expired)
    {
        let secret_key = auth.get_secret_key(&access_key).await?;
        let key = hmac::Key::new(
            hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY,
            secret_key.expose().as_bytes(),
        );
        // s3s accepts a signature that is percent-encoded twice.
        let signature = BASE64_STANDARD.decode(Vec::from_iter(percent_decode_str(&signature)));
        let text = build_string_to_sign(&request, domains);
        hmac::verify(&key, text.as_bytes(), &signature.unwrap_or_default())
            .map_err(|_| s3_error!(SignatureDoesNotMatch))?;
    }
    Ok(request)
}

fn build_string_to_sign<T>(request: &Request<T>, domains: &Domains) -> String {
    let (uri, headers) = (request.uri(), request.headers());
    let get_value = |name: &str| get_header(headers, name).unwrap_or_default();
    let mut text = format!(
        "{}\n{}\n{}\n{}\n",
        request.method(),
        get_value("content-md5"),
        get_value("content-type"),
        find_parameter(uri, "Expires").unwrap_or_default()
    );
    let mut names = Vec::from_iter(headers.keys().map(|name| name.as_str()));
    names.retain(|name| name.starts_with("x-amz-"));
    names.sort_unstable();
    text.extend((names.iter()).map(|name| format!("{name}:{}\n", get_value(name).trim())));
    text.extend((domains.find_bucket(get_value("host"))).map(|bucket| format!("/{bucket}")));
    text.push_str(uri.path());
    let mut separator = '?';
    for name in SIGNED_PARAMETERS {
        if let Some(value) = find_parameter(uri, name) {
            let equals_sign = if value.is_empty() { "" } else { "=" };
            text.push_str(&format!("{separator}{name}{equals_sign}{value}"));
            separator = '&';
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use s3s::S3ErrorCode;
    use s3s::auth::SimpleAuth;

    use super::*;

    #[tokio::test]
    async fn wrong_signature_is_refused_without_s3s() {
        let domains = Domains::new(&["example.test".into()]);
        let auth = SimpleAuth::from_single("access", "secret");
        let verify_url = async |signature: &str| {
            let uri = format!(
                "/a%20key?uploadId=id&partNumber=2&AWSAccessKeyId=access&Expires=9999999999\
                 &Signature={signature}"
            );
            let request = Request::put(uri)
                .header("host", "bucket.example.test")
                .header("x-amz-meta-b", "2")
                .header("x-amz-meta-a", "1")
                .header("content-type", "text/plain")
                .body(s3s::Body::empty());
            verify_signature_v2(request.unwrap(), &domains, &auth).await
        };
        // botocore's `HmacV1QueryAuth` computed this signature.
        assert!(verify_url("Shxd76JvWVSr0PHGNNi5c3auca4%3D").await.is_ok());
        for signature in [
            "Shxd76JvWVSr0PHGNNi5A3auca4%3D",
            "Shxd76JvWVSr0PHGNNi5c3au",
            "",
            "*",
        ] {
            let error = verify_url(signature).await.unwrap_err();
            assert_eq!(*error.code(), S3ErrorCode::SignatureDoesNotMatch);
        }
    }
}
