//! The method through which gateways publish a node's metrics.
//!
//! A node sends numbers and never metric names or labels, so it cannot forge another's series.

use std::collections::BTreeMap;

use clast_planner::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{ClassCounters, IoClass, NodeReport, SlotError};

/// Asks for a node's counters. Answered before the node is ready too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetMetrics;
define_method!(GetMetrics => Result<NodeMetrics, SlotError>,
    id: 390, lane: Control, caller: Gateway, cancellable: false);

/// The answer to [`GetMetrics`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeMetrics {
    pub report: NodeReport,
    pub operations: BTreeMap<Operation, OperationCounters>,
    pub times: NodeTimes,
    /// One entry for each of `report.directories`.
    pub disk_queues: Vec<BTreeMap<IoClass, ClassCounters>>,
    /// The slot files that were reported as lost since this boot.
    #[serde(default)]
    pub lost_slot_count: u64,
}

/// The times that decide whether a node's certificate and the gateways' tickets are accepted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeTimes {
    pub now: Timestamp,
    pub certificate_expiry: Timestamp,
}

/// A class of methods.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    Read,
    Append,
    Audit,
    Recode,
    Deliver,
    #[serde(other)]
    Other,
}

impl std::fmt::Display for Operation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Totals over the requests that finished since this boot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OperationCounters {
    pub request_count: u64,
    pub error_count: u64,
    pub duration_seconds: f64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
}
