//! `clast get --salvage`: reads around the blocks that the cluster cannot supply.
//!
//! It tries each block instead of asking for the known losses, which lack the damage that no scrub has
//! found yet.

use std::ops::Range;
use std::sync::Once;

use anyhow::Context;
use bytes::Bytes;
use clast_client::{Client, ClientConfig, ClientError};
use clast_gateway::status::StatReport;
use clast_objects::LossReport;
use clast_planner::stripe::StripeLayout;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;

use crate::object_url::ObjectUrl;

const MAX_CONCURRENT_BLOCK_COUNT: usize = 4;

/// A range of a file, with its bytes unless it is a gap.
pub(super) type Extent = (Range<u64>, Option<Bytes>);

/// Returns a client like `client` that does not retry, because a file may have thousands of lost blocks.
pub(super) fn create_probe_client(client: &Client) -> Result<Client, ClientError> {
    Client::new(ClientConfig {
        max_attempts: 1,
        ..client.config().clone()
    })
}

/// Reads the parts of one file.
pub(super) struct Salvager<'a> {
    client: &'a Client,
    probe_client: &'a Client,
    url: &'a ObjectUrl,
    stat: OnceCell<StatReport>,
    unconfirmed_gap_warning: Once,
}

impl<'a> Salvager<'a> {
    pub fn new(client: &'a Client, probe_client: &'a Client, url: &'a ObjectUrl) -> Self {
        Self {
            client,
            probe_client,
            url,
            stat: OnceCell::new(),
            unconfirmed_gap_warning: Once::new(),
        }
    }

    /// Reads `range` at once if possible, and otherwise block by block.
    pub async fn read_part(&self, range: Range<u64>) -> anyhow::Result<Vec<Extent>> {
        let ObjectUrl { bucket, key } = self.url;
        match self
            .probe_client
            .get_range(bucket, key, range.clone())
            .await
        {
            // A response that has begun can only break off, which is a transport error.
            Err(error) if error.is_retryable() => {}
            result => return Ok(vec![(range, Some(result?))]),
        }
        let stat = (self.stat).get_or_try_init(|| self.url.fetch_stat(self.client));
        let reads =
            stream::iter(split_blocks(stat.await?, range)).map(|block| self.read_block(block));
        reads
            .buffer_unordered(MAX_CONCURRENT_BLOCK_COUNT)
            .try_collect()
            .await
    }

    /// A gap needs a failed read, and the gateway's evidence that no other one could supply `block`.
    /// A gateway of an earlier release has none, so its two failed reads make an unconfirmed gap.
    async fn read_block(&self, block: Range<u64>) -> anyhow::Result<Extent> {
        let ObjectUrl { bucket, key } = self.url;
        let read_with_client =
            async |client: &Client| client.get_range(bucket, key, block.clone()).await;
        let mut result = read_with_client(self.probe_client).await;
        let is_unavailable = |error: &ClientError| matches!(error, ClientError::Status { code, .. } if code == "ServiceUnavailable");
        // Overload and connection failures get the usual retries.
        if result
            .as_ref()
            .is_err_and(|error| error.is_retryable() && !is_unavailable(error))
        {
            result = read_with_client(self.client).await;
        }
        if result.as_ref().is_err_and(is_unavailable) {
            let is_lost = self.is_lost(block.start).await?;
            if is_lost == Some(true) {
                return Ok((block, None));
            }
            result = read_with_client(self.probe_client).await;
            if is_lost.is_none() && result.as_ref().is_err_and(is_unavailable) {
                self.unconfirmed_gap_warning.call_once(|| {
                    eprintln!(
                        "warning: the gaps of {} may be intact, because this gateway is of an earlier \
                         release and cannot confirm a loss; repeat the command with an upgraded one",
                        self.url
                    );
                });
                return Ok((block, None));
            }
        }
        let bytes = result.with_context(|| {
            format!(
                "bytes {}-{} may be intact; use another gateway if this one does not reach the \
             cluster or their holders",
                block.start,
                block.end - 1
            )
        })?;
        Ok((block, Some(bytes)))
    }

    /// Returns `None` if the gateway is of a release without that report.
    async fn is_lost(&self, offset: u64) -> anyhow::Result<Option<bool>> {
        let (ObjectUrl { bucket, key }, offset) = (self.url, offset.to_string());
        let parameters = [("bucket", &**bucket), ("key", key), ("offset", &offset)];
        let report = self
            .client
            .get_report::<LossReport>("loss", &parameters)
            .await;
        if let Err(ClientError::Status { code, .. }) = &report
            && code == "NoSuchResource"
        {
            return Ok(None);
        }
        let report =
            report.context("the gateway cannot tell which bytes are lost; it needs a quorum")?;
        Ok(Some(report.is_lost))
    }
}

/// Splits `range` of the file that `stat` describes at the boundaries of its blocks.
fn split_blocks(stat: &StatReport, range: Range<u64>) -> Vec<Range<u64>> {
    let (mut blocks, mut stripe_start, mut offset) = (Vec::new(), 0, range.start);
    for &geometry in &stat.stripes {
        let [start, end] =
            [range.start, range.end].map(|bound| bound.saturating_sub(stripe_start) as usize);
        for (_, bytes) in StripeLayout::new(stat.profile, geometry).iter_blocks(start..end) {
            blocks.push(offset..offset + bytes.len() as u64);
            offset += bytes.len() as u64;
        }
        stripe_start += geometry.length();
    }
    blocks
}
