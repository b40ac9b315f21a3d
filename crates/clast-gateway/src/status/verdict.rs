//! Whether the data is safe, and what the operator should do. `clast status` and the status page
//! both show these sentences.

use std::time::Duration;

use clast_runtime::names::format_names;

use super::StatusReport;
use super::actions::list_actions;
use super::summary::{Loss, Safety, Verdict};
use super::warnings::list_warnings;

/// A volume or a quorum that has lost redundancy is at risk below this margin.
pub(super) const MIN_SAFE_MARGIN: i64 = 2;

impl Safety {
    pub(super) const ALL: [Self; 5] = [
        Self::Safe,
        Self::Degraded,
        Self::AtRisk,
        Self::Unreadable,
        Self::Unknown,
    ];

    /// Classifies a `margin` that is below the profile's tolerance.
    fn from_reduced_margin(margin: i64) -> Self {
        if margin < MIN_SAFE_MARGIN {
            Self::AtRisk
        } else {
            Self::Degraded
        }
    }
}

/// One reason for a verdict.
type Assessment = (Safety, String);

impl Verdict {
    pub(super) fn for_unknown_state(explanation: String, actions: Vec<String>) -> Self {
        Self {
            headline: format_headline(Safety::Unknown, Loss::None),
            explanation,
            actions,
            ..Self::default()
        }
    }

    pub(super) fn new(report: &StatusReport, repair_delay: Duration) -> Self {
        let assessments = [
            assess_availability(report),
            Some(assess_volumes(report)),
            assess_repair(report),
            assess_quorums(report),
            assess_replicas(report),
        ];
        let (levels, mut sentences): (Vec<_>, Vec<_>) = assessments.into_iter().flatten().unzip();
        let risk = levels.into_iter().max().unwrap_or_default();
        let (loss, loss_sentence) = assess_loss(report);
        let safety = match loss {
            Loss::Unacknowledged => risk.max(Safety::Unreadable),
            _ => risk,
        };
        // The sentence about unavailable metadata qualifies all others.
        let index = usize::from(risk == Safety::Unknown);
        sentences.splice(index..index, loss_sentence);
        Self {
            safety,
            risk,
            loss,
            headline: format_headline(risk, loss),
            warnings: list_warnings(report),
            explanation: sentences.join(" "),
            actions: list_actions(report, safety, repair_delay),
        }
    }
}

fn format_headline(risk: Safety, loss: Loss) -> String {
    let subject = match loss {
        Loss::None => "The data",
        _ => "The remaining data",
    };
    match (risk, loss) {
        (Safety::Unknown, _) => "The state of the data is unknown".into(),
        (Safety::AtRisk, Loss::Unacknowledged) => {
            "Some data is unreadable, and more is at risk".into()
        }
        (Safety::Unreadable, _) | (_, Loss::Unacknowledged) => "Some data is unreadable".into(),
        (Safety::AtRisk, _) => format!("{subject} is at risk"),
        (Safety::Degraded, _) => format!("{subject} is safe, with reduced redundancy"),
        (Safety::Safe, _) => format!("{subject} is safe"),
    }
}

fn assess_loss(report: &StatusReport) -> (Loss, Option<String>) {
    let (durability, total) = (&report.durability, report.volume_count);
    match (
        durability.count_unacknowledged_volumes(),
        durability.acknowledged_volume_count,
    ) {
        (0, 0) => (Loss::None, None),
        (0, count) => (
            Loss::Acknowledged,
            Some(format!(
                "A loss of data in {count} of {total} volumes is acknowledged."
            )),
        ),
        (count, _) => (
            Loss::Unacknowledged,
            Some(format!(
                "Too few slots are usable in {count} of {total} volumes."
            )),
        ),
    }
}

fn assess_availability(report: &StatusReport) -> Option<Assessment> {
    if !report.is_metadata_available() {
        let sentence = "The metadata does not answer. Last known state:";
        return Some((Safety::Unknown, sentence.into()));
    }
    if report.has_lost_history() {
        let sentence = "The metadata is older than the slot files; run `clast cluster recover`. As far as it knows:";
        return Some((Safety::Unknown, sentence.into()));
    }
    let groups = report
        .raft_groups
        .iter()
        .filter(|group| group.query_error.is_some());
    let names = format_names(groups.map(|group| &group.name))?;
    Some((Safety::Unknown, format!("Queries of {names} fail.")))
}

fn assess_volumes(report: &StatusReport) -> Assessment {
    let margin = report.durability.min_readable_loss_margin;
    let unit = match report.durability.unreadable_volume_count {
        0 => "volume",
        _ => "decodable chunk",
    };
    if margin == report.profile.tolerance() as i64 {
        (
            Safety::Safe,
            format!("Every {unit} survives the loss of any {margin} of its nodes."),
        )
    } else if margin > 0 {
        (
            Safety::from_reduced_margin(margin),
            format!("The weakest {unit} survives the loss of any {margin} more of its nodes."),
        )
    } else {
        let sentence = match report.durability.unreadable_volume_count {
            0 => "Every volume is readable, but one more node loss may change that.",
            _ => "One more node loss may make more data unreadable.",
        };
        (Safety::AtRisk, sentence.into())
    }
}

fn assess_repair(report: &StatusReport) -> Option<Assessment> {
    let (count, total) = (report.unrepairable_volume_count, report.volume_count);
    (count > 0).then(|| {
        (
            Safety::AtRisk,
            format!("The repair of {count} of {total} volumes fails."),
        )
    })
}

fn assess_quorums(report: &StatusReport) -> Option<Assessment> {
    let (group, margin) = report.find_weakened_group()?;
    let sentence = match margin {
        1.. => format!("{} can lose only {margin} more of its voters.", group.name),
        _ => format!("{} cannot lose another voter.", group.name),
    };
    Some((
        Safety::from_reduced_margin(margin),
        format!("The Raft group {sentence}"),
    ))
}

fn assess_replicas(report: &StatusReport) -> Option<Assessment> {
    let names = format_names(report.list_damaged_replica_nodes())?;
    Some((
        Safety::Degraded,
        format!("A metadata replica is damaged, stalled or out of space on {names}."),
    ))
}
