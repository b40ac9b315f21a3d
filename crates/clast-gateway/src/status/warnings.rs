//! The facts that an operator must know before any advice: outages, refused uploads and single points of failure.

use clast_runtime::names::format_names;

use super::{SiteReport, StatusReport};

/// Returns whole sentences, causes before their effects.
pub(super) fn list_warnings(report: &StatusReport) -> Vec<String> {
    let find_sites = |predicate: fn(&&SiteReport) -> bool| {
        Vec::from_iter(report.sites.iter().filter(predicate).map(|site| &site.name))
    };
    let warnings = [
        describe_outage(find_sites(|site| site.is_down)).filter(|_| report.is_current),
        describe_missing_voters(report),
        describe_refused_uploads(report),
        describe_dependency(
            find_sites(|site| site.is_needed_for_data),
            "would make data unreadable",
        ),
        describe_dependency(
            find_sites(|site| site.is_needed_for_quorum && !site.is_needed_for_data),
            "would leave the metadata without a quorum",
        ),
    ];
    warnings.into_iter().flatten().collect()
}

fn describe_outage(sites: Vec<&String>) -> Option<String> {
    Some(match &sites[..] {
        [name] => format!("The whole site {name} is down."),
        _ => format!(
            "{} whole sites are down: {}.",
            sites.len(),
            format_names(sites.iter().copied())?
        ),
    })
}

fn describe_dependency(sites: Vec<&String>, effect: &str) -> Option<String> {
    Some(match &sites[..] {
        [name] => format!("The loss of site {name} {effect}."),
        _ => format!(
            "The loss of any one of the sites {} {effect}.",
            format_names(sites)?
        ),
    })
}

/// Names the sites in which no voter answers, because no node can be marked as down without a quorum.
fn describe_missing_voters(report: &StatusReport) -> Option<String> {
    let group = report
        .iter_leaderless_groups()
        .find(|group| !group.unreachable_voters.is_empty())?;
    let sites = report.sites.iter().filter(|site| {
        let nodes = report.nodes.iter().filter(|node| node.site == site.name);
        let mut voters = nodes
            .filter(|node| group.voters.contains(&node.name))
            .peekable();
        voters.peek().is_some() && voters.all(|node| group.unreachable_voters.contains(&node.name))
    });
    let site_clause = format_names(sites.map(|site| &site.name))
        .map(|names| format!(", including all in {names}"));
    Some(format!(
        "The Raft group {} has no leader: {} of its {} voters do not answer{}.",
        group.name,
        group.unreachable_voters.len(),
        group.voters.len(),
        site_clause.unwrap_or_default()
    ))
}

fn describe_refused_uploads(report: &StatusReport) -> Option<String> {
    let (required_count, count) = (report.profile.min_slot_count(), report.writable_node_count);
    if !report.is_current {
        Some("Uploads are refused and repair has stopped until the metadata answers.".into())
    } else if !report.is_metadata_available() {
        Some(
            "Some uploads, reads and listings are refused until every Raft group has a leader."
                .into(),
        )
    } else if count < required_count {
        Some(format!(
            "Uploads are refused: they need {required_count} live nodes with free space, and there are {count}."
        ))
    } else {
        (report.write_error.as_ref()).map(|error| format!("This gateway refuses uploads: {error}."))
    }
}
