//! Recoded reads of a volume in memory. Each group is a site, and the last one is the gateway's.

use std::{future::pending, time::Duration};

use clast_planner::SiteId;
use clast_protocol::record::{get_header_length, parse_records, recode_records};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use super::volume::{Fault, MockHolders, MockVolume};
use super::{CHUNK_SIZE, RUN_LENGTH, store_stripe};
use crate::read::holders::{Combiners, Holders, SumRequest, SumResponse};

const OWN_GROUP: usize = 5;
const SOURCE_TIMEOUT: Duration = Duration::from_millis(400);
const TWO_LOSSES: [(usize, Fault); 2] = [(0, Fault::Down), (1, Fault::Down)];

impl Combiners for MockHolders<'_> {
    fn get_recoding_site(&self, slot: usize) -> Option<SiteId> {
        let group = self.get_layout().group_of(slot);
        (self.volume.has_sites && group != OWN_GROUP).then_some(SiteId(group as _))
    }

    fn choose_combiner(&self, slots: &[usize]) -> usize {
        *(slots
            .iter()
            .max_by_key(|&&slot| self.get_fault(slot).is_some()))
        .unwrap()
    }

    async fn read_sums(&self, request: SumRequest) -> SumResponse {
        self.volume.sum_requests.lock().push(request.clone());
        let (profile, fault) = (self.window.profile, self.get_fault(request.combiner_slot));
        match fault {
            Some(Fault::Killed) => return SumResponse::Unreachable(request.combiner_slot),
            Some(Fault::Paused | Fault::WithheldSums) => pending().await,
            Some(Fault::RefusedSums) => return SumResponse::Failed,
            _ => {}
        }
        let SumRequest { sums, chunks, .. } = request;
        let read = |slot| timeout(SOURCE_TIMEOUT, self.read_run(slot, chunks.clone()));
        let results = join_all(sums.slots.clone().into_iter().map(read)).await;
        let (mut runs, mut omitted_slots, mut bytes) = (Vec::new(), 0, Vec::new());
        for (column, result) in results.into_iter().enumerate() {
            match result {
                Ok(Ok(run)) => runs.push((
                    column,
                    Vec::from_iter(parse_records(&profile, run.get_bytes().clone()).flatten()),
                )),
                _ => omitted_slots |= 1 << sums.slots[column],
            }
        }
        if runs.is_empty() {
            return SumResponse::Failed;
        }
        for row in &sums.weights {
            for index in 0..chunks.len() {
                let terms = runs.iter().map(|(column, run)| (row[*column], &run[index]));
                let (weights, inputs): (Vec<_>, Vec<_>) = terms.unzip();
                let mut record = vec![0; inputs[0].length()];
                recode_records(&weights, &inputs, &mut [&mut record]);
                record[get_header_length(&profile)] ^= u8::from(fault == Some(Fault::ForgedSums));
                bytes.extend(record);
            }
        }
        SumResponse::Sums {
            bytes: bytes.into(),
            omitted_slots,
        }
    }

    fn report_overdue_sums(&self, _request: &SumRequest) {}

    fn report_wrong_sums(&self, request: &SumRequest) {
        let mut faults = request.sums.slots.iter().map(|&slot| self.get_fault(slot));
        assert!(faults.any(|fault| matches!(fault, Some(Fault::ForgedSums | Fault::Corrupt(_)))));
    }
}

fn store_stripe_in_sites(faults: &[(usize, Fault)]) -> (MockVolume, usize) {
    let (mut volume, start) = store_stripe(faults);
    volume.has_sites = true;
    (volume, start)
}

#[tokio::test(start_paused = true)]
async fn each_other_site_sends_one_run_for_each_lost_one_and_no_run_is_read_twice() {
    for (loss_count, run_count, expected_read_count, max_received_count) in [
        (1, 1, 7, 1),
        (2, 1, 32, 5 + 7),
        (2, 2, 32, 2 * 5 + 7),
        (1, 4, 7, 4),
    ] {
        let (volume, start) = store_stripe_in_sites(&TWO_LOSSES[..loss_count]);
        let range = start..start + run_count * RUN_LENGTH;
        volume.read_range(range).await.unwrap();
        let read_count = volume.take_requests().len();
        assert_eq!(read_count, expected_read_count);
        let saved_count: usize = (volume.sum_requests.lock().iter())
            .map(|request| request.sums.slots.len() - request.sums.weights.len())
            .sum();
        assert!(read_count - saved_count <= max_received_count);
    }
}

#[tokio::test(start_paused = true)]
async fn whole_stripe_is_not_recoded() {
    let (volume, _) = store_stripe_in_sites(&TWO_LOSSES);
    volume.read_range(0..8 * CHUNK_SIZE).await.unwrap();
    assert!(volume.sum_requests.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn failure_in_a_global_recovery_repeats_only_the_reads_of_one_site() {
    for fault in [
        Fault::Killed,
        Fault::Paused,
        Fault::ForgedSums,
        Fault::WithheldSums,
        Fault::RefusedSums,
    ] {
        for slot in 8..48 {
            let (mut volume, start) = store_stripe_in_sites(&TWO_LOSSES);
            volume.faults.insert(slot, fault);
            volume.read_range(start..start + RUN_LENGTH).await.unwrap();
            let read_count = volume.take_requests().len();
            assert!(
                read_count <= 32 + 7,
                "{fault:?} in slot {slot}: {read_count} reads"
            );
            assert!(volume.damage_reports.lock().is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fallbacks_around_an_overdue_combiner_are_rate_limited() {
    let (volume, start) = store_stripe_in_sites(&[(0, Fault::Down), (1, Fault::WithheldSums)]);
    let start_time = Instant::now();
    let results = join_all((0..150).map(|_| volume.read_range(start..start + 1))).await;
    assert!(results.iter().all(Result::is_ok));
    assert!(start_time.elapsed() > Duration::from_secs(1));
}
