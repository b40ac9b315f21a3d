//! Run-time switches of the test-only `fault-injection` build. A default build does not link this
//! crate.
//!
//! A server with the configuration file `NAME.toml` reads its faults from the JSON object in
//! `NAME.faults`, and appends observations to `NAME.events`, one JSON value per line.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

/// A process acts on a changed fault file within this time.
const RELOAD_INTERVAL: Duration = Duration::from_millis(20);

static CONFIG_PATH: OnceLock<PathBuf> = OnceLock::new();
static FAULTS: Mutex<Option<(Instant, Value)>> = Mutex::new(None);

/// Enables faults for this process. Before this call, no fault is set and events are discarded.
pub fn enable_faults(config_path: &Path) {
    CONFIG_PATH.get_or_init(|| config_path.to_owned());
}

/// Returns the parameters of the fault `name`, if it is set.
///
/// # Panics
///
/// If the fault file or the parameters are malformed.
pub fn get_fault<T: DeserializeOwned>(name: &str) -> Option<T> {
    let config_path = CONFIG_PATH.get()?;
    let mut cache = FAULTS.lock();
    cache.take_if(|(load_time, _)| load_time.elapsed() >= RELOAD_INTERVAL);
    let (_, faults) = cache.get_or_insert_with(|| {
        let load_time = Instant::now();
        let faults = std::fs::read(config_path.with_extension("faults"))
            .map(|bytes| serde_json::from_slice(&bytes).expect("the fault file is not JSON"));
        (load_time, faults.unwrap_or_default())
    });
    let parameters = T::deserialize(faults.get(name)?);
    Some(parameters.unwrap_or_else(|error| panic!("invalid parameters of fault {name}: {error}")))
}

/// Returns whether the fault `name` is set to `true`.
pub fn is_fault_set(name: &str) -> bool {
    get_fault(name).unwrap_or(false)
}

/// Appends `[name, details]` to the event file.
///
/// # Panics
///
/// If the file cannot be written.
pub fn record_event(name: &str, details: &impl Serialize) {
    let Some(config_path) = CONFIG_PATH.get() else {
        return;
    };
    let line = format!("{}\n", serde_json::json!([name, details]));
    File::options()
        .create(true)
        .append(true)
        .open(config_path.with_extension("events"))
        .and_then(|mut file| file.write_all(line.as_bytes()))
        .expect("cannot append to the event file");
}
