//! Whether the data is safe, and what the operator should do. `clast status` and the status page
//! both show these sentences.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::actions::list_actions;
use super::warnings::list_warnings;
use super::{StatusReport, format_names};

/// A volume or a quorum that has lost redundancy is at risk below this margin.
pub(super) const MIN_SAFE_MARGIN: i64 = 2;

/// The conclusion of a [`StatusReport`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// The worse of `risk` and, while a loss is not acknowledged, [`Safety::Unreadable`].
    pub safety: Safety,
    /// The state of the weakest readable chunk or Raft group. It is never [`Safety::Unreadable`].
    #[serde(default)]
    pub risk: Safety,
    /// Whether any chunk is unreadable.
    #[serde(default)]
    pub loss: Loss,
    /// A few words for `risk` and `loss`.
    pub headline: String,
    /// Site outages, refused uploads, and the sites that the cluster cannot lose.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// The reasons for `risk` and `loss`.
    pub explanation: String,
    /// What to do, most urgent first.
    pub actions: Vec<String>,
}

/// Whether the usable slots fail to decode any chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// Every chunk can be decoded.
    #[default]
    None,
    /// An operator has acknowledged every chunk that cannot.
    Acknowledged,
    /// Some undecodable chunk is not acknowledged.
    Unacknowledged,
}

/// The state of the weakest volume or Raft group, in ascending order of severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Safety {
    /// Every volume and every quorum survives as many losses as the profile tolerates.
    Safe,
    /// Some redundancy is missing.
    Degraded,
    /// Redundancy is missing, and at most one more loss is proven harmless or its repair fails.
    AtRisk,
    /// The usable slots cannot decode some chunk.
    Unreadable,
    /// A Raft group has no leader, or fails a query.
    #[default]
    Unknown,
}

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

impl fmt::Display for Safety {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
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
        _ => "remaining chunk",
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
        (
            Safety::AtRisk,
            format!("Every {unit} is readable, but one more node loss may change that."),
        )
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
