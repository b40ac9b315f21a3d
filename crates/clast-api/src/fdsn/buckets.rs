//! Chooses the buckets that a query searches.

use std::pin::pin;

use clast_gateway::{AccessKeyError, Gateway};
use clast_metadata::{AccessKey, Bucket, Permission};
use clast_planner::Timestamp;
use clast_waveform::BUCKET_PATH_PREFIX;
use futures::future::{Either, select};
use http::StatusCode;

use super::error::FdsnError;

const AUTHENTICATION_ADVICE: &str =
    "use queryauth with an access key and its secret as user and password";

/// The names of the buckets to search, and whether each is public.
type Selection = (Vec<String>, Vec<bool>);

/// Returns the result of `run_query` for the buckets that [`select_buckets`] chooses from a state
/// with every change that was committed before the call.
///
/// Reading that state takes as long as a search. The query therefore starts with the gateway's
/// current view, and its result is withheld until the read confirms the selection.
pub(super) async fn run_in_buckets<T, F: Future<Output = Result<T, FdsnError>>>(
    gateway: &Gateway,
    key: Option<&AccessKey>,
    requested_bucket: Option<&str>,
    as_of: Option<Timestamp>,
    run_query: impl Fn(Vec<String>) -> F,
) -> Result<T, FdsnError> {
    let confirmation = pin!(select_current_buckets(
        gateway,
        key,
        requested_bucket,
        as_of
    ));
    let known_buckets = gateway.buckets().list_known_buckets();
    let current = match select_buckets(gateway, known_buckets, key, requested_bucket, as_of).ok() {
        None => confirmation.await?,
        Some(assumed) => match select(confirmation, Box::pin(run_query(assumed.0.clone()))).await {
            Either::Left((current, query)) => match current? {
                current if current == assumed => return query.await,
                current => current,
            },
            Either::Right((result, confirmation)) => match confirmation.await? {
                current if current == assumed => return result,
                current => current,
            },
        },
    };
    Box::pin(run_query(current.0)).await
}

async fn select_current_buckets(
    gateway: &Gateway,
    key: Option<&AccessKey>,
    requested_bucket: Option<&str>,
    as_of: Option<Timestamp>,
) -> Result<Selection, FdsnError> {
    let buckets = gateway
        .buckets()
        .list_buckets()
        .await
        .map_err(FdsnError::from_unavailable)?;
    let convert_error = |error| match error {
        AccessKeyError::NotFound(_) | AccessKeyError::Suspended(_) | AccessKeyError::Expired(_) => {
            FdsnError::new(StatusCode::FORBIDDEN, error)
        }
        error => FdsnError::from_unavailable(error),
    };
    let key = match key {
        Some(key) => Some(
            gateway
                .access_keys()
                .get_access_key(&key.id)
                .await
                .map_err(convert_error)?,
        ),
        None => None,
    };
    select_buckets(gateway, buckets, key.as_ref(), requested_bucket, as_of)
}

/// Returns `requested_bucket`, or else the `buckets` that are marked at `as_of`, as far as the caller may read them.
fn select_buckets(
    gateway: &Gateway,
    mut buckets: Vec<Bucket>,
    key: Option<&AccessKey>,
    requested_bucket: Option<&str>,
    as_of: Option<Timestamp>,
) -> Result<Selection, FdsnError> {
    let describe_bucket = |bucket: Bucket| {
        let is_public = gateway.buckets().has_anonymous_grant(&bucket.name);
        (bucket.name, is_public)
    };
    buckets.retain(|bucket| {
        key.is_some_and(|key| key.allows(&bucket.name, Permission::Read))
            || gateway.buckets().has_anonymous_grant(&bucket.name)
    });
    if let Some(name) = requested_bucket {
        let bucket = buckets.into_iter().find(|bucket| bucket.name == name);
        let bucket = bucket.ok_or_else(|| describe_refusal(key, name))?;
        return Ok(Selection::from_iter([describe_bucket(bucket)]));
    }
    let has_undecided_mark = buckets
        .iter()
        .any(|bucket| bucket.waveform_mark.is_undecided());
    buckets.retain(|bucket| bucket.is_served(as_of));
    if (buckets.is_empty() || as_of.is_some()) && has_undecided_mark {
        // A client would take "no data", or an answer for a past time, for a fact about the archive.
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
    Ok(buckets.into_iter().map(describe_bucket).collect())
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
