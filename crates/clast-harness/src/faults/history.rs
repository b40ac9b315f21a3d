//! The record of what clients sent and received.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::Serialize;

use super::checker::{Checker, Violation, ViolationKind};

/// One line of `history.jsonl`.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event {
    /// Writes of `key` are about to be sent, one for each of `content_seeds`. An upload that its
    /// client will interrupt or abort has no seed.
    WriteStart {
        key: String,
        length: u64,
        content_seeds: Vec<u64>,
    },
    WriteAcknowledged {
        key: String,
        content_seed: u64,
    },
    /// A 409, which says that `key` has other content.
    WriteConflict {
        key: String,
        content_seed: u64,
    },
    /// The body of a response to a request for `range`. It may end early if it has an `error`.
    Read {
        key: String,
        range: Range<u64>,
        received_length: u64,
        crc64: u64,
        error: Option<String>,
    },
    NotFound {
        key: String,
    },
    /// The keys and sizes of a complete listing.
    List {
        prefix: String,
        entries: Vec<(String, u64)>,
    },
    /// An explicit error or a lost connection. A write may have taken effect.
    Failure {
        operation: &'static str,
        key: String,
        error: String,
    },
    /// An action of the harness.
    Note {
        text: String,
    },
}

/// Logs events and checks each against the earlier ones.
pub struct History {
    origin: Instant,
    state: Mutex<State>,
}

struct State {
    file: File,
    checker: Checker,
    violations: Vec<Violation>,
}

impl History {
    pub fn create(path: &Path) -> std::io::Result<Self> {
        let state = State {
            file: File::create(path)?,
            checker: Checker::default(),
            violations: Vec::new(),
        };
        Ok(Self {
            origin: Instant::now(),
            state: Mutex::new(state),
        })
    }

    /// Returns the time since the history began.
    pub fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    /// Records the end of an operation through `gateway` that began at `start_time`.
    pub fn record_event(&self, gateway: Option<usize>, start_time: Duration, event: Event) {
        let mut state = self.state.lock();
        let end_time = self.get_time();
        let line = serde_json::json!({
            "at": humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
            "microseconds": [start_time.as_micros() as u64, end_time.as_micros() as u64],
            "gateway": gateway,
            "event": event,
        });
        state
            .file
            .write_all(format!("{line}\n").as_bytes())
            .expect("cannot append to the history");
        if let Err(violation) = state.checker.check_event(start_time..end_time, &event) {
            let message = format!(
                "{} (gateway {gateway:?}, at {})",
                violation.message, line["at"]
            );
            state.violations.push(Violation {
                message,
                ..violation
            });
        }
    }

    pub fn record_note(&self, text: String) {
        self.record_event(None, self.get_time(), Event::Note { text });
    }

    /// Records a violation that no client request has shown.
    pub fn record_violation(&self, violation: Violation) {
        self.record_note(violation.to_string());
        self.state.lock().violations.push(violation);
    }

    pub fn lock_checker(&self) -> MappedMutexGuard<'_, Checker> {
        MutexGuard::map(self.state.lock(), |state| &mut state.checker)
    }

    /// Returns the error of the last request for `key` that failed.
    pub fn get_last_error(&self, key: &str) -> String {
        self.lock_checker().keys[key].last_error.clone()
    }

    /// Fails with the first violation, if there is one.
    pub fn check_consistency(&self) -> Result<(), Violation> {
        self.state
            .lock()
            .violations
            .first()
            .cloned()
            .map_or(Ok(()), Err)
    }

    /// Repeats `check` until it succeeds, and fails with `kind` and its last error after `timeout`.
    /// A violation, in the history or from `check`, ends the wait at once.
    pub async fn wait_until<T>(
        &self,
        kind: ViolationKind,
        timeout: Duration,
        mut check: impl AsyncFnMut() -> anyhow::Result<T>,
    ) -> Result<T, Violation> {
        let deadline = Instant::now() + timeout;
        loop {
            let result = check().await;
            self.check_consistency()?;
            let error = match result {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            match error.downcast::<Violation>() {
                Ok(violation) => return Err(violation),
                Err(error) if Instant::now() > deadline => {
                    return Err(kind.with_message(format!("after {timeout:?}: {error:#}")));
                }
                Err(_) => tokio::time::sleep(Duration::from_millis(250)).await,
            }
        }
    }
}
