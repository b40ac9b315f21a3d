//! Ends the wait of a write for a holder that is listed as up, but that this gateway cannot reach.
//!
//! No retry through this gateway would get an answer, so the write stores the chunk again on other
//! nodes. That is no evidence of damage (I11): nothing is reported, and an inspection stays unknown.

use std::time::Duration;

use clast_planner::{Node, Volume};
use clast_runtime::peers::{PeerHealth, Role};

use crate::holders::UnknownRedundancy;

/// Every query gets at least this long, whatever is known about its holder.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A holder is unreachable once it has answered no probe for this long.
const UNREACHABLE_DURATION: Duration = Duration::from_secs(5);

/// Decides which holders a write does not wait for.
pub struct HolderMonitor {
    pub(crate) peer_health: PeerHealth,
}

impl HolderMonitor {
    /// Creates a monitor that shares the probes of `peer_health`.
    pub fn new(peer_health: PeerHealth) -> Self {
        Self { peer_health }
    }

    /// Returns whether a holder of `volume` has stopped answering any request of this gateway.
    pub(crate) fn has_suspect_holder(&self, volume: &Volume) -> bool {
        (volume.slots.iter()).any(|slot| self.peer_health.is_suspect(slot.node, slot.generation))
    }

    /// Returns the result of `query`, or `None` if `holder` is unreachable.
    pub(crate) async fn query_if_reachable<T>(
        &self,
        holder: &Node,
        query: impl Future<Output = Result<T, UnknownRedundancy>>,
    ) -> Result<Option<T>, UnknownRedundancy> {
        tokio::select! {
            biased;
            result = query => match result {
                Err(error) if error.is_silent => {
                    // It may still answer probes, for example over a path that drops long packets.
                    self.peer_health.record_failure(holder.id, Role::Verifier);
                    Ok(None)
                }
                result => result.map(Some),
            },
            () = self.wait_until_unreachable(holder) => Ok(None),
        }
    }

    async fn wait_until_unreachable(&self, holder: &Node) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if self.peer_health.get_suspect_duration(holder.id) >= Some(UNREACHABLE_DURATION)
                || self.peer_health.has_failed(holder.id, Role::Verifier)
            {
                return;
            }
            self.peer_health.start_probing(holder);
        }
    }
}
