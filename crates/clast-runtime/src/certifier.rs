//! Certifies coefficient matrices (I1) off the async runtime.
//!
//! One certification takes milliseconds of CPU time. They run on a bounded number of threads,
//! so that a burst of repairs cannot starve reads, and verdicts are cached by matrix hash, so that
//! volumes with one history share one.

use std::convert::Infallible;
use std::sync::Arc;

use clast_codec::{Hash, Layout, Matrix};
use quick_cache::sync::Cache;

use crate::compute::JobLimit;

const CACHED_VERDICT_COUNT: usize = 16_384;
const CORES_PER_CERTIFIER_THREAD: usize = 4;

/// Runs certifications with bounded concurrency.
pub struct Certifier {
    verdicts: Cache<(Layout, Hash), bool>,
    job_limit: JobLimit,
}

impl Default for Certifier {
    /// Creates a certifier that uses at most a quarter of the cores.
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            verdicts: Cache::new(CACHED_VERDICT_COUNT),
            job_limit: JobLimit::new(core_count.div_ceil(CORES_PER_CERTIFIER_THREAD)),
        }
    }
}

impl Certifier {
    /// Draws a certified matrix for new volumes.
    pub async fn draw_certified_matrix(&self, layout: Layout) -> Arc<Matrix> {
        self.run_blocking(move || {
            Arc::new(clast_codec::draw_certified_matrix(layout, &mut rand::rng()))
        })
        .await
    }

    /// Returns whether `updated` satisfies I1, given that `certified` does. Concurrent calls for
    /// one matrix share one computation, and an unchanged matrix needs none.
    pub async fn certify_update(
        &self,
        layout: Layout,
        certified: Arc<Matrix>,
        updated: Matrix,
    ) -> bool {
        if *certified == updated {
            return true;
        }
        let key = (layout, updated.compute_hash());
        let certify = move || {
            Ok::<_, Infallible>(clast_codec::certify_update(layout, &certified, &updated).is_ok())
        };
        let Ok(verdict) = self
            .verdicts
            .get_or_insert_async(&key, self.run_blocking(certify))
            .await;
        verdict
    }

    /// Runs `compute` on one of the certifier's threads.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.job_limit.run_job(compute).await
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::{LayoutKind, Profile};

    use super::*;

    #[tokio::test]
    async fn verdicts_are_cached_by_matrix() {
        let mut certifier = Certifier::default();
        let layout = Profile::SMALL.group_layout();
        let certified = certifier.draw_certified_matrix(layout).await;
        let mut duplicated = Matrix::clone(&certified);
        duplicated.set_row(0, certified.row(1));
        let mut swapped = duplicated.clone();
        swapped.set_row(1, certified.row(0));
        assert!(
            !certifier
                .certify_update(layout, certified.clone(), duplicated.clone())
                .await
        );
        assert!(
            certifier
                .certify_update(layout, certified.clone(), swapped.clone())
                .await
        );

        // The small profile's layouts have the same shape, but `swapped` lacks the checks of a grid.
        let grid = Profile::SMALL.get_layout(LayoutKind::Grid).unwrap();
        let grid_matrix = certifier.draw_certified_matrix(grid).await;
        assert!(!(certifier.certify_update(grid, grid_matrix, swapped.clone())).await);

        certifier.job_limit = JobLimit::new(0);
        for (matrix, expected) in [
            (duplicated, false),
            (swapped, true),
            (Matrix::clone(&certified), true),
        ] {
            let verdict = futures::FutureExt::now_or_never(certifier.certify_update(
                layout,
                certified.clone(),
                matrix,
            ));
            assert_eq!(verdict, Some(expected));
        }
    }
}
