//! Bucket operations.

use std::time::SystemTime;

use clast_gateway::Gateway;
use clast_metadata::Permission;
use s3s::{S3Request, S3Result, dto, s3_error};

use super::addressing::Domains;
use super::auth::{Requirement, authorize_request};
use super::error::MapS3Error;
use super::list::parse_page_size;
use crate::query::find_parameter;

const MAX_BUCKETS_PER_PAGE: usize = 10_000;
const UPLOAD_HEADER_PREFIXES: [&str; 11] = [
    "content-disposition",
    "content-encoding",
    "content-md5",
    "expect",
    "x-amz-checksum-",
    "x-amz-copy-source",
    "x-amz-meta-",
    "x-amz-sdk-checksum-algorithm",
    "x-amz-storage-class",
    "x-amz-tagging",
    "x-amz-trailer",
];
/// HTTP libraries and SDKs add these to any PUT.
const DEFAULT_CONTENT_TYPES: [&str; 3] = [
    "application/octet-stream",
    "application/x-www-form-urlencoded",
    "application/xml",
];

pub(super) async fn create_bucket(
    gateway: &Gateway,
    domains: &Domains,
    request: S3Request<dto::CreateBucketInput>,
) -> S3Result<dto::CreateBucketOutput> {
    reject_virtual_host_upload(gateway, domains, &request).await?;
    let input = request.input;
    if (input.create_bucket_configuration).is_some_and(|configuration| {
        configuration.bucket.is_some() || configuration.location.is_some()
    }) {
        return Err(s3_error!(
            NotImplemented,
            "CreateBucketConfiguration supports only LocationConstraint"
        ));
    }
    gateway
        .buckets()
        .create_bucket(&input.bucket)
        .await
        .map_s3_error()?;
    Ok(dto::CreateBucketOutput {
        location: Some(format!("/{}", input.bucket)),
    })
}

/// If `domains` omits its host, the virtual-host PUT of an empty object has the method, path and body of
/// a CreateBucket. The host alone proves nothing, because an endpoint may start with a bucket's name.
async fn reject_virtual_host_upload(
    gateway: &Gateway,
    domains: &Domains,
    request: &S3Request<dto::CreateBucketInput>,
) -> S3Result<()> {
    let is_upload = request
        .headers
        .iter()
        .any(|(name, value)| is_upload_header(name.as_str(), value.as_bytes()))
        || find_parameter(&request.uri, "x-id").is_some_and(|name| name == "PutObject");
    if !is_upload || request.input.create_bucket_configuration.is_some() {
        return Ok(());
    }
    for name in domains.list_possible_buckets(&request.headers) {
        if gateway
            .buckets()
            .find_bucket(&name)
            .await
            .map_s3_error()?
            .is_some()
        {
            return Err(s3_error!(
                InvalidRequest,
                "this looks like a virtual-host upload to the bucket {name:?}, but the gateway's \
                 `domains` omit its host; add its domain there, or use path-style addresses"
            ));
        }
    }
    Ok(())
}

/// Returns whether clients send this header with an empty object, but not with an empty CreateBucket.
fn is_upload_header(name: &str, value: &[u8]) -> bool {
    match name {
        "content-type" => !DEFAULT_CONTENT_TYPES
            .iter()
            .any(|text| value.starts_with(text.as_bytes())),
        _ => UPLOAD_HEADER_PREFIXES
            .iter()
            .any(|prefix| name.starts_with(prefix)),
    }
}

pub(super) fn head_bucket(region: &str) -> dto::HeadBucketOutput {
    dto::HeadBucketOutput {
        bucket_region: Some(region.to_owned()),
        ..Default::default()
    }
}

pub(super) fn get_bucket_location(region: &str) -> dto::GetBucketLocationOutput {
    // S3 reports its default region as an empty constraint.
    dto::GetBucketLocationOutput {
        location_constraint: (region != "us-east-1").then(|| region.to_owned().into()),
    }
}

/// Lists the buckets that the caller may read.
pub(super) async fn list_buckets(
    gateway: &Gateway,
    region: &str,
    request: S3Request<dto::ListBucketsInput>,
) -> S3Result<dto::ListBucketsOutput> {
    let key = authorize_request(gateway, request.credentials.as_ref(), Requirement::AnyKey).await?;
    let input = request.input;
    let page_size = parse_page_size("max-buckets", input.max_buckets, MAX_BUCKETS_PER_PAGE)?;
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let start_after = input.continuation_token.unwrap_or_default();
    let is_region_selected = (input.bucket_region).is_none_or(|selected| selected == region);

    let mut buckets = gateway.buckets().list_buckets().await.map_s3_error()?;
    buckets.retain(|bucket| {
        is_region_selected
            && bucket.name.starts_with(prefix)
            && bucket.name > start_after
            && key.allows(&bucket.name, Permission::Read)
    });
    let is_truncated = buckets.len() > page_size;
    buckets.truncate(page_size);
    let continuation_token = buckets
        .last()
        .filter(|_| is_truncated)
        .map(|bucket| bucket.name.clone());
    let entries = buckets.into_iter().map(|bucket| dto::Bucket {
        name: Some(bucket.name),
        creation_date: Some(SystemTime::from(bucket.created_at).into()),
        bucket_region: None,
    });
    Ok(dto::ListBucketsOutput {
        buckets: Some(entries.collect()),
        continuation_token,
        owner: Some(dto::Owner {
            id: Some(key.id),
            display_name: None,
        }),
        prefix: input.prefix,
    })
}
