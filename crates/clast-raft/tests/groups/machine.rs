//! A key-value state machine whose `node/` rows are the node table.

use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use clast_raft::{Candidate, MachineError, ReadView, StateMachine, StoreError, Transaction};
use clast_rpc::encoding::{decode, encode};
use clast_rpc::{FormatVersion, Identity, Role};

/// The machine of the node `NAME` imitates damage once: it loses the write of the key `lost-by/NAME`,
/// or fails at that of `failed-by/NAME`. It hangs at the key `hung-at/NAME/PATH` while `/PATH` exists.
/// The query `required/KEY` takes the absence of `KEY` for corruption.
pub struct KeyValueMachine {
    node_name: String,
    has_had_fault: AtomicBool,
}

impl KeyValueMachine {
    pub fn new(node_name: &str) -> Self {
        Self {
            node_name: node_name.to_owned(),
            has_had_fault: AtomicBool::new(false),
        }
    }

    fn wait_for_disk(&self, key: &str) {
        let path = key.strip_prefix(&format!("hung-at/{}/", self.node_name));
        while path.is_some_and(|path| std::path::Path::new("/").join(path).exists()) {
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
    }

    fn take_fault(&self, key: &str, prefix: &str) -> bool {
        key.strip_prefix(prefix) == Some(&self.node_name)
            && !self.has_had_fault.swap(true, Ordering::Relaxed)
    }
}

pub fn encode_put(key: &str, value: &[u8]) -> Bytes {
    encode(&(key, Bytes::copy_from_slice(value))).into()
}

fn decode_put(command: &[u8]) -> Result<(String, Bytes), MachineError> {
    decode(command).map_err(|error| MachineError::Rejected(error.to_string()))
}

impl StateMachine for KeyValueMachine {
    fn authorize(
        &self,
        caller: &Identity,
        command: &[u8],
        _: FormatVersion,
    ) -> Result<(), MachineError> {
        match caller.role {
            Role::Gateway => decode_put(command).map(drop),
            Role::Node => Err(MachineError::Rejected(format!(
                "{} may not write",
                caller.name
            ))),
        }
    }

    fn apply(
        &self,
        command: &[u8],
        transaction: &mut Transaction,
    ) -> Result<Vec<u8>, MachineError> {
        let (key, value) = decode_put(command)?;
        self.wait_for_disk(&key);
        if self.take_fault(&key, "failed-by/") {
            return Err(StoreError::Corrupt(key).into());
        }
        if !self.take_fault(&key, "lost-by/") {
            transaction.put(key.as_bytes(), &value);
        }
        Ok(Vec::new())
    }

    fn query(&self, _: &Identity, key: &[u8], view: &ReadView) -> Result<Vec<u8>, MachineError> {
        self.wait_for_disk(&String::from_utf8_lossy(key));
        if let Some(key) = key.strip_prefix(b"required/") {
            let error = || StoreError::Corrupt("a required row is missing".to_owned());
            return Ok(view.get(key)?.ok_or_else(error)?.to_vec());
        }
        Ok(view.get(key)?.map_or_else(Vec::new, |value| value.to_vec()))
    }

    fn list_candidates(&self, view: &ReadView) -> Result<Vec<Candidate>, MachineError> {
        view.scan_prefix(b"node/")
            .map(|row| Ok(decode(&row?.1).unwrap()))
            .collect()
    }
}
