//! Supplies secrets to the signature check of s3s, and authorizes every operation.

use std::sync::Arc;

use async_trait::async_trait;
use clast_gateway::Gateway;
use clast_metadata::{AccessKey, KeyScope, Permission};
use http::Method;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{Credentials, S3Auth, SecretKey};
use s3s::{S3Request, S3Result, dto, s3_error};

use super::body::check_xml_length;
use super::error::MapS3Error;
use super::lookup::require_bucket;
use super::unsupported::{
    reject_unknown_parameters, reject_unsupported_headers, reject_write_ranges,
};
use super::utf8_headers::find_forwarded_credentials;
use crate::accounting::update_record;

/// What a bucket with anonymous reads offers. Unfinished uploads stay private.
const ANONYMOUS_OPERATIONS: [&str; 8] = [
    "GetBucketLocation",
    "GetObject",
    "GetObjectAttributes",
    "GetObjectTagging",
    "HeadBucket",
    "HeadObject",
    "ListObjects",
    "ListObjectsV2",
];

/// What the access key of a request must allow.
#[derive(Clone, Copy)]
pub(crate) enum Requirement<'a> {
    AnyKey,
    Bucket(&'a str, Permission),
    /// Permission to read the bucket's objects, which every key has if the bucket is public.
    ReadObjects(&'a str),
    Monitor,
    Admin,
}

/// Returns the access key of a request if it meets `requirement`.
pub(crate) async fn authorize_request(
    gateway: &Gateway,
    credentials: Option<&Credentials>,
    requirement: Requirement<'_>,
) -> S3Result<AccessKey> {
    let credentials =
        credentials.ok_or_else(|| s3_error!(AccessDenied, "the request is not signed"))?;
    let id = &credentials.access_key;
    let key = match requirement {
        Requirement::Admin | Requirement::Monitor => {
            gateway.access_keys().get_operator_key(id).await
        }
        _ => gateway.access_keys().get_access_key(id).await,
    };
    let key = key.map_s3_error()?;
    update_record(|record| record.set_access_key(&key));
    let describe_denial = |bucket: &str, permission: Permission| {
        s3_error!(
            AccessDenied,
            "access key {id:?} lacks {permission:?} permission on bucket {bucket:?}"
        )
    };
    match requirement {
        Requirement::Monitor if !matches!(key.scope, KeyScope::Admin | KeyScope::Monitor) => {
            Err(s3_error!(
                AccessDenied,
                "access key {id:?} is not a monitor or administrator key"
            ))
        }
        Requirement::Admin if !matches!(key.scope, KeyScope::Admin) => Err(s3_error!(
            AccessDenied,
            "access key {id:?} is not an administrator key"
        )),
        Requirement::Bucket(bucket, permission) if !key.allows(bucket, permission) => {
            Err(describe_denial(bucket, permission))
        }
        Requirement::ReadObjects(bucket)
            if !key.allows(bucket, Permission::Read)
                && !gateway
                    .buckets()
                    .allows_anonymous_read(bucket)
                    .await
                    .map_s3_error()? =>
        {
            Err(describe_denial(bucket, Permission::Read))
        }
        _ => Ok(key),
    }
}

async fn authorize_operation(
    gateway: &Gateway,
    credentials: Option<&Credentials>,
    operation: &str,
    requirement: Requirement<'_>,
) -> S3Result<()> {
    if let (None, Requirement::ReadObjects(bucket)) = (credentials, requirement)
        && gateway
            .buckets()
            .allows_anonymous_read(bucket)
            .await
            .map_s3_error()?
    {
        return Ok(());
    }
    authorize_request(gateway, credentials, requirement).await?;
    // rclone creates its bucket before each upload, which changes nothing if the bucket exists.
    if let ("CreateBucket", Requirement::Bucket(bucket, _)) = (operation, requirement)
        && gateway
            .buckets()
            .find_bucket(bucket)
            .await
            .map_s3_error()?
            .is_none()
    {
        authorize_request(gateway, credentials, Requirement::Admin).await?;
    }
    Ok(())
}

#[derive(Clone)]
pub(super) struct Authorizer {
    gateway: Arc<Gateway>,
}

impl Authorizer {
    pub(super) fn new(gateway: Arc<Gateway>) -> Self {
        Self { gateway }
    }
}

#[async_trait]
impl S3Auth for Authorizer {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        self.gateway
            .access_keys()
            .get_secret_key(access_key)
            .await
            .map(SecretKey::from)
            .map_s3_error()
    }
}

#[async_trait]
impl S3Access for Authorizer {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        let forwarded_credentials = find_forwarded_credentials(context.extensions_mut());
        let credentials = context.credentials().or(forwarded_credentials.as_ref());
        let operation = context.s3_op().name();
        let is_read = matches!(*context.method(), Method::GET | Method::HEAD);
        let path = context.s3_path();
        let [bucket, key] =
            [path.get_bucket_name(), path.get_object_key()].map(Option::unwrap_or_default);
        update_record(|record| record.set_operation(operation, bucket, key));
        let requirement = match path.get_bucket_name() {
            None => Requirement::AnyKey,
            Some(bucket) if ANONYMOUS_OPERATIONS.contains(&operation) => {
                Requirement::ReadObjects(bucket)
            }
            Some(bucket) if is_read => Requirement::Bucket(bucket, Permission::Read),
            Some(bucket) => Requirement::Bucket(bucket, Permission::ReadWrite),
        };
        authorize_operation(&self.gateway, credentials, operation, requirement).await?;
        reject_unsupported_headers(context.headers())?;
        reject_write_ranges(operation, context.headers())?;
        reject_unknown_parameters(operation, context.uri())?;
        check_xml_length(operation, context.headers())?;
        if let Requirement::Bucket(bucket, _) | Requirement::ReadObjects(bucket) = requirement
            && operation != "CreateBucket"
        {
            require_bucket(&self.gateway, bucket).await?;
        }
        Ok(())
    }

    /// s3s would refuse UTF-8 in these overrides. The handler takes them from the query string.
    async fn get_object(&self, request: &mut S3Request<dto::GetObjectInput>) -> S3Result<()> {
        let input = &mut request.input;
        input.response_cache_control = None;
        input.response_content_disposition = None;
        input.response_content_encoding = None;
        input.response_content_language = None;
        input.response_content_type = None;
        Ok(())
    }
}
