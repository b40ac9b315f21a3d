//! Run-time switches of the test-only `fault-injection` build. A default build does not link this
//! crate.
//!
//! A server with the configuration file `NAME.toml` reads its faults from the JSON object in
//! `NAME.faults`, and appends observations to `NAME.events`, one JSON value per line. The simulation
//! supplies that object itself.

use std::cell::RefCell;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

/// A process acts on a changed fault file within this time.
const RELOAD_INTERVAL: Duration = Duration::from_millis(20);

static CONFIG_PATH: OnceLock<PathBuf> = OnceLock::new();
static FAULTS: Mutex<Option<(Instant, Value)>> = Mutex::new(None);

thread_local! {
    static SIMULATED_FAULTS: RefCell<Option<Rc<Value>>> = const { RefCell::new(None) };
}

/// Declares that this thread now runs a simulated process, which has `faults`.
pub fn enter_simulated_process(faults: Rc<Value>) {
    SIMULATED_FAULTS.set(Some(faults));
}

/// Returns whether this thread runs the simulation, and so must not hand work to another thread.
pub fn is_simulated() -> bool {
    SIMULATED_FAULTS.with_borrow(Option::is_some)
}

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
    if let Some(faults) = SIMULATED_FAULTS.with_borrow(Clone::clone) {
        return parse_fault(&faults, name);
    }
    let config_path = CONFIG_PATH.get()?;
    let mut cache = FAULTS.lock();
    cache.take_if(|(load_time, _)| load_time.elapsed() >= RELOAD_INTERVAL);
    let (_, faults) = cache.get_or_insert_with(|| {
        let load_time = Instant::now();
        let faults = std::fs::read(config_path.with_extension("faults"))
            .map(|bytes| serde_json::from_slice(&bytes).expect("the fault file is not JSON"));
        (load_time, faults.unwrap_or_default())
    });
    parse_fault(faults, name)
}

fn parse_fault<T: DeserializeOwned>(faults: &Value, name: &str) -> Option<T> {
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
