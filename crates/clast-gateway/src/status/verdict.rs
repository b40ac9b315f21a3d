//! Whether the data is safe, and what the operator should do. `clast status` and the status page
//! both show these sentences.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{NodeReport, StatusReport};

const MAX_LISTED_NAME_COUNT: usize = 5;
const MIN_FREE_SPACE_PERCENT: u64 = 10;

/// The conclusion of a [`StatusReport`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// The state of the weakest volume.
    pub safety: Safety,
    /// A few words for `safety`.
    pub headline: String,
    /// The reason for `safety`.
    pub explanation: String,
    /// What to do, most urgent first.
    pub actions: Vec<String>,
}

/// The state of the weakest volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Safety {
    /// Every volume has its full loss margin.
    Safe,
    /// Some redundancy is missing.
    Degraded,
    /// Redundancy is missing, and at most one more loss is proven harmless.
    AtRisk,
    /// The usable slots cannot decode some chunk.
    Unreadable,
    /// The `cluster` group did not answer, or a catalog shard has lost its quorum.
    #[default]
    Unknown,
}

impl Verdict {
    pub(super) fn new(report: &StatusReport, repair_delay: Duration) -> Self {
        let (safety, explanation) = explain_safety(report);
        let headline = match safety {
            Safety::Safe => "The data is safe",
            Safety::Degraded => "The data is safe, with reduced redundancy",
            Safety::AtRisk => "The data is at risk",
            Safety::Unreadable => "Some data is unreadable",
            Safety::Unknown => "The state of the data is unknown",
        };
        let mut actions = Vec::from_iter(advise_on_quorum(report));
        if matches!(
            safety,
            Safety::AtRisk | Safety::Unreadable | Safety::Unknown
        ) {
            actions.push("Do not stop, wipe or remove any node, even one that is down.".into());
        }
        actions.extend(advise_on_nodes(report, repair_delay));
        actions.extend(advise_on_repair(report));
        actions.extend(advise_on_space(report));
        actions.extend(advise_on_scrub(report));
        Self {
            safety,
            headline: headline.into(),
            explanation,
            actions,
        }
    }
}

fn explain_safety(report: &StatusReport) -> (Safety, String) {
    let (margin, tolerance) = (
        report.durability.min_loss_margin,
        report.profile.tolerance(),
    );
    let (safety, explanation) = match report.durability.unreadable_volume_count {
        count @ 1.. => (
            Safety::Unreadable,
            format!(
                "Too few slots are usable in {count} of {} volumes.",
                report.volume_count
            ),
        ),
        _ if margin == tolerance as i64 => (
            Safety::Safe,
            format!("Every volume survives the loss of any {margin} of its nodes."),
        ),
        _ if margin > 0 => (
            if margin > 1 {
                Safety::Degraded
            } else {
                Safety::AtRisk
            },
            format!("The weakest volume survives the loss of any {margin} more of its nodes."),
        ),
        _ => (
            Safety::AtRisk,
            "Every volume is readable, but one more node loss may change that.".into(),
        ),
    };
    if is_metadata_available(report) {
        return (safety, explanation);
    }
    let explanation = format!("The metadata does not answer. Last known state: {explanation}");
    (Safety::Unknown, explanation)
}

/// Only a leader proves a quorum: voters that are up may have lost their replicas.
fn is_metadata_available(report: &StatusReport) -> bool {
    report.is_current && report.iter_leaderless_groups().next().is_none()
}

fn advise_on_quorum(report: &StatusReport) -> Option<String> {
    let groups = report.iter_leaderless_groups();
    let names = format_names(groups.map(|group| &group.name))
        .or_else(|| (!report.is_current).then(|| "cluster".into()))?;
    Some(format!(
        "Restore the metadata quorum ({names}): check this gateway's network and restart the \
         voters. Only if most of them are destroyed, see `clast cluster recover --help`."
    ))
}

fn advise_on_nodes(report: &StatusReport, repair_delay: Duration) -> impl Iterator<Item = String> {
    let find_nodes = |predicate: fn(&&NodeReport) -> bool| {
        format_names(report.nodes.iter().filter(predicate).map(|node| &node.name))
    };
    let stopped_gateways = report.gateways.iter().filter(|gateway| !gateway.is_up);
    let slot_count = report.profile.slot_count();
    let missing_count = slot_count.saturating_sub(report.writable_node_count);
    [
        find_nodes(|node| !node.is_up && node.slot_count > 0).map(|names| {
            format!(
                "Restart {names} if possible. Otherwise repair begins {} after a failure, or \
                 later in a site outage.",
                humantime::format_duration(repair_delay)
            )
        }),
        (missing_count > 0).then(|| {
            format!(
                "Writes need {slot_count} live nodes with free space: restart or add at least \
                 {missing_count}."
            )
        }),
        find_nodes(|node| node.is_quarantined).map(|names| {
            format!("Inspect {names}, in quarantine. `clast integrity findings` says why.")
        }),
        find_nodes(|node| !node.is_up && node.slot_count == 0)
            .filter(|_| is_metadata_available(report))
            .map(|names| {
                format!(
                    "No data depends on {names}. Restart each, or run `clast cluster remove NAME`."
                )
            }),
        format_names(stopped_gateways.map(|gateway| &gateway.name)).map(|names| {
            format!("Restart {names} if clients still use it, or run `clast cluster remove NAME`.")
        }),
    ]
    .into_iter()
    .flatten()
}

fn advise_on_repair(report: &StatusReport) -> Option<String> {
    let first = report.stuck_volumes.first().filter(|_| report.is_current)?;
    Some(format!(
        "Unblock the repair of volume {} ({} blocked in all): {}.",
        first.id, report.stuck_volume_count, first.reason
    ))
}

fn advise_on_scrub(report: &StatusReport) -> Option<String> {
    let (count, total) = (report.scrub.overdue_volume_count, report.volume_count);
    (count > 0)
        .then(|| format!("Run `clast scrub --wait`: it is overdue for {count} of {total} volumes."))
}

fn advise_on_space(report: &StatusReport) -> Option<String> {
    let full_nodes = report.nodes.iter().filter(|node| {
        node.is_up && node.free_bytes < node.capacity_bytes / 100 * MIN_FREE_SPACE_PERCENT
    });
    let names = format_names(full_nodes.map(|node| &node.name))?;
    Some(format!(
        "Add capacity: less than {MIN_FREE_SPACE_PERCENT}% is free on {names}."
    ))
}

/// Lists the first few of `names`, or returns `None` if there are none.
pub(crate) fn format_names<'a>(names: impl Iterator<Item = &'a String>) -> Option<String> {
    let names = Vec::from_iter(names.map(String::as_str));
    let (listed, omitted) = names.split_at(names.len().min(MAX_LISTED_NAME_COUNT));
    match omitted.len() {
        0 => (!listed.is_empty()).then(|| listed.join(", ")),
        count => Some(format!("{} and {count} more", listed.join(", "))),
    }
}
