//! Finds damaged and forged fragments, and records the evidence. docs/integrity.md has the rules.
//!
//! | Module | Job |
//! |---|---|
//! | `inspection` | Audit a range of an active slot, and commit what is wrong with it |
//! | `findings` | Log, count and commit findings; impose and lift quarantine |
//! | `scrub`, `scrub_schedule`, `scrub_request` | Inspect every slot once per interval, or on request |
//! | `unreadable`, `lost_ranges` | Name the files that have a chunk in an undecodable range, and what they lack |
//! | `acknowledgement` | Record the losses that an operator knows of |
//! | `report` | The documents of the admin API |

mod acknowledgement;
mod findings;
mod inspection;
mod lost_ranges;
mod report;
mod scrub;
mod scrub_request;
mod scrub_schedule;
mod unreadable;

use std::sync::Arc;

pub use clast_metadata::FindingKind;

pub(crate) use self::acknowledgement::VolumeLoss;
pub use self::acknowledgement::{AcknowledgementError, AcknowledgementRequest};
pub(crate) use self::findings::{FindingCounters, ObservedSlot};
pub(crate) use self::inspection::inspect_file;
pub(crate) use self::report::describe_retained_files;
pub use self::report::{
    FindingReport, FindingsReport, QuarantineReport, QuarantineRequest, RetainedFileReport,
    ScrubReport, describe_findings, describe_scrub,
};
pub use self::scrub_request::{ScrubError, ScrubTarget};
pub(crate) use self::unreadable::MAX_CONCURRENT_LOOKUP_COUNT;
pub use self::unreadable::{UnreadableFile, UnreadableFileCursor, UnreadableFilePage};
use crate::context::Context;

/// Starts the scrub and the expiry of acknowledgements, which stop at shutdown.
pub(crate) fn spawn(context: &Arc<Context>) {
    context
        .finding_counters
        .register_metrics(&mut context.metrics.lock());
    context.spawn(acknowledgement::expire_acknowledgements(context.clone()));
    context.spawn_after_history_check(scrub::run_scrubber(Arc::clone(context)));
}
