//! The test's side of the fault and event files of a `fault-injection` build.

use std::fs;
use std::path::PathBuf;

use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Map, Value, json};

use crate::TestCluster;

impl TestCluster {
    /// Sets the fault `name` in `process`, across restarts. It takes effect within 20 ms.
    pub fn set_fault(&self, process: &str, name: &str, parameters: impl Serialize) {
        self.update_faults(process, |faults| {
            faults.insert(name.to_owned(), json!(parameters))
        });
    }

    /// Removes the fault `name` from `process`.
    pub fn clear_fault(&self, process: &str, name: &str) {
        self.update_faults(process, |faults| faults.remove(name));
    }

    /// Returns the details of every event `name` that `process` has recorded.
    pub fn read_events<T: DeserializeOwned>(&self, process: &str, name: &str) -> Vec<T> {
        let text = fs::read_to_string(self.get_control_path(process, "events")).unwrap_or_default();
        text.split_inclusive('\n')
            .filter(|line| line.ends_with('\n'))
            .map(|line| serde_json::from_str::<(String, Value)>(line).expect("invalid event"))
            .filter(|(event_name, _)| event_name == name)
            .map(|(_, details)| serde_json::from_value(details).expect("invalid event details"))
            .collect()
    }

    fn update_faults(
        &self,
        process: &str,
        update: impl FnOnce(&mut Map<String, Value>) -> Option<Value>,
    ) {
        let path = self.get_control_path(process, "faults");
        let mut faults = fs::read(&path)
            .map(|bytes| serde_json::from_slice(&bytes).expect("invalid fault file"))
            .unwrap_or_default();
        update(&mut faults);
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, json!(faults).to_string())
            .and_then(|()| fs::rename(&temporary_path, &path))
            .expect("cannot write the fault file");
    }

    fn get_control_path(&self, process: &str, extension: &str) -> PathBuf {
        self.directory()
            .join(format!("config/{process}.{extension}"))
    }
}
