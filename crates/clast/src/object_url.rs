//! `s3://BUCKET/KEY` arguments.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, ensure};
use clast_client::Client;
use clast_gateway::status::StatReport;
use clast_objects::InspectionReport;

use crate::output::escape_controls;

/// A bucket and a key or key prefix. The key is taken literally, with no percent-decoding.
#[derive(Clone, Debug)]
pub struct ObjectUrl {
    pub bucket: String,
    pub key: String,
}

impl ObjectUrl {
    /// Whether the key is empty or ends with a slash, and so names a directory.
    pub fn is_directory(&self) -> bool {
        self.key.is_empty() || self.key.ends_with('/')
    }

    /// Returns the URL of `relative_key` in the directory that this URL names.
    pub fn join(&self, relative_key: &str) -> Self {
        let separator = if self.is_directory() { "" } else { "/" };
        Self {
            bucket: self.bucket.clone(),
            key: format!("{}{separator}{relative_key}", self.key),
        }
    }

    /// Fetches the `stat` report of the object.
    pub async fn fetch_stat(&self, client: &Client) -> anyhow::Result<StatReport> {
        self.request_stat(client, "false").await
    }

    /// Like [`Self::fetch_stat`], from the manifest that a download would use. That needs no metadata read.
    pub async fn fetch_cached_stat(&self, client: &Client) -> anyhow::Result<StatReport> {
        self.request_stat(client, "true").await
    }

    async fn request_stat(&self, client: &Client, cached: &str) -> anyhow::Result<StatReport> {
        client
            .get_report(
                "stat",
                &[
                    ("bucket", &self.bucket),
                    ("key", &self.key),
                    ("cached", cached),
                ],
            )
            .await
            .with_context(|| format!("cannot look up {self}"))
    }

    /// Has the cluster verify the stored chunks of the object, up to the first unreadable one.
    pub async fn inspect_chunks(&self, client: &Client) -> anyhow::Result<InspectionReport> {
        let (mut first_chunk, mut durable) = (0, true);
        loop {
            let chunk = first_chunk.to_string();
            let query = [
                ("bucket", &*self.bucket),
                ("key", &self.key),
                ("chunk", &chunk),
            ];
            let page: InspectionReport = (client.get_report("inspection", &query).await)
                .with_context(|| format!("cannot check the stored chunks of {self}"))?;
            durable &= page.durable;
            match page.next_chunk {
                Some(index) if page.read_error.is_none() => first_chunk = index,
                _ => return Ok(InspectionReport { durable, ..page }),
            }
        }
    }
}

impl FromStr for ObjectUrl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (scheme, path) = text.split_once("://").unwrap_or_default();
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        ensure!(
            scheme.eq_ignore_ascii_case("s3") && !bucket.is_empty(),
            "expected s3://BUCKET/KEY"
        );
        Ok(Self {
            bucket: bucket.to_owned(),
            key: key.to_owned(),
        })
    }
}

impl fmt::Display for ObjectUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "s3://{}/{}",
            self.bucket,
            escape_controls(&self.key)
        )
    }
}
