//! What follows from the conditions that gateways report with their leases.

use clast_planner::{GatewayId, Timestamp};

use crate::{ClusterView, GatewayRecord};

/// A repair can avoid this many nodes that its coordinator cannot reach.
const TOLERATED_UNREACHABLE_NODE_COUNT: usize = 1;

impl ClusterView {
    /// Iterates over the gateways that divide the background work: the live ones, except those that
    /// reach fewer nodes than the best of them.
    pub fn iter_working_gateways(&self) -> impl Iterator<Item = GatewayId> {
        let get_count = |record: &GatewayRecord| {
            (record.condition.as_ref()).map_or(0, |condition| condition.unreachable_node_count)
        };
        let min_count = self.iter_live_records().map(get_count).min().unwrap_or(0);
        self.iter_live_records()
            .filter(move |record| get_count(record) - min_count <= TOLERATED_UNREACHABLE_NODE_COUNT)
            .map(|record| record.session.gateway)
    }

    /// Returns the earliest of `now` and the clocks of the live gateways, so that no single wrong
    /// clock makes something expire early. Before format 16, that is `now`.
    pub fn get_earliest_time(&self, now: Timestamp) -> Timestamp {
        let conditions = || (self.iter_live_records()).map(|record| record.condition.as_ref());
        if conditions().all(|condition| condition.is_none()) {
            return now;
        }
        // A gateway that has just registered has not reported its clock yet.
        let times =
            conditions().map(|condition| condition.map_or(Timestamp(0), |entry| entry.time));
        times.fold(now, Timestamp::min)
    }

    fn iter_live_records(&self) -> impl Iterator<Item = &GatewayRecord> {
        self.gateways().filter(|record| record.is_live)
    }
}
