//! Advances the committed lengths of all open volumes with one Raft proposal at a time.

use std::sync::Arc;

use clast_metadata::{LengthAdvance, MetadataError};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::worker::TaskGroup;
use tokio::sync::{mpsc, oneshot};

use super::WriteError;

type Request = (LengthAdvance, oneshot::Sender<Result<bool, WriteError>>);

/// A handle to the task that batches length commits.
#[derive(Clone)]
pub(super) struct Committer {
    /// Holds at most one request per open volume.
    requests: mpsc::UnboundedSender<Request>,
}

impl Committer {
    pub(super) fn start(cluster: &Arc<ClusterHandle>, tasks: &TaskGroup) -> Self {
        let (requests, receiver) = mpsc::unbounded_channel();
        tasks.spawn(commit_batches(Arc::clone(cluster), receiver));
        Self { requests }
    }

    /// Returns `true` once `advance` is committed, or `false` if its volume was sealed first.
    pub(super) async fn commit_length(&self, advance: LengthAdvance) -> Result<bool, WriteError> {
        let (reply, response) = oneshot::channel();
        // A failed send drops `reply`, which is reported below.
        let _ = self.requests.send((advance, reply));
        let describe_shutdown = |_| WriteError::Unavailable("the gateway is shutting down".into());
        response.await.map_err(describe_shutdown)?
    }
}

async fn commit_batches(
    cluster: Arc<ClusterHandle>,
    mut requests: mpsc::UnboundedReceiver<Request>,
) {
    let mut batch = Vec::new();
    while requests.recv_many(&mut batch, usize::MAX).await > 0 {
        let (advances, replies): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let result = (cluster.metadata)
            .advance_committed_lengths(cluster.session, advances)
            .await;
        for (index, reply) in replies.into_iter().enumerate() {
            let _ = reply.send(match &result {
                Ok(verdicts) => Ok(verdicts.get(index) == Some(&true)),
                Err(MetadataError::Rejected(_)) => Ok(false),
                Err(error) => Err(WriteError::Unavailable(error.to_string())),
            });
        }
    }
}
