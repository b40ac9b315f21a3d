//! The queue with its threads, and operations that block until the test releases them.

use std::ops::Range;
use std::sync::mpsc;

use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, poll};
use rustix::io::Errno;
use tempfile::TempDir;

use super::scheduler::MAX_RUNNING_COUNT;
use super::*;

const TIMEOUT: Duration = Duration::from_secs(120);
const READ: Option<IoClass> = Some(IoClass::ClientRead);

fn create_queue(stall_timeout: Duration) -> (TempDir, DiskQueue) {
    let directory = TempDir::new().unwrap();
    std::fs::create_dir(directory.path().join("volumes")).unwrap();
    let queue = DiskQueue::with_stall_timeout(directory.path(), stall_timeout);
    (directory, queue)
}

async fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "condition is still false");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Starts an operation that runs until the returned sender is dropped.
async fn start_blocked_operation(
    queue: &DiskQueue,
) -> (mpsc::Sender<()>, BoxFuture<'_, Result<(), SlotError>>) {
    let ((sender, receiver), (start_sender, started)) = (mpsc::channel(), oneshot::channel());
    let work = move || {
        start_sender.send(()).unwrap();
        receiver.recv().unwrap_err();
    };
    let mut operation = queue.run_operation(READ, work).boxed();
    assert!(poll!(&mut operation).is_pending());
    started.await.unwrap();
    (sender, operation)
}

async fn block_all_workers(queue: &DiskQueue) -> Vec<mpsc::Sender<()>> {
    let operations = join_all((0..MAX_RUNNING_COUNT).map(|_| start_blocked_operation(queue)));
    operations
        .await
        .into_iter()
        .map(|(sender, _)| sender)
        .collect()
}

/// A file in which each byte equals its offset. It records the ranges that are read.
#[derive(Default)]
struct RecordingSource(Mutex<Vec<Range<u64>>>);

impl ReadSource for RecordingSource {
    fn read_extent(&self, range: Range<u64>, _: bool) -> Result<Extent, SlotError> {
        self.0.lock().push(range.clone());
        Ok(Extent {
            offset: range.start,
            bytes: range.map(|offset| offset as u8).collect(),
            missing: Default::default(),
        })
    }
}

#[tokio::test]
async fn adjacent_reads_of_one_file_merge_and_a_cancelled_one_is_not_read() {
    let (_directory, queue) = create_queue(TIMEOUT);
    let mut senders = block_all_workers(&queue).await;
    let sources: [Arc<RecordingSource>; 2] = Default::default();
    let requests = [
        (0, 10..20),
        (0, 25..40),
        (1, 20..30),
        (0, 0..10),
        (0, 50..60),
        (0, 20..30),
        (0, 40..50),
    ];
    let mut reads = Vec::new();
    for (index, range) in requests.clone() {
        let read = queue.read_extent(IoClass::Repair, sources[index].clone(), range);
        assert!(poll!(reads.push_mut(read.boxed())).is_pending());
    }
    reads.pop();
    senders.pop();
    for (result, (_, range)) in join_all(reads).await.into_iter().zip(requests) {
        let bytes = result.unwrap().0.slice_range(&range);
        assert_eq!(bytes, Vec::from_iter(range.map(|offset| offset as u8)));
    }
    assert_eq!(*sources[0].0.lock(), [0..40, 50..60]);
    let counters = queue.get_counters(IoClass::Repair);
    assert_eq!(
        (
            counters.request_count,
            counters.operation_count,
            counters.cancelled_count
        ),
        (6, 3, 1)
    );
}

#[tokio::test]
async fn a_stall_fails_every_request_until_all_operations_have_ended() {
    let (_directory, queue) = create_queue(Duration::from_secs(3));
    let (first_sender, first) = start_blocked_operation(&queue).await;
    let (second_sender, second) = start_blocked_operation(&queue).await;
    assert_eq!(first.await, Err(SlotError::DiskStalled));
    assert_eq!(second.await, Err(SlotError::DiskStalled));
    let (sender, detached) = oneshot::channel();
    queue.spawn_control(|| sender.send(()).unwrap());

    drop(first_sender);
    wait_until(|| queue.get_counters(IoClass::ClientRead).operation_count == 1).await;
    assert_eq!(queue.get_health().state, DiskState::Stalled);
    assert_eq!(
        queue.run_control(|| ()).now_or_never(),
        Some(Err(SlotError::DiskStalled))
    );

    drop(second_sender);
    detached.await.unwrap();
    assert_eq!(queue.get_health().state, DiskState::Healthy);
    assert_eq!(queue.run_operation(READ, || 7).await, Ok(7));
    wait_until(|| queue.0.state.lock().worker_count == 0).await;
}

#[tokio::test]
async fn a_disk_that_cannot_write_after_a_stall_is_failed() {
    let (directory, queue) = create_queue(Duration::from_millis(50));
    let (sender, operation) = start_blocked_operation(&queue).await;
    assert_eq!(operation.await, Err(SlotError::DiskStalled));
    drop((directory, sender));
    wait_until(|| queue.get_health().state != DiskState::Stalled).await;
    assert_eq!(queue.get_health().state, DiskState::Failed);
}

#[tokio::test]
async fn a_busy_disk_is_overloaded_and_a_silent_one_is_not() {
    let ((_busy_directory, busy), (_silent_directory, silent)) =
        (create_queue(TIMEOUT), create_queue(TIMEOUT));
    let _senders = block_all_workers(&silent).await;
    let occupy_worker = || thread::sleep(Duration::from_millis(100));
    let reads =
        join_all((0..100 * MAX_RUNNING_COUNT).map(|_| busy.run_operation(READ, occupy_worker)));
    let (results, expired) = tokio::join!(reads, silent.run_operation(READ, || ()));
    assert_eq!(expired, Err(SlotError::DiskStalled));
    assert_eq!(silent.get_counters(IoClass::ClientRead).queued_count, 0);

    let counters = busy.get_counters(IoClass::ClientRead);
    let is_overloaded = |result: &&_| matches!(result, Err(SlotError::Overloaded { .. }));
    assert!(counters.refused_count > 0);
    assert_eq!(
        results.iter().filter(is_overloaded).count() as u64,
        counters.refused_count
    );
    assert_eq!(
        results.iter().flatten().count() as u64,
        counters.operation_count
    );
}

#[tokio::test]
async fn a_panic_reaches_the_caller_and_spares_the_queue() {
    let (_directory, queue) = create_queue(TIMEOUT);
    let operation = std::panic::AssertUnwindSafe(queue.run_control(|| panic!("requested panic")));
    assert!(operation.catch_unwind().await.is_err());
    assert_eq!(queue.run_control(|| 7).await, Ok(7));
    assert_eq!(queue.0.state.lock().scheduler.find_oldest_progress(), None);
}

#[tokio::test]
async fn a_probe_does_not_wait_for_a_full_queue() {
    let (_directory, queue) = create_queue(2 * TIMEOUT);
    let _senders = block_all_workers(&queue).await;
    (0..MAX_QUEUED_COUNT).for_each(|_| queue.spawn_control(|| ()));
    let probe = queue.start_probe(Box::new(|_| Ok(())));
    tokio::time::timeout(TIMEOUT, probe).await.unwrap();
    assert_eq!(queue.get_health().state, DiskState::Healthy);
}

#[tokio::test]
async fn a_probe_that_started_earlier_is_no_evidence() {
    let (_directory, queue) = create_queue(TIMEOUT);
    let ((sender, receiver), (start_sender, started)) = (mpsc::channel(), oneshot::channel());
    let earlier = queue.start_probe(Box::new(move |_| {
        start_sender.send(()).unwrap();
        receiver.recv().unwrap()
    }));
    started.await.unwrap();
    let later = queue.start_probe(Box::new(|_| Err(Errno::IO.into())));
    sender.send(Ok(())).unwrap();
    earlier.await;
    wait_until(|| queue.get_health().state == DiskState::Stalled).await;
    assert_eq!(later.now_or_never(), None);

    queue.start_probe(Box::new(|_| Ok(()))).await;
    assert_eq!(queue.get_health().state, DiskState::Healthy);
}

#[tokio::test]
async fn evidence_expires_while_probes_cannot_reach_the_disk() {
    let (_directory, queue) = create_queue(TIMEOUT);
    drop(queue.start_probe(Box::new(|_| Err(Errno::MFILE.into()))));
    wait_until(|| queue.0.state.lock().worker_count == 0).await;
    assert_eq!(queue.get_health().state, DiskState::Healthy);
    let probe = &queue.0.state.lock().probe;
    assert!(probe.describe_failure(Instant::now() + TIMEOUT).is_some());
}
