//! Searches the losses of a whole group and up to `site_tolerance` other slots.

use super::table::Table;
use crate::{Kernel, Layout, SlotSet};

/// Returns such a loss that is fatal, if there is one. `checks` span all dependencies among the rows.
pub(super) fn find_fatal_site_loss(
    kernel: Kernel,
    layout: Layout,
    checks: &[Vec<u8>],
) -> Option<SlotSet> {
    let site_tolerance = layout.site_tolerance()?;
    let table = Table::new(checks.len(), layout.slot_count(), |row, slot| {
        checks[row][slot]
    });
    let mut tables = vec![table; checks.len() + 1];
    layout.iter_groups().find_map(|group| {
        let lost = SlotSet::from_iter(group.clone());
        for (rank, slot) in group.enumerate() {
            let (inputs, outputs) = tables.split_at_mut(rank + 1);
            let Some(pivot) = inputs[rank].find_pivot(slot) else {
                return Some(lost);
            };
            inputs[rank].eliminate_column(kernel, slot, pivot, &mut outputs[0]);
        }
        let others = SlotSet::from_iter(0..layout.slot_count()) - lost;
        find_dependent_slots(kernel, &mut tables[lost.len()..], others, site_tolerance)
            .map(|slots| lost | slots)
    })
}

/// Returns at most `max_count` of `candidates` whose columns in `tables[0]` are dependent.
fn find_dependent_slots(
    kernel: Kernel,
    tables: &mut [Table],
    mut candidates: SlotSet,
    max_count: usize,
) -> Option<SlotSet> {
    let (table, outputs) = tables.split_first_mut().filter(|_| max_count > 0)?;
    candidates.iter().find_map(|slot| {
        candidates.remove(slot);
        let mut slots = match table.find_pivot(slot) {
            None => SlotSet::EMPTY,
            Some(_) if max_count == 1 => return None,
            Some(pivot) => {
                table.eliminate_column(kernel, slot, pivot, &mut outputs[0]);
                find_dependent_slots(kernel, outputs, candidates, max_count - 1)?
            }
        };
        slots.insert(slot);
        Some(slots)
    })
}
