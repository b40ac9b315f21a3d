//! Enforcement of I3, so that a planner with a stale view or a bug cannot commit a bad placement.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;
use clast_planner::{Node, NodeId, SiteId, get_site_slot_limit, is_site_limit_strict};
use clast_raft::ReadView;
use clast_rpc::FormatVersion;

use super::nodes::load_node;
use super::schema::{RETIRED_NODES, SITES};
use crate::Rejection;
use crate::error::Outcome;

fn reject_placement(reason: String) -> Outcome<()> {
    Err(Rejection::InvalidPlacement(reason).into())
}

/// Checks that `holders` are distinct and within the limit for each site.
///
/// A volume placed when the cluster had fewer sites may exceed the limit. It must stay repairable,
/// so a site may keep as many slots as it has in `previous_holders`.
pub(super) fn check_placement(
    view: &ReadView,
    profile: Profile,
    holders: &[NodeId],
    previous_holders: &[NodeId],
) -> Outcome<()> {
    let mut distinct_holders = BTreeSet::new();
    if let Some(node) = holders.iter().find(|&node| !distinct_holders.insert(node)) {
        return reject_placement(format!("node {node} would hold two slots"));
    }
    let sites = SITES.scan_all(view, ())?;
    let member_counts = Vec::from_iter(sites.iter().map(|site| site.member_count));
    let limit = get_site_slot_limit(profile, member_counts.iter().copied());
    if view.get_format_version() >= FormatVersion::V16
        && !is_site_limit_strict(profile, member_counts)
    {
        return Ok(());
    }
    let previous_counts = count_slots_by_site(view, previous_holders)?;
    for (site, count) in count_slots_by_site(view, holders)? {
        if count > limit.max(previous_counts.get(&site).copied().unwrap_or(0)) {
            return reject_placement(format!(
                "site {site} would hold {count} slots; the limit is {limit}"
            ));
        }
    }
    Ok(())
}

fn count_slots_by_site(view: &ReadView, holders: &[NodeId]) -> Outcome<BTreeMap<SiteId, usize>> {
    let mut counts = BTreeMap::new();
    for &holder in holders {
        // In format 1, a second recovery could name a retired placeholder as a holder.
        let is_retired = view.get_format_version() >= FormatVersion::V2
            && RETIRED_NODES.contains(view, holder)?;
        if !is_retired {
            *counts.entry(load_node(view, holder)?.site).or_default() += 1;
        }
    }
    Ok(counts)
}

/// Checks that each of `nodes`, which are about to receive data, satisfies `is_eligible`.
pub(super) fn check_recipients(
    view: &ReadView,
    nodes: impl IntoIterator<Item = NodeId>,
    is_eligible: impl Fn(&Node) -> bool,
) -> Outcome<()> {
    for id in nodes {
        if RETIRED_NODES.contains(view, id)? {
            return reject_placement(format!("node {id} is retired"));
        }
        let node = load_node(view, id)?;
        if !is_eligible(&node) {
            return reject_placement(format!(
                "node {} is draining, removed or quarantined",
                node.name
            ));
        }
    }
    Ok(())
}
