//! Reads each range of a file from a gateway in the site that stores it.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Method, StatusCode};
use serde::{Deserialize, Serialize};

use crate::{Client, ClientConfig, ClientError, Request};

/// Limits of a request to a site, after which the default endpoint gets it.
const SITE_CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const SITE_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an endpoint that has failed gets no request.
const SUSPENSION_DURATION: Duration = Duration::from_secs(60);

/// The response to `GET /BUCKET/KEY?layout`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileLayout {
    pub size: u64,
    /// With its quotes, as in the header.
    pub etag: String,
    pub last_modified: String,
    /// Whether time queries omit the file, as they do a superseded one.
    pub is_excluded: bool,
    pub superseded_by: Option<String>,
    /// The URLs of each site's gateways.
    pub endpoints: BTreeMap<String, Vec<String>>,
    /// In file order. Any gateway is as good as another for the bytes that are in none.
    pub ranges: Vec<SiteRange>,
}

/// The bytes from `start` to before `end`, which `site` stores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteRange {
    pub start: u64,
    pub end: u64,
    pub site: String,
}

/// A nonempty range of a file, and the endpoints that are closest to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoutedRange<'a> {
    pub range: Range<u64>,
    pub endpoints: &'a [String],
    pub etag: &'a str,
}

impl FileLayout {
    /// Splits `range` wherever its site changes.
    pub fn split_range(&self, mut range: Range<u64>) -> Vec<RoutedRange<'_>> {
        let mut parts = Vec::new();
        while !range.is_empty() {
            let index = (self.ranges).partition_point(|entry| entry.end <= range.start);
            let (end, endpoints) = match self.ranges.get(index) {
                Some(entry) if entry.start > range.start => (entry.start, None),
                Some(entry) => (entry.end, self.endpoints.get(&entry.site)),
                None => (range.end, None),
            };
            let end = end.clamp(range.start + 1, range.end);
            parts.push(RoutedRange {
                range: range.start..end,
                endpoints: endpoints.map_or(&[], Vec::as_slice),
                etag: &self.etag,
            });
            range.start = end;
        }
        parts
    }
}

impl Client {
    /// Returns the layout of an object. That of a gateway from before this request is empty.
    pub async fn get_layout(&self, bucket: &str, key: &str) -> Result<FileLayout, ClientError> {
        let request = Request::for_object(Method::GET, bucket, key).with_query("layout", "");
        match self.send_request(&request).await {
            Ok(response) => serde_json::from_slice(response.body())
                .map_err(|error| ClientError::InvalidResponse(format!("layout: {error}"))),
            Err(error) if error.status() == Some(StatusCode::NOT_IMPLEMENTED) => {
                Ok(FileLayout::default())
            }
            Err(error) => Err(error),
        }
    }
}

struct SiteClient {
    /// `None` if the URL is unusable, or would replace HTTPS by HTTP.
    client: Option<Client>,
    failure_time: Option<Instant>,
}

/// The clients of the endpoints that layouts have named, and their recent failures.
#[derive(Default)]
pub struct SiteRouter {
    clients: Mutex<HashMap<String, SiteClient>>,
    request_count: AtomicUsize,
}

fn create_site_client(default_config: &ClientConfig, endpoint: &str) -> Option<Client> {
    let client = Client::new(ClientConfig {
        endpoint: endpoint.to_owned(),
        max_attempts: 1,
        connect_timeout: SITE_CONNECT_TIMEOUT,
        idle_timeout: SITE_IDLE_TIMEOUT,
        ..default_config.clone()
    });
    let is_encrypted = |config: &ClientConfig| config.endpoint.starts_with("https:");
    (client.ok()).filter(|client| is_encrypted(client.config()) || !is_encrypted(default_config))
}

impl SiteRouter {
    /// Returns a client of one of `endpoints` that has not failed recently, in round-robin order.
    fn choose_client(&self, default_client: &Client, endpoints: &[String]) -> Option<Client> {
        let first_index = self.request_count.fetch_add(1, Ordering::Relaxed);
        let mut clients = self.clients.lock().expect("no holder of the lock panics");
        (0..endpoints.len()).find_map(|offset| {
            let endpoint = &endpoints[(first_index + offset) % endpoints.len()];
            let entry = (clients.entry(endpoint.clone())).or_insert_with(|| SiteClient {
                client: create_site_client(default_client.config(), endpoint),
                failure_time: None,
            });
            let is_suspended =
                (entry.failure_time).is_some_and(|time| time.elapsed() < SUSPENSION_DURATION);
            entry.client.clone().filter(|_| !is_suspended)
        })
    }

    fn suspend_endpoint(&self, endpoint: &str) {
        let mut clients = self.clients.lock().expect("no holder of the lock panics");
        if let Some(entry) = clients.get_mut(endpoint) {
            entry.failure_time = Some(Instant::now());
        }
    }

    /// Calls `send` with a client of the site of `part`, and after any failure with `default_client`.
    pub async fn send_range_request<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        default_client: &Client,
        bucket: &str,
        key: &str,
        part: &RoutedRange<'_>,
        send: impl Fn(Client, Request) -> F,
    ) -> Result<T, ClientError> {
        let request = Request::for_range(bucket, key, part.range.clone());
        if let Some(client) = self.choose_client(default_client, part.endpoints) {
            // A misconfigured endpoint may belong to a store that has other content under this key.
            let request = request.clone().with_header("if-match", part.etag);
            match send(client.clone(), request).await {
                Ok(value) => return Ok(value),
                Err(ClientError::Status { code, .. }) if code == "SlowDown" => {}
                Err(_) => self.suspend_endpoint(&client.config().endpoint),
            }
        }
        send(default_client.clone(), request).await
    }

    /// Reads `part` of an object into memory.
    pub async fn get_range(
        &self,
        default_client: &Client,
        bucket: &str,
        key: &str,
        part: &RoutedRange<'_>,
    ) -> Result<Bytes, ClientError> {
        let send = |client: Client, request| async move { client.send_request(&request).await };
        let response = self.send_range_request(default_client, bucket, key, part, send);
        Ok(response.await?.into_body())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_is_split_at_each_change_of_site() {
        let ranges = [(10, 20, "north"), (20, 30, "south"), (40, 50, "north")];
        let layout = FileLayout {
            endpoints: [("north".to_owned(), vec!["http://north.test".to_owned()])].into(),
            ranges: Vec::from(ranges.map(|(start, end, site)| SiteRange {
                start,
                end,
                site: site.to_owned(),
            })),
            ..FileLayout::default()
        };
        let split_range = |range| {
            let parts = layout.split_range(range).into_iter();
            Vec::from_iter(parts.map(|part| (part.range.end, part.endpoints.len())))
        };
        let expected = [(10, 0), (20, 1), (30, 0), (40, 0), (50, 1), (55, 0)];
        assert_eq!(split_range(5..55), expected);
        assert_eq!(split_range(10..20), [(20, 1)]);
        assert_eq!(split_range(12..13), [(13, 1)]);
        assert_eq!(split_range(12..12), []);
    }

    #[test]
    fn client_of_https_never_uses_a_plain_endpoint() {
        for (default_endpoint, is_used) in
            [("http://home.test", true), ("https://home.test", false)]
        {
            let config = ClientConfig::new(default_endpoint, "access", "secret");
            let client = create_site_client(&config, "http://north.test");
            assert_eq!(client.is_some(), is_used);
        }
    }
}
