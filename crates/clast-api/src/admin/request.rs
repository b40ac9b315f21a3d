//! An authenticated request to the admin API.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_gateway::Gateway;
use clast_metadata::{AccessKey, Permission};
use http::Uri;
use parking_lot::Mutex;
use s3s::{Body, S3Request, S3Result, s3_error};
use serde::de::DeserializeOwned;

use super::PATH_PREFIX;
use crate::caller::AnonymousCaller;
use crate::query::{find_parameter, parse_parameters};
use crate::s3::auth::{Requirement, authorize_request};
use crate::s3::is_common_parameter;
use crate::s3::lookup::require_bucket;

const MAX_COMMAND_LENGTH: usize = 1 << 20;
const COMMAND_READ_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct AdminRequest<'a> {
    pub gateway: &'a Arc<Gateway>,
    signed: S3Request<Bytes>,
    /// The query parameters that the handler has not looked up.
    unused_parameters: Mutex<BTreeSet<String>>,
}

impl<'a> AdminRequest<'a> {
    /// Reads the body of `request`.
    pub async fn receive(
        gateway: &'a Arc<Gateway>,
        mut request: S3Request<Body>,
    ) -> S3Result<Self> {
        let read = request.input.store_all_limited(MAX_COMMAND_LENGTH);
        let body = tokio::time::timeout(COMMAND_READ_TIMEOUT, read)
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .map_err(|error| {
                s3_error!(
                    InvalidRequest,
                    "cannot read a command of at most {MAX_COMMAND_LENGTH} bytes: {error}"
                )
            })?;
        let names = parse_parameters(&request.uri).map(|(name, _)| name.into_owned());
        let names = names.filter(|name| !is_common_parameter(name)).collect();
        Ok(Self {
            gateway,
            unused_parameters: Mutex::new(names),
            signed: request.map_input(|_| body),
        })
    }

    pub fn get_anonymous_caller(&self) -> &str {
        AnonymousCaller::get_name(&self.signed.extensions)
    }

    pub fn method(&self) -> &str {
        self.signed.method.as_str()
    }

    /// Returns the URI, to a handler that checks all its query parameters itself.
    pub fn delegate_parameters(&self) -> &Uri {
        self.unused_parameters.lock().clear();
        &self.signed.uri
    }

    /// Returns the path segments after [`PATH_PREFIX`].
    pub fn split_path(&self) -> Vec<&str> {
        self.signed.uri.path()[PATH_PREFIX.len()..]
            .split('/')
            .collect()
    }

    /// Returns the decoded query parameter `name`, if it is present.
    pub fn find_parameter(&self, name: &str) -> Option<Cow<'_, str>> {
        self.unused_parameters.lock().remove(name);
        find_parameter(&self.signed.uri, name)
    }

    /// Fails if the request has a query parameter that has not been looked up.
    pub fn reject_unused_parameters(&self) -> S3Result<()> {
        match self.unused_parameters.lock().first() {
            Some(name) => Err(s3_error!(
                InvalidArgument,
                "the query parameter {name:?} is not supported"
            )),
            None => Ok(()),
        }
    }

    /// Returns the decoded query parameter `name`, which must be present.
    pub fn get_parameter(&self, name: &str) -> S3Result<Cow<'_, str>> {
        self.find_parameter(name)
            .ok_or_else(|| s3_error!(InvalidArgument, "the query parameter {name} is missing"))
    }

    /// Fails if the request has several values of a query parameter.
    pub fn reject_repeated_parameters(&self) -> S3Result<()> {
        let mut names = BTreeSet::new();
        match parse_parameters(&self.signed.uri).find(|(name, _)| !names.insert(name.clone())) {
            Some((name, _)) => Err(s3_error!(
                InvalidArgument,
                "the query parameter {name:?} is repeated"
            )),
            None => Ok(()),
        }
    }

    pub fn is_signed(&self) -> bool {
        self.signed.credentials.is_some()
    }

    pub fn has_body(&self) -> bool {
        !self.signed.input.is_empty()
    }

    /// Decodes the JSON body of a POST request.
    pub fn parse_command<T: DeserializeOwned>(&self) -> S3Result<T> {
        serde_json::from_slice(&self.signed.input)
            .map_err(|error| s3_error!(InvalidArgument, "invalid command: {error}"))
    }

    pub async fn authorize(&self, requirement: Requirement<'_>) -> S3Result<AccessKey> {
        authorize_request(self.gateway, self.signed.credentials.as_ref(), requirement).await
    }

    /// Checks that the access key has `permission` on `bucket`, and that the bucket exists.
    pub async fn authorize_bucket(&self, bucket: &str, permission: Permission) -> S3Result<()> {
        self.authorize(Requirement::Bucket(bucket, permission))
            .await?;
        require_bucket(self.gateway, bucket).await.map(drop)
    }
}
