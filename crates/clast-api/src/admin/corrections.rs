//! Exclusion, supersession and withdrawal of objects.

use clast_metadata::{CorrectionAction, FileName, Permission};
use clast_objects::{CorrectionError, SupersessionCommand, WithdrawalCommand};
use clast_waveform::ExclusionCommand;
use s3s::{HttpResponse, S3Result, s3_error};

use super::{AdminRequest, encode_report};
use crate::s3::auth::Requirement;
use crate::s3::error::MapS3Error;
use crate::s3::lookup::{require_any_manifest, require_bucket, require_manifest};

fn convert_result<T>(result: Result<T, CorrectionError>) -> S3Result<T> {
    match result {
        Ok(value) => Ok(value),
        Err(CorrectionError::Invalid(message)) => Err(s3_error!(InvalidArgument, "{message}")),
        Err(CorrectionError::Object(error)) => Err(error).map_s3_error(),
    }
}

/// Returns the caller's access key, if it may write to `bucket`.
async fn authorize_writer(request: &AdminRequest<'_>, bucket: &str) -> S3Result<String> {
    let caller = request
        .authorize(Requirement::Bucket(bucket, Permission::ReadWrite))
        .await?;
    require_bucket(request.gateway, bucket).await?;
    Ok(caller.id)
}

pub(super) async fn set_exclusion(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let command: ExclusionCommand = request.parse_command()?;
    let access_key = authorize_writer(request, &command.bucket).await?;
    let name = FileName::new(&command.bucket, &command.key);
    // An unreadable upload stays pending, and its exclusion ends the refusal of the queries that it concerns.
    let objects = request.gateway.objects();
    if !(command.excluded && objects.is_reserved(&name).await.map_s3_error()?) {
        require_any_manifest(request.gateway, &name.bucket, &name.key).await?;
    }
    let action = match command.excluded {
        true => CorrectionAction::Exclude,
        false => CorrectionAction::Include,
    };
    convert_result(
        request
            .gateway
            .objects()
            .correct_object(&name, action, &access_key)
            .await,
    )?;
    encode_report(&command)
}

pub(super) async fn supersede_object(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let command: SupersessionCommand = request.parse_command()?;
    let access_key = authorize_writer(request, &command.bucket).await?;
    require_any_manifest(request.gateway, &command.bucket, &command.old_key).await?;
    require_manifest(request.gateway, &command.bucket, &command.new_key).await?;
    convert_result(
        request
            .gateway
            .objects()
            .supersede_object(&command, &access_key)
            .await,
    )?;
    encode_report(&command)
}

/// Maps the superseded keys between the parameters `first` and `last` to their successors.
pub(super) async fn list_successors(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let bucket = request.get_parameter("bucket")?;
    request.authorize(Requirement::ReadObjects(&bucket)).await?;
    let (first, last) = (
        request.get_parameter("first")?,
        request.get_parameter("last")?,
    );
    let successors = request
        .gateway
        .objects()
        .list_successors(&bucket, &first, &last)
        .await;
    encode_report(&successors.map_s3_error()?)
}

pub(super) async fn withdraw_object(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let command: WithdrawalCommand = request.parse_command()?;
    let caller = request.authorize(Requirement::Admin).await?;
    require_bucket(request.gateway, &command.name.bucket).await?;
    if !request
        .gateway
        .objects()
        .may_withdraw_absent_key(&command.name)
    {
        require_any_manifest(request.gateway, &command.name.bucket, &command.name.key).await?;
    }
    let report = request
        .gateway
        .objects()
        .withdraw_object(command, &caller.id)
        .await;
    request.gateway.restrictions().flush_restrictions().await;
    encode_report(&convert_result(report)?)
}
