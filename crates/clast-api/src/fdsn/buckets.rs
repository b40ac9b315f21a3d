//! Chooses the buckets that a query searches.

use std::pin::pin;

use clast_gateway::{AccessKeyError, Gateway};
use clast_metadata::{AccessKey, Bucket, Permission};
use clast_planner::Timestamp;
use clast_waveform::{BUCKET_PATH_PREFIX, Search, format_base_path};
use futures::FutureExt;
use futures::future::{Either, select};
use http::StatusCode;

use super::error::FdsnError;

const AUTHENTICATION_ADVICE: &str =
    "use queryauth with an access key and its secret as user and password";

#[derive(Default, PartialEq)]
struct Selection {
    /// The buckets to search.
    names: Vec<String>,
    /// Whether each of them is public.
    public_flags: Vec<bool>,
    /// The buckets that were marked at the query's past time, but are not any more.
    unmarked_names: Vec<String>,
}

/// Returns the result of `run_query` for the buckets that [`select_buckets`] chooses from a state
/// with every change that was committed before the call.
///
/// Reading that state takes as long as a search. The query therefore starts with the gateway's
/// current view, and its result is withheld until the read confirms the selection.
pub(super) async fn run_in_buckets<T, F: Future<Output = Result<T, FdsnError>>>(
    gateway: &Gateway,
    key: Option<&AccessKey>,
    requested_bucket: Option<&str>,
    search: &Search,
    includes_neighbors: bool,
    run_query: impl Fn(Search) -> F,
) -> Result<T, FdsnError> {
    let as_of = search.as_of;
    let build_search = |buckets: &[String]| Search {
        buckets: buckets.to_vec(),
        ..search.clone()
    };
    let run_selection = |selection: &Selection| {
        let unmarked_search = build_search(&selection.unmarked_names);
        let (search, run_query) = (build_search(&selection.names), &run_query);
        Box::pin(async move {
            let waveforms = gateway.waveforms();
            let check = || check_unmarked_buckets(gateway, &unmarked_search, includes_neighbors);
            (waveforms.run_after_pending_changes(&unmarked_search, check)).await?;
            let query = || Box::pin(run_query(search.clone()));
            waveforms.run_after_pending_changes(&search, query).await
        })
    };
    let confirmation = pin!(select_current_buckets(
        gateway,
        key,
        requested_bucket,
        as_of
    ));
    let known_buckets = gateway.buckets().list_known_buckets();
    let current = match select_buckets(gateway, known_buckets, key, requested_bucket, as_of).ok() {
        None => confirmation.await?,
        Some(assumed) => match select(confirmation, run_selection(&assumed)).await {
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
    run_selection(&current).await
}

/// Fails if the buckets of `search` have contributed to its answer. Without their marks they must not
/// be served, and an answer without them would pass for the cited one.
async fn check_unmarked_buckets(
    gateway: &Gateway,
    search: &Search,
    includes_neighbors: bool,
) -> Result<(), FdsnError> {
    let Some(bucket) = gateway
        .waveforms()
        .find_bucket(search, includes_neighbors)
        .boxed()
        .await?
    else {
        return Ok(());
    };
    let detail = format!(
        "the answer at asof had files of bucket {bucket:?}, which is no longer served here; query each \
         bucket at its own base URL, such as {}, or choose a time after its mark was removed",
        format_base_path(&bucket)
    );
    Err(FdsnError::new(StatusCode::FORBIDDEN, detail))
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

/// Returns `requested_bucket`, or else the `buckets` that are marked both now and at `as_of`, as far as the caller may read them.
fn select_buckets(
    gateway: &Gateway,
    mut buckets: Vec<Bucket>,
    key: Option<&AccessKey>,
    requested_bucket: Option<&str>,
    as_of: Option<Timestamp>,
) -> Result<Selection, FdsnError> {
    let create_selection = |buckets: Vec<Bucket>| {
        let mut selection = Selection::default();
        for bucket in buckets {
            if requested_bucket.is_some() || bucket.is_served(None) {
                let is_public = gateway.buckets().has_anonymous_grant(&bucket.name);
                selection.public_flags.push(is_public);
                selection.names.push(bucket.name);
            } else {
                selection.unmarked_names.push(bucket.name);
            }
        }
        selection
    };
    buckets.retain(|bucket| {
        key.is_some_and(|key| key.allows(&bucket.name, Permission::Read))
            || gateway.buckets().has_anonymous_grant(&bucket.name)
    });
    if let Some(name) = requested_bucket {
        let bucket = buckets.into_iter().find(|bucket| bucket.name == name);
        let bucket = bucket.ok_or_else(|| describe_refusal(key, name))?;
        return Ok(create_selection(vec![bucket]));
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
    Ok(create_selection(buckets))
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
