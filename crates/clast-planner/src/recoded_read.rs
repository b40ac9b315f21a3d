//! Turns the inputs of a recovery into weighted sums, where that sends fewer bytes between sites.
//!
//! A decoded symbol is a weighted sum of fragments, so a node can add up the terms of its own site.
//! The result is a fragment like any other, whose row is the same sum of its sources' rows.

use std::collections::BTreeMap;

use clast_codec::{DecodePlan, Layout, Matrix, combine_rows};

use crate::SiteId;
use crate::read::{ReadPlan, SlotStatus};

/// The terms that the slots of one site contribute to the decoded symbols.
#[derive(Clone, Debug)]
pub struct SiteSums {
    /// The sources.
    pub slots: Vec<usize>,
    /// One row for each sum, with one column for each of `slots`.
    pub weights: Vec<Vec<u8>>,
}

impl SiteSums {
    /// Returns the coefficient vector of each sum.
    pub fn compute_rows(&self, matrix: &Matrix) -> Vec<Vec<u8>> {
        let rows = Vec::from_iter(self.slots.iter().map(|&slot| matrix.row(slot)));
        let sums = self.weights.iter();
        sums.map(|weights| combine_rows(weights, &rows)).collect()
    }

    /// Gives `slot` the weight 0 in every sum.
    pub fn omit_slot(&mut self, slot: usize) {
        if let Some(column) = self.slots.iter().position(|&other| other == slot) {
            self.weights.iter_mut().for_each(|row| row[column] = 0);
        }
    }
}

/// Returns the sums of each site that has more inputs of `plan` than sums.
///
/// `get_site` returns `None` for an input that must be read as it is.
pub fn plan_site_sums(
    plan: &DecodePlan,
    get_site: impl Fn(usize) -> Option<SiteId>,
) -> Vec<SiteSums> {
    let mut columns_by_site = BTreeMap::<_, Vec<_>>::new();
    for (column, &slot) in plan.input_slots().iter().enumerate() {
        if let Some(site) = get_site(slot) {
            columns_by_site.entry(site).or_default().push(column);
        }
    }
    let sites = columns_by_site.into_values().map(|columns| SiteSums {
        slots: Vec::from_iter(columns.iter().map(|&column| plan.input_slots()[column])),
        weights: (plan.iter_weights())
            .map(|row| Vec::from_iter(columns.iter().map(|&column| row[column])))
            .filter(|row| row.iter().any(|&weight| weight != 0))
            .collect(),
    });
    sites
        .filter(|sums| sums.slots.len() > sums.weights.len())
        .collect()
}

/// Makes `plan` decode from the sums of earlier plans, if that needs fewer new slots. The sum with
/// row `sum_rows[i]` becomes input `matrix.row_count() + i` of its decode plan.
///
/// The gaps are filled from `unsummed_slots`, the sources whose terms did not arrive, and then from
/// the groups that have lost an input. Any other slot would change the weights of every site.
pub fn reuse_sums(
    plan: &mut ReadPlan,
    layout: Layout,
    matrix: &Matrix,
    statuses: &[SlotStatus],
    sum_rows: &[Vec<u8>],
    unsummed_slots: &[usize],
) {
    let Some(original) = plan.decode_plan.as_ref().filter(|_| !sum_rows.is_empty()) else {
        return;
    };
    let slot_count = matrix.row_count();
    let is_new = |&slot: &usize| {
        slot < slot_count && statuses[slot] != SlotStatus::Requested && !plan.is_direct(slot)
    };
    let has_gap = |slot| statuses[slot] >= SlotStatus::Late || unsummed_slots.contains(&slot);
    let (mut new_slots, mut candidates): (Vec<_>, Vec<_>) =
        (0..slot_count + sum_rows.len()).partition(is_new);
    new_slots.retain(|&slot| {
        statuses[slot] == SlotStatus::Available
            && layout.group_slots(layout.group_of(slot)).any(has_gap)
    });
    new_slots.sort_by_key(|slot| !unsummed_slots.contains(slot));
    candidates.extend(new_slots);

    let rows = matrix.rows().chain(sum_rows.iter().map(Vec::as_slice));
    let extended_matrix = Matrix::from_rows(matrix.column_count(), rows);
    let count_new_slots =
        |plan: &DecodePlan| plan.input_slots().iter().copied().filter(is_new).count();
    if let Ok(reusing) = DecodePlan::new(&extended_matrix, &candidates, original.symbols())
        && count_new_slots(&reusing) < count_new_slots(original)
    {
        let inputs = reusing.input_slots().iter().copied();
        plan.slots = (inputs.filter(|&slot| slot < slot_count && !plan.is_direct(slot)))
            .chain(plan.direct_slots.iter().map(|&(_, slot)| slot))
            .collect();
        plan.slots.sort_unstable();
        plan.spare_slots.clear();
        plan.decode_plan = Some(reusing);
    }
}
