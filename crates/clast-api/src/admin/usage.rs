//! Reports on usage and on the size of buckets, and their quotas.

use clast_gateway::SetQuota;
use clast_metadata::{Day, Permission};
use clast_planner::Timestamp;
use s3s::{HttpResponse, S3Result, s3_error};

use super::{AdminRequest, encode_report};
use crate::s3::auth::Requirement;
use crate::s3::error::MapS3Error;
use crate::s3::lookup::require_bucket;

/// Sums the days from `from` to `to`. The defaults are the first day of the month of `to`, and today.
pub(super) async fn report_usage(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let now = humantime::format_rfc3339_seconds(Timestamp::now().into()).to_string();
    let to = (request.find_parameter("to")).unwrap_or(now[.."YYYY-MM-DD".len()].into());
    let last_day = parse_day("to", &to)?;
    let (month, _) = to.rsplit_once('-').unwrap_or_default();
    let from = (request.find_parameter("from")).unwrap_or(format!("{month}-01").into());
    let days = parse_day("from", &from)?..=last_day;
    if days.is_empty() {
        return Err(s3_error!(
            InvalidArgument,
            "from ({from}) is later than to ({to})"
        ));
    }
    let rows = request.gateway.accounting().ledger.report_usage(days).await;
    encode_report(&rows.map_s3_error()?)
}

fn parse_day(name: &str, text: &str) -> S3Result<Day> {
    match humantime::parse_rfc3339(&format!("{text}T00:00:00Z")) {
        Ok(time) => Ok(Timestamp::from(time).into()),
        Err(_) => Err(s3_error!(
            InvalidArgument,
            "{name} is {text:?}; expected a date as YYYY-MM-DD"
        )),
    }
}

/// Reports the size of `bucket`, or else of each bucket that ListBuckets shows to the caller.
pub(super) async fn list_bucket_sizes(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let key = request.authorize(Requirement::AnyKey).await?;
    let bucket = request.find_parameter("bucket");
    if let Some(bucket) = &bucket {
        request.authorize_bucket(bucket, Permission::Read).await?;
    }
    let reports = request.gateway.accounting().buckets.list_sizes().await;
    let mut reports = reports.map_s3_error()?;
    reports.retain(|report| {
        bucket.as_ref().is_none_or(|name| *name == report.bucket)
            && key.allows(&report.bucket, Permission::Read)
    });
    encode_report(&reports)
}

pub(super) async fn set_quota(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let command: SetQuota = request.parse_command()?;
    require_bucket(request.gateway, &command.bucket).await?;
    (request.gateway.buckets().set_quota(&command).await).map_s3_error()?;
    encode_report(&command)
}
