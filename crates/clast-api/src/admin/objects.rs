//! Object reports.

use clast_metadata::Permission;
use s3s::{HttpResponse, S3Result};

use super::{AdminRequest, encode_report};
use crate::s3::get::require_manifest;

pub(super) async fn describe_object(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let bucket = request.get_parameter("bucket")?;
    let key = request.get_parameter("key")?;
    request.authorize_bucket(&bucket, Permission::Read).await?;
    let manifest = require_manifest(request.gateway, &bucket, &key).await?;
    encode_report(&request.gateway.describe_object(&manifest))
}
