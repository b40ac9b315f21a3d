//! Kills gateways during completions, and checks that staged parts exist as long as their uploads are open.

use std::time::Duration;

use anyhow::ensure;
use clast_codec::Profile;
use futures::future::join_all;
use http::StatusCode;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::checker::{Violation, ViolationKind};
use super::health::RECOVERY_TIMEOUT;
use super::inject::HealStep;
use super::reports::Volume;
use super::testbed::Testbed;
use super::workload::BUCKET;
use super::write_methods::WriteMethod;

/// See docs/formats.md.
const STAGING_BASE: u64 = 1_000_000_000_000_000;
const COMPLETION_COUNT: usize = 4;
const MAX_START_INTERVAL_MS: u64 = 30;
/// Another fault may block the uploads.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

impl Volume {
    pub fn is_staging(&self) -> bool {
        self.id > STAGING_BASE
    }
}

/// Returns the length of the shortest part that is not staged at the default depth.
pub(super) fn get_long_part_length(profile: Profile) -> u64 {
    8 * profile.chunk_size() as u64
}

impl Testbed {
    /// Starts completions one after another on the gateway `name`, and kills it when the first ends,
    /// so that the others are in different steps.
    pub async fn kill_completing_gateway(
        &mut self,
        name: &String,
        rng: &mut StdRng,
    ) -> Vec<HealStep> {
        let workload = self.workload.clone();
        let gateway = self
            .gateways
            .iter()
            .position(|other| other == name)
            .expect("`name` is a gateway");
        let files = [(); COMPLETION_COUNT]
            .map(|()| workload.declare_file(rng.random_range(1000..1_000_000), 1));
        let delays = [(); COMPLETION_COUNT]
            .map(|()| Duration::from_millis(rng.random_range(0..MAX_START_INTERVAL_MS)));
        let uploads = join_all(
            files
                .iter()
                .map(|file| timeout(REQUEST_TIMEOUT, workload.upload_parts(gateway, file))),
        )
        .await;
        let mut completions = JoinSet::new();
        for ((file, upload), delay) in files.into_iter().zip(uploads).zip(delays) {
            if let Ok(Some(upload)) = upload {
                self.interrupted_completions
                    .push((file.clone(), upload.clone()));
                let workload = workload.clone();
                sleep(delay).await;
                completions
                    .spawn(async move { workload.complete_upload(gateway, &file, &upload).await });
            }
        }
        let _ = timeout(REQUEST_TIMEOUT, completions.join_next()).await;
        let victims = self.kill_processes(std::slice::from_ref(name));
        let results = completions.join_all().await;
        let failed_count = results
            .iter()
            .filter(|&&is_acknowledged| !is_acknowledged)
            .count();
        (self.counts).add_observations("completions interrupted by a kill", failed_count);
        vec![HealStep::Start(victims)]
    }

    /// Repeats those completions, each of which must succeed once the cluster is healthy.
    pub async fn repeat_interrupted_completions(&mut self) -> Result<(), Violation> {
        let completions = std::mem::take(&mut self.interrupted_completions);
        for (index, (file, upload)) in completions.into_iter().enumerate() {
            let (gateway, method) = (index % self.gateways.len(), WriteMethod::Completion(upload));
            self.workload.store_file(gateway, &file, &method).await?;
        }
        Ok(())
    }

    /// Aborts all open uploads, and waits until no staging volume is left.
    pub async fn wait_for_staging_deletion(&self) -> Result<(), Violation> {
        let workload = &self.workload;
        let mut uploads = std::mem::take(&mut *workload.created_uploads.lock());
        let check_volumes = async || {
            while let Some((key, id)) = uploads.last() {
                match workload.clients[0].abort_upload(BUCKET, key, id).await {
                    Err(error) if error.status() != Some(StatusCode::NOT_FOUND) => {
                        return Err(error.into());
                    }
                    _ => uploads.pop(),
                };
            }
            let volumes: Vec<Volume> = self.fetch_report("volumes").await?;
            let ids = Vec::from_iter(
                volumes
                    .iter()
                    .filter(|volume| volume.is_staging())
                    .map(|volume| volume.id),
            );
            ensure!(ids.is_empty(), "staging volumes {ids:?} are not deleted");
            Ok(())
        };
        workload
            .history
            .wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, check_volumes)
            .await
    }
}
