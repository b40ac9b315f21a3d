use clast_planner::{Generation, SlotFileId, SlotIndex, VolumeId};
use clast_protocol::AdmissionMode::{Immediate, Overcommitted, Queued};
use clast_protocol::LinkReservation;
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::sleep;

use super::*;

const DISK: DiskId = DiskId(1);

fn build_request(permit: u64, mode: AdmissionMode) -> AdmitStream {
    AdmitStream {
        permit: PermitId(permit),
        slot_file: SlotFileId {
            volume: VolumeId(1),
            slot: SlotIndex(0),
            generation: Generation(1),
        },
        class: IoClass::Repair,
        length: 128 << 20,
        mode,
        reservation: None,
    }
}

/// Repeats `request` until it is refused, and returns the number of permits.
fn fill_pool(admission: &StreamAdmission, disk: DiskId, request: AdmitStream) -> usize {
    let admit = || admission.admit_stream(disk, request).now_or_never();
    let responses = std::iter::from_fn(admit).take(100);
    responses
        .take_while(|response| response.refusal_load.is_none())
        .count()
}

#[tokio::test]
async fn each_disk_and_class_has_its_own_limit_in_batches() {
    let (admission, request) = (StreamAdmission::default(), build_request(0, Immediate));
    assert_eq!(fill_pool(&admission, DISK, request), 4);
    let overcommitted = build_request(0, Overcommitted);
    assert_eq!(fill_pool(&admission, DISK, overcommitted), 4);
    let class = IoClass::Background;
    let background = AdmitStream { class, ..request };
    assert_eq!(fill_pool(&admission, DISK, background), 3);
    let length = 1 << 20;
    let short = AdmitStream { length, ..request };
    assert_eq!(fill_pool(&admission, DiskId(2), short), 12);
}

#[tokio::test(start_paused = true)]
async fn queue_is_ordered_by_margin_and_then_by_wait() {
    let (admission, order) = (StreamAdmission::default(), Mutex::new(Vec::new()));
    for permit in 10..14 {
        (admission.admit_stream(DISK, build_request(permit, Immediate))).await;
    }
    let waits = [(1, 9, 0), (2, 9, 5), (3, 8, 0)].map(async |(permit, margin, seconds)| {
        let elapsed = Duration::from_secs(seconds);
        let request = build_request(permit, Queued { margin, elapsed });
        assert_eq!(
            admission.admit_stream(DISK, request).await.refusal_load,
            None
        );
        order.lock().push(permit);
    });
    tokio::join!(join_all(waits), async {
        for permit in 10..13 {
            sleep(Duration::from_millis(10)).await;
            admission.release_permit(PermitId(permit));
            assert_eq!(fill_pool(&admission, DISK, build_request(0, Immediate)), 0);
        }
    });
    assert_eq!(*order.lock(), [3, 2, 1]);
}

#[tokio::test(start_paused = true)]
async fn permits_of_a_dead_gateway_expire_and_an_ended_wait_blocks_nothing() {
    let (admission, request) = (StreamAdmission::default(), build_request(0, Immediate));
    fill_pool(&admission, DISK, request);
    let (margin, elapsed) = (0, Duration::ZERO);
    let queued = build_request(1, Queued { margin, elapsed });
    assert_eq!(
        admission.admit_stream(DISK, queued).await.refusal_load,
        Some(12)
    );
    assert_eq!(admission.admit_stream(DISK, queued).now_or_never(), None);
    sleep(Duration::from_secs(3)).await;
    assert_eq!(fill_pool(&admission, DISK, request), 4);
}

#[test]
fn reservation_waits_for_earlier_ones_of_its_direction_and_urgency() {
    let (mut link, start_time) = (LinkBudget::default(), Instant::now());
    let mut reserve = |sent_bytes, received_bytes, is_urgent, seconds| {
        let reservation = LinkReservation {
            sent_bytes,
            received_bytes,
            rate: 1000,
        };
        link.reserve_bytes(
            reservation,
            is_urgent,
            start_time + Duration::from_secs(seconds),
        )
    };
    assert_eq!(reserve(4000, 0, false, 0), 0);
    assert_eq!(reserve(0, 2000, false, 0), 0);
    assert_eq!(reserve(1000, 1000, false, 0), 3000);
    assert_eq!(reserve(3000, 0, true, 1), 0);
    assert_eq!(reserve(1000, 0, true, 1), 2000);
    assert_eq!(reserve(1, 0, false, 1), 7000);
    assert_eq!(reserve(5000, 0, false, 100), 0);
    assert_eq!(reserve(1, 0, false, 100), 4000);
}
