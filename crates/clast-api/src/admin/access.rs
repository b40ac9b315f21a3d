//! Commands that change who may use the cluster.

use clast_gateway::SetAnonymousRead;
use s3s::{HttpResponse, S3Result};

use super::{AdminRequest, encode_report};
use crate::s3::bucket::require_bucket;
use crate::s3::error::MapS3Error;

pub(super) async fn set_anonymous_read(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let command: SetAnonymousRead = request.parse_command()?;
    require_bucket(request.gateway, &command.bucket).await?;
    request
        .gateway
        .set_anonymous_read(&command)
        .await
        .map_s3_error()?;
    encode_report(&command)
}
