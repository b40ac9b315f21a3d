//! Bucket operations.

use std::time::SystemTime;

use clast_gateway::Gateway;
use clast_metadata::Permission;
use s3s::{S3Request, S3Result, dto};

use super::auth::{Requirement, authorize_request};
use super::error::MapS3Error;
use super::list::parse_page_size;

const MAX_BUCKETS_PER_PAGE: usize = 10_000;

pub(super) async fn create_bucket(
    gateway: &Gateway,
    input: dto::CreateBucketInput,
) -> S3Result<dto::CreateBucketOutput> {
    gateway
        .buckets()
        .create_bucket(&input.bucket)
        .await
        .map_s3_error()?;
    Ok(dto::CreateBucketOutput {
        location: Some(format!("/{}", input.bucket)),
    })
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
    request: S3Request<dto::ListBucketsInput>,
) -> S3Result<dto::ListBucketsOutput> {
    let key = authorize_request(gateway, request.credentials.as_ref(), Requirement::AnyKey).await?;
    let input = request.input;
    let page_size = parse_page_size("max-buckets", input.max_buckets, MAX_BUCKETS_PER_PAGE)?;
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let start_after = input.continuation_token.unwrap_or_default();

    let mut buckets = gateway.buckets().list_buckets().await.map_s3_error()?;
    buckets.retain(|bucket| {
        bucket.name.starts_with(prefix)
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
