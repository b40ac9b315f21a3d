//! Requests to the admin API, which gateways serve on both of their endpoints.

use http::Method;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Client, ClientError, Request};

const ADMIN_PREFIX: &str = "/clast-admin/v1";

impl Client {
    /// Fetches the report at `path`, such as `status` or `volumes/7`.
    pub async fn get_report<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
    ) -> Result<T, ClientError> {
        self.fetch_json(&Request::for_admin(Method::GET, path, query))
            .await
    }

    /// Posts `command` as JSON to `path` and returns the decoded response.
    pub async fn post_command<T: DeserializeOwned>(
        &self,
        path: &str,
        command: &impl Serialize,
    ) -> Result<T, ClientError> {
        let body = serde_json::to_vec(command)
            .map_err(|error| ClientError::InvalidInput(error.to_string()))?;
        self.fetch_json(&Request::for_admin(Method::POST, path, &[]).with_body(body))
            .await
    }

    async fn fetch_json<T: DeserializeOwned>(&self, request: &Request) -> Result<T, ClientError> {
        let response = self.send_request(request).await?;
        serde_json::from_slice(response.body())
            .map_err(|error| ClientError::InvalidResponse(error.to_string()))
    }
}

impl Request {
    /// Creates a request for `path` under the admin API's prefix.
    pub fn for_admin(method: Method, path: &str, query: &[(&str, &str)]) -> Self {
        let request = Self::new(method, &format!("{ADMIN_PREFIX}/{path}"));
        query.iter().fold(request, |request, (name, value)| {
            request.with_query(name, value)
        })
    }
}
