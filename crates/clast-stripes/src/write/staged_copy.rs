//! Keeps the bytes of a staged part until the catalog has recorded the part.
//!
//! Its staging volume can be fenced and deleted before that, so this copy is never simply evicted.
//! It moves to the spool instead, because the part's own time index may be waiting for its memory.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;

use super::Writer;
use super::spool::SpoolFile;
use super::stripe::StripeData;

/// Most parts are recorded within this time after their commit, and are never spooled.
const CONTENTION_CHECK_INTERVAL: Duration = Duration::from_millis(500);

type DataSender = oneshot::Sender<StripeData>;

/// The bytes of one staged stripe, in memory or in the spool. Dropping it frees them.
pub struct StagedCopy(oneshot::Sender<DataSender>);

impl StagedCopy {
    /// Memory for a spooled copy is reserved again on the share of `access_key`.
    pub(super) fn new(writer: Arc<Writer>, data: StripeData, access_key: Arc<str>) -> Self {
        let (sender, request) = oneshot::channel();
        tokio::spawn(async move { writer.serve_staged_copy(data, &access_key, request).await });
        Self(sender)
    }

    /// Returns the bytes, or `None` if an overload has left neither memory nor the spool for them.
    pub async fn load_data(self) -> Option<StripeData> {
        let (sender, receiver) = oneshot::channel();
        self.0.send(sender).ok()?;
        receiver.await.ok()
    }
}

impl std::fmt::Debug for StagedCopy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("StagedCopy")
    }
}

impl Writer {
    async fn serve_staged_copy(
        &self,
        data: StripeData,
        access_key: &str,
        mut request: oneshot::Receiver<DataSender>,
    ) -> Option<()> {
        let file = tokio::select! {
            biased;
            sender = &mut request => return sender.ok()?.send(data).ok(),
            file = self.spool_on_contention(&data) => file?,
        };
        let (geometry, file_id) = (data.geometry(), data.file_id);
        drop(data);
        let sender = request.await.ok()?;
        let mut buffer = self.reserve_buffer(file.length(), access_key).await.ok()?;
        file.restore_buffer(&mut buffer).await.ok()?;
        let mut data = buffer.into_stripe(Some(geometry));
        data.file_id = file_id;
        sender.send(data).ok()
    }

    /// Copies `data` to the spool once a request waits for memory.
    async fn spool_on_contention(&self, data: &StripeData) -> Option<SpoolFile<'_>> {
        loop {
            tokio::time::sleep(CONTENTION_CHECK_INTERVAL).await;
            if self.memory.has_waiters() {
                return self.spool.create_file(data.list_slices()).await.ok()?;
            }
        }
    }
}
