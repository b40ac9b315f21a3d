//! The evidence that a disk answers (I11).
//!
//! A probe runs beside the scheduled operations and waits in no queue, so overload cannot delay it.

use std::io;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use tokio::sync::watch;

use super::{DiskQueue, State};
use crate::store::disk::{FaultKind, classify_error};

/// The limit on a period in which probes are due and none succeeds, as when the process has no
/// free descriptor or thread.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(30);

type ProbeFunction = Box<dyn FnOnce(&DiskQueue) -> io::Result<()> + Send>;

#[derive(Default)]
pub(super) struct ProbeState {
    pending: Option<ProbeFunction>,
    is_running: bool,
    /// The time of the first request since the last successful probe.
    unanswered_since: Option<Instant>,
    /// The error of the last probe that reached the disk.
    error: Option<io::Error>,
    /// A test write was denied, so a probe counts only after it has repeated that write.
    needs_write_check: bool,
    /// When the last successful probe started.
    evidence_time: watch::Sender<Option<Instant>>,
}

impl ProbeState {
    fn record_failure(&mut self, path: &Path, error: io::Error) {
        if self.error.is_none() {
            tracing::error!(path = %path.display(), %error, "disk failed a probe; its slots are down");
        }
        self.error = Some(error);
    }

    /// Returns why the disk's slots must not count, if there is a reason.
    pub fn describe_failure(&self, now: Instant) -> Option<String> {
        if let Some(error) = &self.error {
            return Some(format!("probe failed: {error}"));
        }
        (now - self.unanswered_since? > EVIDENCE_TIMEOUT)
            .then(|| format!("no probe has succeeded for {EVIDENCE_TIMEOUT:?}"))
    }
}

impl State {
    pub(super) fn can_start_probe(&self) -> bool {
        self.probe.pending.is_some() && !self.probe.is_running && !self.is_stalled
    }
}

impl DiskQueue {
    /// Starts the blocking `probe` as soon as no other one runs. It replaces one that is waiting.
    ///
    /// The returned future may be dropped. It completes when a probe that started after this call
    /// has succeeded.
    pub fn start_probe(&self, probe: ProbeFunction) -> impl Future<Output = ()> + use<> {
        let (mut state, request_time) = (self.0.state.lock(), Instant::now());
        state.probe.pending = Some(probe);
        state.probe.unanswered_since.get_or_insert(request_time);
        self.wake_worker(&mut state);
        let sender = state.probe.evidence_time.clone();
        async move {
            let mut receiver = sender.subscribe();
            let evidence = receiver.wait_for(|&time| time >= Some(request_time));
            drop(evidence.await.expect("this future owns a sender"));
        }
    }

    pub(super) fn record_denied_write(&self, error: io::Error) {
        self.record_error();
        let probe = &mut self.0.state.lock().probe;
        probe.needs_write_check = true;
        probe.record_failure(&self.0.path, error);
    }

    /// Runs the pending probe as an operation, so that one without an answer stalls the disk.
    pub(super) fn run_probe(&self, state: &mut MutexGuard<State>) {
        let (worker, start_time) = (thread::current().id(), Instant::now());
        let probe = state.probe.pending.take().expect("a probe is pending");
        state.probe.is_running = true;
        state.scheduler.start_operation(worker, None, start_time);
        self.wake_worker(state);
        let needs_write_check = std::mem::take(&mut state.probe.needs_write_check);
        let result = MutexGuard::unlocked(state, || {
            if needs_write_check {
                self.check_writable();
            }
            probe(self)
        });
        state.scheduler.finish_operation(worker);

        let (probe, path) = (&mut state.probe, self.0.path.display());
        probe.is_running = false;
        match result {
            Ok(()) if probe.needs_write_check => {}
            Ok(()) => {
                probe.unanswered_since = None;
                probe.evidence_time.send_replace(Some(start_time));
                if probe.error.take().is_some() {
                    tracing::info!(%path, "disk answers probes again");
                }
            }
            Err(error) => match classify_error(&error) {
                FaultKind::Full | FaultKind::Transient => {
                    tracing::warn!(%path, %error, "cannot probe a disk");
                }
                _ => probe.record_failure(&self.0.path, error),
            },
        }
    }
}
