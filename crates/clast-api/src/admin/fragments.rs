//! The export of single fragments.

use std::str::FromStr;

use clast_metadata::Permission;
use clast_planner::SlotIndex;
use clast_stripes::read::ExportError;
use http::StatusCode;
use s3s::{HttpResponse, S3Result, s3_error};

use super::AdminRequest;
use super::response::create_response;
use crate::accounting::{Service, update_record};
use crate::s3::error::MapS3Error;
use crate::s3::lookup::require_manifest;

/// Returns the fragment file of one slot of one chunk of an object.
pub(super) async fn export_fragment(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let (bucket, key) = (
        request.get_parameter("bucket")?,
        request.get_parameter("key")?,
    );
    let chunk_index: usize = parse_index(request, "chunk")?;
    let slot = SlotIndex(parse_index(request, "slot")?);
    update_record(|record| {
        record.set_service(Service::S3);
        record.set_operation("ExportFragment", &bucket, &key);
    });
    request.authorize_bucket(&bucket, Permission::Read).await?;
    let manifest = require_manifest(request.gateway, &bucket, &key).await?;
    let name = manifest.get_name();
    let manifest = (request.gateway.objects().reload_manifest(&name).await).map_s3_error()?;
    let export = request
        .gateway
        .reader()
        .export_fragment(&manifest.stripes, chunk_index, slot);
    let contents = match export.await {
        Ok(fragment) => fragment.encode_file(),
        Err(ExportError::Metadata(error)) => return Err(error).map_s3_error(),
        Err(error @ ExportError::NoSuchChunk { .. }) => {
            return Err(s3_error!(InvalidArgument, "{error}"));
        }
        Err(error @ ExportError::NoSuchSlot { .. }) => {
            let mut error = s3s::S3Error::with_message(
                s3s::S3ErrorCode::Custom("NoSuchSlot".into()),
                error.to_string(),
            );
            error.set_status_code(StatusCode::NOT_FOUND);
            return Err(error);
        }
        Err(error) => return Err(s3_error!(NoSuchResource, "{error}")),
    };
    update_record(|record| record.mark_file_data());
    Ok(create_response(
        StatusCode::OK,
        "application/octet-stream",
        contents,
    ))
}

pub(super) fn parse_index<T: FromStr>(request: &AdminRequest<'_>, name: &str) -> S3Result<T> {
    let text = request.get_parameter(name)?;
    text.parse()
        .map_err(|_| s3_error!(InvalidArgument, "{name} is {text:?}, which is not an index"))
}
