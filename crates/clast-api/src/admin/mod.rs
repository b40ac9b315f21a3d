//! The admin API: JSON reports (GET) and commands (POST).
//!
//! It is a custom route of the S3 service, so its requests are signed like S3 requests.

mod access;
pub(crate) mod basic_auth;
mod corrections;
mod disks;
mod format;
mod fragments;
mod integrity;
mod membership;
mod objects;
mod request;
pub(crate) mod response;
pub(crate) mod status;
mod time_ranges;
mod usage;
mod volumes;
mod waveforms;

use std::sync::Arc;

use async_trait::async_trait;
use clast_gateway::Gateway;
use clast_planner::Membership;
use http::{Extensions, HeaderMap, Method, Uri};
use s3s::route::S3Route;
use s3s::{Body, HttpResponse, S3Request, S3Response, S3Result, s3_error};

use self::membership::change_membership;
use self::request::AdminRequest;
use self::response::{convert_response, create_error_response, encode_report};
use crate::fdsn::FdsnServices;
use crate::s3::auth::Requirement;
use crate::s3::error::MapS3Error;

pub(crate) const PATH_PREFIX: &str = "/clast-admin/v1/";

/// Dispatches the routes whose handlers call [`AdminRequest::authorize_bucket`] themselves.
async fn route_request(request: &AdminRequest<'_>, fdsn: &FdsnServices) -> S3Result<HttpResponse> {
    match (request.method(), &request.split_path()[..]) {
        ("GET", ["fragment"]) => fragments::export_fragment(request).await,
        ("GET", ["inspection"]) => objects::inspect_object(request).await,
        ("POST", ["inspection"]) => objects::inspect_batch(request).await,
        ("GET", ["loss"]) => objects::inspect_block(request).await,
        ("POST", ["restoration"]) => objects::restore_page(request).await,
        ("GET", ["stat"]) => objects::describe_object(request).await,
        ("GET", [time_ranges::RESOURCE]) => time_ranges::find_files(request).await,
        ("GET", ["waveforms"]) => waveforms::select_records(request, fdsn, None).await,
        ("GET", ["waveforms", "buckets", bucket]) => {
            waveforms::select_records(request, fdsn, Some(bucket)).await
        }
        ("GET", ["buckets"]) => waveforms::list_marks(request).await,
        ("GET", ["buckets", "sizes"]) => usage::list_bucket_sizes(request).await,
        ("GET", ["buckets", "waveforms"]) => waveforms::get_mark(request).await,
        ("GET", ["waveforms", "index"]) => waveforms::describe_index(request).await,
        ("POST", ["waveforms", "index"]) => waveforms::rebuild_index(request).await,
        ("POST", ["waveforms", "exclusion"]) => corrections::set_exclusion(request).await,
        ("GET", ["supersession"]) => corrections::list_successors(request).await,
        ("POST", ["supersession"]) => corrections::supersede_object(request).await,
        _ => route_administrator_request(request).await,
    }
}

/// Dispatches the routes that need an administrator key. A monitor key may use some of them.
async fn route_administrator_request(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let requirement = match (request.method(), &request.split_path()[..]) {
        ("GET", ["disks" | "metrics" | "nodes" | "status"]) | ("POST", ["ok-to-stop"]) => {
            Requirement::Monitor
        }
        _ => Requirement::Admin,
    };
    request.authorize(requirement).await?;
    if let ["keys", "export"] | ["unreadable-files" | "usage"] | ["volumes", _, "files"] =
        request.split_path()[..]
    {
        // Metadata from a backup would make these reports incomplete.
        request.gateway.confirm_history().await.map_s3_error()?;
    }
    match (request.method(), &request.split_path()[..]) {
        ("POST", ["buckets", "anonymous-read"]) => access::set_anonymous_read(request).await,
        ("GET", ["buckets", "anonymous-read"]) => access::get_anonymous_read(request).await,
        ("POST", ["buckets", "quota"]) => usage::set_quota(request).await,
        ("POST", ["buckets", "waveforms"]) => waveforms::set_mark(request).await,
        ("POST", ["certificates", "revoke"]) => access::revoke_certificates(request).await,
        ("GET", ["keys"]) => access::list_keys(request).await,
        ("POST", ["keys"]) => access::create_key(request).await,
        ("GET", ["keys", "export"]) => access::export_keys(request).await,
        ("POST", ["keys", "grant"]) => access::grant_buckets(request).await,
        ("POST", ["keys", "import"]) => access::import_keys(request).await,
        ("POST", ["keys", "limit"]) => access::limit_key(request).await,
        ("POST", ["keys", "rotate"]) => access::rotate_key(request).await,
        ("POST", ["keys", "resume"]) => access::resume_keys(request).await,
        ("POST", ["keys", "revoke"]) => access::revoke_key(request).await,
        ("POST", ["tag-key", "rotate"]) => access::rotate_tag_key(request).await,
        ("GET", ["metrics"]) => Ok(status::encode_metrics(request.gateway)),
        ("POST", ["nodes", "activate"]) => change_membership(request, Membership::Active).await,
        ("POST", ["nodes", "drain"]) => change_membership(request, Membership::Draining).await,
        ("GET", ["nodes"]) => membership::list_nodes(request).await,
        ("POST", ["nodes", "maintenance"]) => membership::set_maintenance(request).await,
        ("POST", ["nodes", "remove"]) => change_membership(request, Membership::Removing).await,
        ("GET", ["disks"]) => disks::list_disks(request).await,
        ("POST", ["disks", "activate"]) => membership::set_disk_drains(request, false).await,
        ("POST", ["disks", "drain"]) => membership::set_disk_drains(request, true).await,
        ("POST", ["disks", "replace"]) => disks::replace_disk(request).await,
        ("POST", ["ok-to-stop"]) => status::check_stop(request).await,
        ("POST", ["settings"]) => membership::update_settings(request).await,
        ("GET", ["format"]) => format::describe_format(request).await,
        ("POST", ["format", "activate"]) => format::activate_format(request, true).await,
        ("POST", ["format", "hold"]) => format::hold_format(request).await,
        ("POST", ["format", "release"]) => format::activate_format(request, false).await,
        ("POST", ["loss-acknowledgement"]) => integrity::set_acknowledgement(request).await,
        ("GET", ["findings"]) => integrity::list_findings(request).await,
        ("POST", ["quarantine"]) => integrity::set_quarantine(request).await,
        ("GET", ["scrub"]) => integrity::describe_scrub(request).await,
        ("POST", ["scrub"] | ["scrub", "start"]) => integrity::request_scrub(request).await,
        ("POST", ["scrub", "cancel"]) => integrity::cancel_scrub(request).await,
        ("GET", ["unreadable-files"]) => integrity::list_unreadable_files(request).await,
        ("GET", ["status"]) => encode_report(&request.gateway.status().get_status().await),
        ("GET", ["usage"]) => usage::report_usage(request).await,
        ("GET", ["volumes"]) => volumes::list_volumes(request).await,
        ("GET", ["volumes", id]) => volumes::describe_volume(request, id).await,
        ("GET", ["volumes", id, "files"]) => membership::list_volume_files(request, id).await,
        ("POST", ["volumes", id, "finalize"]) => volumes::finalize_volume(request, id).await,
        ("POST", ["volumes", id, "release-unreferenced"]) => {
            volumes::release_unreferenced_ranges(request, id).await
        }
        ("POST", ["withdrawal"]) => corrections::withdraw_object(request).await,
        (method, segments) => Err(s3_error!(
            NoSuchResource,
            "the admin API has no resource {:?} for method {method}",
            segments.join("/")
        )),
    }
}

pub(crate) struct AdminApi {
    gateway: Arc<Gateway>,
    fdsn: Arc<FdsnServices>,
}

impl AdminApi {
    pub(crate) fn new(gateway: Arc<Gateway>, fdsn: Arc<FdsnServices>) -> Self {
        Self { gateway, fdsn }
    }
}

#[async_trait]
impl S3Route for AdminApi {
    fn is_match(&self, _: &Method, uri: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        uri.path().starts_with(PATH_PREFIX)
    }

    async fn check_access(&self, request: &mut S3Request<Body>) -> S3Result<()> {
        let resource = request.uri.path().strip_prefix(PATH_PREFIX);
        let may_be_public =
            request.method == Method::GET && resource == Some(time_ranges::RESOURCE);
        if request.credentials.is_none() && !may_be_public {
            return Err(s3_error!(AccessDenied, "Signature is required"));
        }
        Ok(())
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let result = async {
            let request = AdminRequest::receive(&self.gateway, request).await?;
            // A command has all its arguments in its body, and is refused before it changes anything.
            if request.method() != "GET" {
                request.reject_unused_parameters()?;
            }
            let response = route_request(&request, &self.fdsn).await?;
            request.reject_unused_parameters().map(|()| response)
        };
        let response = result.await.unwrap_or_else(create_error_response);
        Ok(convert_response(response))
    }
}
