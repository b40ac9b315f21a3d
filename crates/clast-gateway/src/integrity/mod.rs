//! Finds damaged and forged fragments, and records the evidence. docs/integrity.md has the rules.
//!
//! | Module | Job |
//! |---|---|
//! | `inspection` | Audit a range of an active slot, and commit what is wrong with it |
//! | `findings` | Log, count and commit findings; impose and lift quarantine |
//! | `scrub`, `scrub_schedule` | Inspect every slot once per interval, or on request |
//! | `report` | The documents of the admin API |

mod findings;
mod inspection;
mod report;
mod scrub;
mod scrub_schedule;

use std::sync::Arc;

pub use clast_metadata::FindingKind;

pub(crate) use self::findings::{FindingCounters, ObservedSlot};
pub use self::report::{
    FindingReport, FindingsReport, QuarantineReport, QuarantineRequest, ScrubReport,
    describe_findings, describe_scrub,
};
use crate::context::Context;

/// Starts the scrub, which stops at shutdown.
pub(crate) fn spawn(context: &Arc<Context>) {
    context
        .finding_counters
        .register_metrics(&mut context.metrics.lock());
    context.spawn(scrub::run_scrubber(Arc::clone(context)));
}
