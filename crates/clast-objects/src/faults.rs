//! Faults of the `fault-injection` build: failed steps of a write, and a planted bug which shows that
//! the history checker can fail.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;

use crate::ObjectError;

static ABSENT_KEYS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// With the fault `bug_stale_not_found`, keeps reporting a `key` as absent once it has been.
pub(crate) fn cache_absence<T>(key: &str, manifest: Option<T>) -> Option<T> {
    if manifest.is_none() && clast_faults::is_fault_set("bug_stale_not_found") {
        ABSENT_KEYS.lock().insert(key.to_owned());
    }
    manifest.filter(|_| !ABSENT_KEYS.lock().contains(key))
}

/// Fails while the fault `name` is set.
pub(crate) fn check_fault(name: &str) -> Result<(), ObjectError> {
    if clast_faults::is_fault_set(name) {
        return Err(ObjectError::Unavailable(format!("injected fault {name}")));
    }
    Ok(())
}

/// Returns once the fault `name` is not set. Records the event `name` if it has to wait.
pub async fn wait_while_set(name: &str) {
    if clast_faults::is_fault_set(name) {
        clast_faults::record_event(name, &());
    }
    while clast_faults::is_fault_set(name) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
