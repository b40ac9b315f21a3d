//! Recognizes a pilot that reached the site limit before format 17, which did not record that.
//!
//! A wrong guess would weaken I3, so the limit stays strict unless all evidence agrees.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;
use clast_planner::epochs::COUNTER_VALUES_PER_EPOCH;
use clast_planner::{Node, NodeId, has_site_limit_slack};
use clast_raft::ReadView;
use clast_rpc::encoding;

use super::changes::Entity;
use super::schema::{ENTITY_REVISIONS, NODES, RETIRED_NODES, SITES, VOLUMES};
use crate::error::Outcome;

/// Returns whether the cluster created its first volume in too few sites for the limit, and has never
/// had slack since.
pub(super) fn is_former_pilot(view: &ReadView, profile: Profile) -> Outcome<bool> {
    let are_too_few =
        |site_count: usize| site_count * profile.tolerance() < profile.min_slot_count();
    if !count_initial_sites(view)?.is_some_and(are_too_few) {
        return Ok(false);
    }
    let nodes = [NODES.scan_all(view, ())?, RETIRED_NODES.scan_all(view, ())?];
    let nodes = BTreeMap::from_iter(nodes.into_iter().flatten().map(|node| (node.id, node)));
    Ok(count_original_sites(view, &nodes)?.is_some_and(are_too_few)
        && !has_had_slack(profile, &nodes))
}

/// Counts the sites that precede the template matrix, which a gateway sets before the first volume.
/// Neither entity ever changes, so its revision is that of its creation.
fn count_initial_sites(view: &ReadView) -> Outcome<Option<usize>> {
    let get_revision = |entity| ENTITY_REVISIONS.get(view, &encoding::encode(&entity)[..]);
    // A group that a recovery has rebuilt shows only the order in which the nodes returned.
    let Some(template_revision) = get_revision(Entity::TemplateMatrix)?
        .filter(|&revision| revision < COUNTER_VALUES_PER_EPOCH)
    else {
        return Ok(None);
    };
    let mut site_count = 0;
    for site in SITES.scan_all(view, ())? {
        site_count += usize::from(get_revision(Entity::Site(site.name))? < Some(template_revision));
    }
    Ok(Some(site_count))
}

/// Counts the sites of those slots of the oldest volume that have not been replaced. A new volume's
/// slots get consecutive generations, and every replacement a higher one.
fn count_original_sites(view: &ReadView, nodes: &BTreeMap<NodeId, Node>) -> Outcome<Option<usize>> {
    let Some(volume) = VOLUMES.scan_page(view, (), (), 1)?.pop() else {
        return Ok(None);
    };
    let mut sites_by_base = BTreeMap::<u64, BTreeSet<_>>::new();
    for (index, slot) in (0..).zip(&volume.slots) {
        let sites = sites_by_base.entry(slot.generation.0.saturating_sub(index));
        (sites.or_default()).insert(nodes.get(&slot.node).map(|node| node.site));
    }
    Ok(sites_by_base.values().next().map(BTreeSet::len))
}

/// Repeats the joins of `nodes` in the order of their IDs, as if none had been removed.
fn has_had_slack(profile: Profile, nodes: &BTreeMap<NodeId, Node>) -> bool {
    let mut member_counts = BTreeMap::new();
    nodes.values().any(|node| {
        *member_counts.entry(node.site).or_default() += 1;
        has_site_limit_slack(profile, member_counts.values().copied().collect())
    })
}
