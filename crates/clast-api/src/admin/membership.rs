//! The list of nodes, maintenance, drain, removal, run-time settings, and the files of a volume.

use clast_maintenance::membership::{MembershipError, NodeRequestError};
use clast_metadata::{FileName, MetadataError, Rejection};
use clast_planner::{Membership, VolumeId};
use s3s::{HttpResponse, S3ErrorCode, S3Result, s3_error};

use super::volumes::require_volume;
use super::{AdminRequest, encode_report};
use crate::s3::error::{MapS3Error, ToErrorCode};

impl ToErrorCode for MembershipError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::NoSuchNode(_) | Self::NoSuchDisk { .. } => S3ErrorCode::NoSuchResource,
            Self::NoDiskSelected => S3ErrorCode::InvalidArgument,
            Self::DiskNotInUse(_)
            | Self::LastDisk(_)
            | Self::NodeSilent { .. }
            | Self::GatewayRunning(_)
            | Self::Evacuation(_)
            | Self::FragmentsNeeded(..)
            | Self::Placement(_) => S3ErrorCode::InvalidRequest,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}

impl ToErrorCode for NodeRequestError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::NoSuchNode(_) | Self::NoSuchSite(_) => S3ErrorCode::NoSuchResource,
            Self::InvalidSelection | Self::InvalidDuration(_) => S3ErrorCode::InvalidArgument,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}

pub(super) async fn list_nodes(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let site = request.find_parameter("site");
    let result = request.gateway.status().list_nodes(site.as_deref()).await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn set_maintenance(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let result = request
        .gateway
        .membership()
        .set_maintenance(request.parse_command()?);
    encode_report(&result.await.map_s3_error()?)
}

pub(super) async fn change_membership(
    request: &AdminRequest<'_>,
    membership: Membership,
) -> S3Result<HttpResponse> {
    let result = request
        .gateway
        .membership()
        .change_membership(request.parse_command()?, membership);
    encode_report(&result.await.map_s3_error()?)
}

pub(super) async fn set_disk_drains(
    request: &AdminRequest<'_>,
    is_draining: bool,
) -> S3Result<HttpResponse> {
    let commands = request.gateway.membership();
    let result = commands.set_disk_drains(request.parse_command()?, is_draining);
    encode_report(&result.await.map_s3_error()?)
}

pub(super) async fn update_settings(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    match request
        .gateway
        .membership()
        .update_settings(request.parse_command()?)
        .await
    {
        Err(MetadataError::Rejected(Rejection::InvalidArgument(message))) => {
            Err(s3_error!(InvalidArgument, "{message}"))
        }
        result => encode_report(&result.map_s3_error()?),
    }
}

pub(super) async fn list_volume_files(
    request: &AdminRequest<'_>,
    id: &str,
) -> S3Result<HttpResponse> {
    let volume = VolumeId(require_volume(request, id).await?.id);
    let names = request
        .gateway
        .membership()
        .list_volume_files(volume, parse_start_after(request))
        .await;
    encode_report(&names.map_s3_error()?)
}

/// Returns the name after which a list of files continues.
pub(super) fn parse_start_after(request: &AdminRequest<'_>) -> FileName {
    let [bucket, key] = ["after-bucket", "after-key"].map(|name| {
        request
            .find_parameter(name)
            .unwrap_or_default()
            .into_owned()
    });
    FileName { bucket, key }
}
