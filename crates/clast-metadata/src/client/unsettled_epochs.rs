//! Lists and settles the write epochs in which a gateway may hold chunks. Earlier formats than 17 have none.

use super::{MetadataClient, Result, Transport};
use crate::OwnedEpoch;
use crate::cluster::unsettled_epochs::{ListUnsettledEpochs, SettleEpochs};

impl<T: Transport> MetadataClient<T> {
    /// Returns the epochs of all sessions that have not been settled.
    pub async fn list_unsettled_epochs(&self) -> Result<Vec<OwnedEpoch>> {
        self.query_cluster(ListUnsettledEpochs {}).await
    }

    /// Records that `epochs` need no search for unreferenced chunks.
    pub async fn settle_epochs(&self, epochs: Vec<OwnedEpoch>) -> Result<()> {
        if epochs.is_empty() {
            return Ok(());
        }
        self.propose_to_cluster(SettleEpochs { epochs }).await
    }
}
