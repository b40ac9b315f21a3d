//! Which local checks restore a slot.
//!
//! A local check with a single loss restores that slot, which can leave another check with a single
//! loss. Losses that no such sequence reaches need `symbol_count` independent rows.

use std::collections::BTreeMap;

use clast_codec::{Layout, SlotSet};

use super::helper_order::Helper;
use super::{Target, get_site};
use crate::{SiteId, Topology, Volume};

/// The helpers that produce a row through local checks alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LocalRepair {
    /// The last check, which contains the row's slot.
    pub check: SlotSet,
    /// The other slots of `check`, or in place of a lost one the helpers that restore it.
    pub helper_slots: SlotSet,
}

/// Returns the repair of `target` that visits the fewest sites, and then has the fewest helpers.
/// It uses no quarantined helper.
pub(super) fn find_local_repair(
    layout: Layout,
    topology: &Topology,
    volume: &Volume,
    helpers: &[Helper],
    target: &Target,
) -> Option<LocalRepair> {
    let (mut inputs, mut site_slots) = (BTreeMap::new(), BTreeMap::<SiteId, SlotSet>::new());
    for helper in helpers.iter().filter(|helper| !helper.is_quarantined) {
        let slot = helper.slot.as_usize();
        inputs.insert(slot, SlotSet::from_iter([slot]));
        site_slots.entry(helper.site).or_default().insert(slot);
    }
    let target_site = get_site(topology, target.node);
    site_slots.retain(|&site, _| Some(site) != target_site);
    let get_cost = |helper_slots: SlotSet| {
        let sites = site_slots
            .values()
            .filter(|&&slots| !(slots & helper_slots).is_empty());
        (sites.count(), helper_slots.len())
    };
    // `inputs` gains the cheapest slot that a check restores, until there is none.
    while let Some((slot, helper_slots)) = (layout.iter_local_checks())
        .filter_map(|check| {
            let slot = check.iter().find(|slot| !inputs.contains_key(slot))?;
            Some((slot, collect_inputs(&inputs, check, slot)?))
        })
        .min_by_key(|&(_, helper_slots)| get_cost(helper_slots))
    {
        inputs.insert(slot, helper_slots);
    }
    // A fresh row is in the span of its group only, which is the first check. Any slots of a check but
    // one span it, so the old holder can replace a lost neighbour.
    let slot = target.slot.as_usize();
    let is_fresh = target.row != volume.matrix.row(slot);
    let checks = layout
        .iter_local_checks()
        .filter(|check| check.contains(slot));
    (checks.take(if is_fresh { 1 } else { usize::MAX }))
        .flat_map(|check| {
            [slot]
                .into_iter()
                .chain(check.iter())
                .map(move |omitted| (check, omitted))
        })
        .filter_map(|(check, omitted)| {
            let helper_slots = collect_inputs(&inputs, check, omitted)?;
            Some(LocalRepair {
                check,
                helper_slots,
            })
        })
        .min_by_key(|repair| get_cost(repair.helper_slots))
}

/// Returns the union of the `inputs` of the slots of `check` other than `omitted`, if all have one.
fn collect_inputs(
    inputs: &BTreeMap<usize, SlotSet>,
    check: SlotSet,
    omitted: usize,
) -> Option<SlotSet> {
    (check.iter().filter(|&slot| slot != omitted)).try_fold(SlotSet::EMPTY, |union, slot| {
        Some(union | *inputs.get(&slot)?)
    })
}
