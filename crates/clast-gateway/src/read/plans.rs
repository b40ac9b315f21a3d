//! A cache of read plans. Volumes with equal matrices share one allocation, and therefore plans.

use std::sync::{Arc, Weak};

use clast_codec::{Matrix, Profile};
use clast_planner::read::{ReadPlan, SlotStatus, plan_read};
use quick_cache::sync::Cache;

const CAPACITY: usize = 8192;

/// The address of a matrix, the status of each slot, and symbol indices.
type PlanKey = (usize, Vec<SlotStatus>, Arc<[usize]>);

pub(super) struct PlanCache {
    profile: Profile,
    /// The weak reference keeps another matrix from being allocated at the key's address.
    plans: Cache<PlanKey, (Weak<Matrix>, Arc<ReadPlan>)>,
}

impl PlanCache {
    pub fn new(profile: Profile) -> Self {
        let plans = Cache::new(CAPACITY);
        Self { profile, plans }
    }

    /// Returns the result of [`plan_read`].
    pub fn get_plan(
        &self,
        matrix: &Arc<Matrix>,
        statuses: &[SlotStatus],
        indices: &Arc<[usize]>,
    ) -> Option<Arc<ReadPlan>> {
        let key = (
            Arc::as_ptr(matrix).addr(),
            statuses.to_vec(),
            indices.clone(),
        );
        if let Some((_, plan)) = self.plans.get(&key) {
            return Some(plan);
        }
        let plan = Arc::new(plan_read(self.profile, matrix, statuses, indices)?);
        self.plans
            .insert(key, (Arc::downgrade(matrix), plan.clone()));
        Some(plan)
    }

    /// Removes the plans of matrices that repairs have superseded.
    pub fn remove_obsolete_plans(&self) {
        self.plans
            .retain(|_, (matrix, _)| matrix.strong_count() > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plan_is_cached_for_the_lifetime_of_its_matrix() {
        let cache = PlanCache::new(Profile::SMALL);
        let statuses = vec![SlotStatus::Available; Profile::SMALL.slot_count()];
        let get_plan = |matrix: &Arc<Matrix>| {
            Arc::downgrade(&cache.get_plan(matrix, &statuses, &[0].into()).unwrap())
        };
        let [current, superseded] = [(); 2].map(|()| {
            Arc::new(clast_codec::draw_certified_matrix(
                Profile::SMALL,
                &mut rand::rng(),
            ))
        });
        let (current_plan, superseded_plan) = (get_plan(&current), get_plan(&superseded));
        drop(superseded);
        cache.remove_obsolete_plans();
        assert!(current_plan.ptr_eq(&get_plan(&current)));
        assert_eq!(superseded_plan.strong_count(), 0);
    }
}
