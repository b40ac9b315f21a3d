//! Chooses the buckets that a query searches.

use clast_gateway::Gateway;
use clast_gateway::waveform::BUCKET_PATH_PREFIX;
use clast_metadata::{AccessKey, Permission};
use http::StatusCode;

use super::error::FdsnError;

const AUTHENTICATION_ADVICE: &str =
    "use queryauth with an access key and its secret as user and password";

/// Returns `requested_bucket`, or else the marked buckets, as far as the caller may read them.
pub(super) async fn select_buckets(
    gateway: &Gateway,
    key: Option<&AccessKey>,
    requested_bucket: Option<&str>,
) -> Result<Vec<String>, FdsnError> {
    // A stale list could lack the latest change of a mark or of an anonymous grant.
    let mut buckets = gateway
        .list_buckets()
        .await
        .map_err(FdsnError::from_unavailable)?;
    buckets.retain(|bucket| {
        key.is_some_and(|key| key.allows(&bucket.name, Permission::Read))
            || gateway.has_anonymous_grant(&bucket.name)
    });
    if let Some(name) = requested_bucket {
        let bucket = buckets.into_iter().find(|bucket| bucket.name == name);
        return Ok(vec![
            bucket.ok_or_else(|| describe_refusal(key, name))?.name,
        ]);
    }
    let has_undecided_mark = buckets
        .iter()
        .any(|bucket| bucket.waveform_mark.is_undecided());
    buckets.retain(|bucket| bucket.waveform_mark.is_served());
    if buckets.is_empty() && has_undecided_mark {
        // A client would take "no data" for a fact about the archive.
        return Err(FdsnError::from_unavailable(format!(
            "after a recovery, an administrator must mark the buckets again with \
             `clast bucket waveforms`; until then, use the base URL {BUCKET_PATH_PREFIX}BUCKET"
        )));
    }
    if buckets.is_empty() && key.is_none() {
        let detail = format!(
            "no public bucket is served here; {AUTHENTICATION_ADVICE}, or the base URL \
             {BUCKET_PATH_PREFIX}BUCKET of a public bucket"
        );
        return Err(FdsnError::new(StatusCode::FORBIDDEN, detail));
    }
    Ok(buckets.into_iter().map(|bucket| bucket.name).collect())
}

/// Only a caller who could read `bucket` learns whether it exists.
fn describe_refusal(key: Option<&AccessKey>, bucket: &str) -> FdsnError {
    match key {
        Some(key) if key.allows(bucket, Permission::Read) => FdsnError::new(
            StatusCode::NOT_FOUND,
            format!("bucket {bucket:?} does not exist"),
        ),
        Some(AccessKey { id, .. }) => FdsnError::new(
            StatusCode::FORBIDDEN,
            format!("access key {id:?} may not read bucket {bucket:?}"),
        ),
        None => FdsnError::new(
            StatusCode::FORBIDDEN,
            format!("bucket {bucket:?} is not public; {AUTHENTICATION_ADVICE}"),
        ),
    }
}
