//! Keeps a gateway's [`ClusterView`] current.
//!
//! One task owns the position in the change log. It long-polls while idle, and serves all refresh
//! requests that are waiting with one linearizable read, which starts after each of them was made.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clast_common::retry::sleep_with_jitter;
use tokio::sync::{mpsc, oneshot, watch};

use crate::client::Result;
use crate::view::MatrixInterner;
use crate::{ClusterView, MetadataClient, MetadataError, Transport};

const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Every command ends the long polls of all gateways, and their own commands grow with their number too.
/// So each gateway beyond `MAX_UNPACED_GATEWAY_COUNT` adds this to the pause between two polls.
const POLL_PAUSE_PER_GATEWAY: Duration = Duration::from_millis(4);
const MAX_UNPACED_GATEWAY_COUNT: usize = 16;
const MAX_POLL_PAUSE: Duration = Duration::from_secs(1);

type RefreshRequest = oneshot::Sender<Result<Arc<ClusterView>>>;

/// A handle to the current [`ClusterView`]. Its task stops when the last clone is dropped.
#[derive(Clone)]
pub struct ClusterWatcher {
    views: watch::Receiver<Arc<ClusterView>>,
    refresh_requests: mpsc::UnboundedSender<RefreshRequest>,
    has_rolled_back: Arc<AtomicBool>,
}

impl ClusterWatcher {
    /// Loads the cluster state and starts following its changes.
    pub async fn start<T: Transport>(client: MetadataClient<T>) -> Result<Self> {
        let (publisher, views) = watch::channel(Arc::default());
        let mut replicator = Replicator {
            client,
            view: ClusterView::default(),
            applied_index: 0,
            has_rolled_back: Arc::default(),
            interner: MatrixInterner::default(),
            publisher,
        };
        replicator.read_to_end().await?;
        let (refresh_requests, receiver) = mpsc::unbounded_channel();
        let has_rolled_back = replicator.has_rolled_back.clone();
        tokio::spawn(replicator.follow_changes(receiver));
        Ok(Self {
            views,
            refresh_requests,
            has_rolled_back,
        })
    }

    /// Returns the latest view, which may lag behind the group.
    pub fn get_view(&self) -> Arc<ClusterView> {
        Arc::clone(&self.views.borrow())
    }

    /// Returns whether a linearizable read has had a lower log index than an earlier read. The views
    /// then mix two histories.
    pub fn has_rolled_back(&self) -> bool {
        self.has_rolled_back.load(Ordering::Acquire)
    }

    /// Returns a receiver that is notified of every later view.
    pub fn subscribe(&self) -> watch::Receiver<Arc<ClusterView>> {
        let mut views = self.views.clone();
        views.mark_unchanged();
        views
    }

    /// Returns a view with every change that was committed before this call.
    pub async fn refresh(&self) -> Result<Arc<ClusterView>> {
        let (request, response) = oneshot::channel();
        // A failed send drops `request`, which fails `response`.
        let _ = self.refresh_requests.send(request);
        response
            .await
            .map_err(|_| MetadataError::Unavailable("the cluster watcher has stopped".to_owned()))?
    }
}

fn compute_poll_pause(gateway_count: usize) -> Duration {
    let paced_count = gateway_count.saturating_sub(MAX_UNPACED_GATEWAY_COUNT);
    (POLL_PAUSE_PER_GATEWAY * paced_count as u32).min(MAX_POLL_PAUSE)
}

struct Replicator<T> {
    client: MetadataClient<T>,
    /// Ahead of the published view, and inconsistent, between the pages of one read.
    view: ClusterView,
    /// The log index at which the last page was read.
    applied_index: u64,
    has_rolled_back: Arc<AtomicBool>,
    interner: MatrixInterner,
    publisher: watch::Sender<Arc<ClusterView>>,
}

impl<T: Transport> Replicator<T> {
    async fn follow_changes(mut self, mut receiver: mpsc::UnboundedReceiver<RefreshRequest>) {
        let mut requests = Vec::new();
        loop {
            let request_count = tokio::select! {
                request_count = receiver.recv_many(&mut requests, usize::MAX) => request_count,
                () = self.poll_with_backoff() => continue,
            };
            if request_count == 0 {
                return;
            }
            let result = self
                .read_to_end()
                .await
                .map(|()| Arc::clone(&self.publisher.borrow()));
            if result.is_err() {
                // Requests made during the failed read would otherwise wait for a second timeout.
                requests.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            }
            for request in requests.drain(..) {
                // The caller may have been cancelled.
                let _ = request.send(result.clone());
            }
        }
    }

    /// Cancel-safe, because each page is applied without an intervening await.
    async fn poll_with_backoff(&mut self) {
        if let Err(error) = self.poll_changes().await {
            tracing::debug!(%error, "cannot update the cluster view");
            sleep_with_jitter(RETRY_DELAY).await;
        }
        let pause = compute_poll_pause(self.view.live_gateways().count());
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }

    /// A long poll may be answered by a lagging replica. A partial read, or a poll that brings
    /// nothing new, is therefore followed by a linearizable read.
    async fn poll_changes(&mut self) -> Result<()> {
        let previous_index = self.applied_index;
        if self.is_published() {
            self.read_page(Some((previous_index, LONG_POLL_TIMEOUT)))
                .await?;
        }
        if self.applied_index == previous_index {
            self.read_to_end().await?;
        }
        Ok(())
    }

    /// Only the first page needs a quorum, because each later one is read at no lower log index.
    async fn read_to_end(&mut self) -> Result<()> {
        let mut continuation = None;
        while !self.read_page(continuation).await? {
            continuation = Some((self.applied_index, Duration::ZERO));
        }
        Ok(())
    }

    /// Applies the next page, and returns whether it was the last, which publishes the view.
    async fn read_page(&mut self, long_poll: Option<(u64, Duration)>) -> Result<bool> {
        let (page, applied_index) = self
            .client
            .list_changes(self.view.revision(), long_poll)
            .await?;
        if long_poll.is_none() && applied_index < self.applied_index {
            self.has_rolled_back.store(true, Ordering::Release);
        }
        let is_last = page.is_last;
        self.view.apply_page(page, &mut self.interner)?;
        self.applied_index = applied_index;
        if is_last && !self.is_published() {
            self.publisher.send_replace(Arc::new(self.view.clone()));
        }
        Ok(is_last)
    }

    fn is_published(&self) -> bool {
        self.publisher.borrow().revision() == self.view.revision()
    }
}
