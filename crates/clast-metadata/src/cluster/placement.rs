//! Enforcement of I3, so that a planner with a stale view or a bug cannot commit a bad placement.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;
use clast_planner::{
    Node, NodeId, SiteId, get_site_slot_limit, has_site_limit_slack, preserves_spare_nodes,
};
use clast_raft::{ReadView, Transaction};
use clast_rpc::FormatVersion;

use super::changes::{Entity, record_change};
use super::nodes::load_node;
use super::pilot_history::is_former_pilot;
use super::schema::{PROVISIONAL_SITE_LIMIT, RETIRED_NODES, SITES, VOLUME_HEADS};
use crate::Rejection;
use crate::error::Outcome;
use crate::recovery::RECOVERY_EPOCH;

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
    let member_counts = count_site_members(view)?;
    let limit = get_site_slot_limit(profile, member_counts.iter().copied());
    let may_exceed_limit = match view.get_format_version() {
        FormatVersion::V16 => !preserves_spare_nodes(profile, member_counts),
        _ => is_site_limit_provisional(view)?,
    };
    if may_exceed_limit {
        return Ok(());
    }
    check_site_limit(view, holders, previous_holders, limit)
}

/// Checks that no site has more of `holders` than `limit`, or than it has of `previous_holders`.
pub(super) fn check_site_limit(
    view: &ReadView,
    holders: &[NodeId],
    previous_holders: &[NodeId],
    limit: usize,
) -> Outcome<()> {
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

pub(super) fn count_site_members(view: &ReadView) -> Outcome<Vec<usize>> {
    let sites = SITES.scan_all(view, ())?;
    Ok(sites.iter().map(|site| site.member_count).collect())
}

fn is_site_limit_provisional(view: &ReadView) -> Outcome<bool> {
    Ok(PROVISIONAL_SITE_LIMIT.get(view, ())?.unwrap_or(false))
}

/// Accounts for a node that has joined sites of `previous_counts`.
///
/// A pilot that stores volumes without a limit must not stop writing because it has grown, so its limit
/// is provisional until it has slack. A cluster that already keeps the limit never relaxes it.
pub(super) fn update_site_limit(
    transaction: &mut Transaction,
    profile: Profile,
    previous_counts: Vec<usize>,
) -> Outcome<()> {
    if transaction.get_format_version() < FormatVersion::V17 {
        return Ok(());
    }
    let is_pilot = get_site_slot_limit(profile, previous_counts) == profile.min_slot_count()
        && !VOLUME_HEADS.scan_page(transaction, (), (), 1)?.is_empty()
        && !RECOVERY_EPOCH.contains(transaction, ())?;
    let was_provisional = is_site_limit_provisional(transaction)?;
    let is_provisional = (was_provisional || is_pilot)
        && !has_site_limit_slack(profile, count_site_members(transaction)?);
    if is_provisional != was_provisional {
        PROVISIONAL_SITE_LIMIT.put(transaction, (), &is_provisional)?;
        record_change(transaction, Entity::ProvisionalSiteLimit)?;
    }
    Ok(())
}

/// Decides once, from format 18, whether a limit that [`update_site_limit`] has never set is provisional.
pub(super) fn initialize_site_limit(
    transaction: &mut Transaction,
    profile: Profile,
) -> Outcome<()> {
    if transaction.get_format_version() < FormatVersion::V18
        || PROVISIONAL_SITE_LIMIT.contains(transaction, ())?
        || RECOVERY_EPOCH.contains(transaction, ())?
    {
        return Ok(());
    }
    let limit = get_site_slot_limit(profile, count_site_members(transaction)?);
    let is_provisional = limit < profile.min_slot_count() && is_former_pilot(transaction, profile)?;
    PROVISIONAL_SITE_LIMIT.put(transaction, (), &is_provisional)?;
    if is_provisional {
        record_change(transaction, Entity::ProvisionalSiteLimit)?;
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
