//! Advice for the operator that does not change the verdict.

use clast_maintenance::membership::describe_maintenance;
use clast_maintenance::release::describe_marked_volumes;
use clast_metadata::ClusterView;
use clast_recovery::{describe_key_conflicts, describe_unreconciled_volumes};
use clast_waveform::marks::{describe_undecided_marks, describe_unreviewed_marks};
use serde::{Deserialize, Serialize};

use super::StatusReporter;
use super::slow_nodes::describe_slow_nodes;
use crate::activation::describe_pending_activation;

/// Returns the message of a notice while it applies. Runs on a blocking thread.
type DescribeNotice = fn(&StatusReporter, &ClusterView) -> Option<String>;

/// The `kind` of the only notice that changes the verdict.
pub const LOST_HISTORY_KIND: &str = "lost_history";

/// The `kind` of each notice, and its source.
const NOTICE_SOURCES: &[(&str, DescribeNotice)] = &[
    (LOST_HISTORY_KIND, |status, _| {
        status.history.format_lost_history()
    }),
    ("maintenance", |_, view| describe_maintenance(view)),
    ("pending_activation", |status, view| {
        describe_pending_activation(&status.cluster, view)
    }),
    ("slow_nodes", |status, view| {
        describe_slow_nodes(&status.cluster, &status.peer_health, view.topology())
    }),
    ("waveform_review", |_, view| describe_unreviewed_marks(view)),
    ("waveform_recovery", |_, view| {
        describe_undecided_marks(view)
    }),
    ("unreconciled_volumes", |status, view| {
        describe_unreconciled_volumes(&status.wait_reasons, view)
    }),
    ("key_conflicts", |_, view| describe_key_conflicts(view)),
    ("unreferenced_ranges", |status, view| {
        describe_marked_volumes(status.cluster.profile, view)
    }),
    ("unchecked_history", |status, _| {
        status.history.format_inconclusive_history()
    }),
];

/// Advice for the operator that does not change the verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    /// A stable identifier in snake case.
    pub kind: String,
    /// Whole sentences.
    pub message: String,
}

pub(super) fn list_notices(status: &StatusReporter, view: &ClusterView) -> Vec<Notice> {
    let notices = NOTICE_SOURCES.iter().filter_map(|&(kind, describe)| {
        let kind = kind.to_owned();
        describe(status, view).map(|message| Notice { kind, message })
    });
    notices.collect()
}
