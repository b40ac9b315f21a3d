//! Shares one leadership confirmation between concurrent linearizable reads.
//!
//! A confirmation is a heartbeat to every voter. A read may only use one that starts after the read
//! arrived, so it joins the next round, and rounds are spaced to bound their cost. Leases would be
//! cheaper, but would make safety depend on clocks.

use std::time::Duration;

use openraft::ReadPolicy;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::Raft;
use crate::protocol::Refusal;

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct ReadBarrier(mpsc::UnboundedSender<oneshot::Sender<Result<(), Refusal>>>);

impl ReadBarrier {
    pub(super) fn start(raft: Raft) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<oneshot::Sender<_>>();
        tokio::spawn(async move {
            let mut waiters = Vec::new();
            while receiver.recv_many(&mut waiters, usize::MAX).await > 0 {
                let start_time = Instant::now();
                let result = raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
                let result = result.map(drop).map_err(Refusal::from_transient);
                for waiter in waiters.drain(..) {
                    // A cancelled read has dropped its receiver.
                    let _ = waiter.send(result.clone());
                }
                sleep_until(start_time + MIN_ROUND_INTERVAL).await;
            }
        });
        Self(sender)
    }

    /// Waits until the local state includes every command that was committed before the call.
    pub(crate) async fn wait_until_current(&self) -> Result<(), Refusal> {
        let (sender, receiver) = oneshot::channel();
        self.0.send(sender).map_err(Refusal::from_transient)?;
        receiver.await.map_err(Refusal::from_transient)?
    }
}
