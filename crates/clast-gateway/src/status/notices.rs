//! Advice for the operator that does not change the verdict.

use clast_metadata::ClusterView;
use serde::{Deserialize, Serialize};

use super::slow_nodes::describe_slow_nodes;
use crate::activation::describe_pending_activation;
use crate::context::Context;
use crate::membership::describe_maintenance;
use crate::recovery::{describe_lost_history, describe_unreconciled_volumes};
use crate::release::describe_marked_volumes;
use crate::waveform::marks::{describe_undecided_marks, describe_unreviewed_marks};

/// Returns the message of a notice while it applies. Runs on a blocking thread.
type DescribeNotice = fn(&Context, &ClusterView) -> Option<String>;

/// The `kind` of the only notice that changes the verdict.
pub const LOST_HISTORY_KIND: &str = "lost_history";

/// The `kind` of each notice, and its source.
const NOTICE_SOURCES: &[(&str, DescribeNotice)] = &[
    (LOST_HISTORY_KIND, describe_lost_history),
    ("maintenance", |_, view| describe_maintenance(view)),
    ("pending_activation", describe_pending_activation),
    ("slow_nodes", describe_slow_nodes),
    ("waveform_review", describe_unreviewed_marks),
    ("waveform_recovery", describe_undecided_marks),
    ("unreconciled_volumes", describe_unreconciled_volumes),
    ("unreferenced_ranges", describe_marked_volumes),
];

/// Advice for the operator that does not change the verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    /// A stable identifier in snake case.
    pub kind: String,
    /// Whole sentences.
    pub message: String,
}

pub(super) fn list_notices(context: &Context, view: &ClusterView) -> Vec<Notice> {
    let notices = NOTICE_SOURCES.iter().filter_map(|&(kind, describe)| {
        let kind = kind.to_owned();
        describe(context, view).map(|message| Notice { kind, message })
    });
    notices.collect()
}
