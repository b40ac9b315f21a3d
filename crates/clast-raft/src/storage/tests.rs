use std::sync::Arc;

use clast_rpc::{FormatVersion, Identity};
use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use super::{LogStore, ReadView, Store, Transaction};
use crate::state::StateStore;
use crate::types::{Member, TypeConfig};
use crate::{MachineError, StateMachine};

struct EchoMachine;

impl StateMachine for EchoMachine {
    fn authorize(&self, _: &Identity, _: &[u8], _: FormatVersion) -> Result<(), MachineError> {
        Ok(())
    }

    fn apply(&self, command: &[u8], _: &mut Transaction) -> Result<Vec<u8>, MachineError> {
        Ok(command.to_vec())
    }

    fn query(&self, _: &Identity, query: &[u8], _: &ReadView) -> Result<Vec<u8>, MachineError> {
        Ok(query.to_vec())
    }
}

/// openraft's suite builds memberships from default nodes.
impl Default for Member {
    fn default() -> Self {
        Self {
            name: String::new(),
            site: String::new(),
            address: ([127, 0, 0, 1], 0).into(),
        }
    }
}

struct TemporaryStoreBuilder;

impl StoreBuilder<TypeConfig, LogStore, StateStore, TempDir> for TemporaryStoreBuilder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateStore), StorageError<TypeConfig>> {
        let directory = TempDir::new().unwrap();
        let store = Arc::new(Store::open(directory.path()).unwrap());
        let log = LogStore::open(store.clone()).unwrap();
        Ok((
            directory,
            log,
            StateStore::acquire(store, Arc::new(EchoMachine)).await,
        ))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn passes_openraft_storage_suite() {
    Suite::test_all(TemporaryStoreBuilder).await.unwrap();
}

#[test]
fn transaction_merges_its_writes_and_rolls_back_one_command() {
    let directory = TempDir::new().unwrap();
    let store = Store::open(directory.path()).unwrap();
    let mut transaction = Transaction::new(store.get_view());
    transaction.begin_command(1);
    for key in ["a1", "a2", "a4", "b1"] {
        transaction.put(key.as_bytes(), b"old");
    }
    store.commit_transaction(transaction).unwrap();
    let earlier_view = store.get_view();

    let mut transaction = Transaction::new(store.get_view());
    transaction.begin_command(2);
    transaction.delete(b"a1");
    transaction.put(b"a2", b"new");
    transaction.put(b"a3", b"new");
    transaction.begin_command(3);
    transaction.delete(b"a3");
    transaction.put(b"a5", b"discarded");
    transaction.roll_back();

    let list_rows = |view: &ReadView| -> Vec<String> {
        let rows = view.scan_prefix(b"a").map(Result::unwrap);
        rows.map(|(key, value)| format!("{}={}", key.escape_ascii(), value.escape_ascii()))
            .collect()
    };
    assert_eq!(list_rows(&transaction), ["a2=new", "a3=new", "a4=old"]);
    assert_eq!(transaction.scan_range(b"", None).count(), 4);
    assert_eq!(transaction.scan_range(b"b", Some(b"a")).count(), 0);
    store.commit_transaction(transaction).unwrap();
    assert_eq!(list_rows(&store.get_view()), ["a2=new", "a3=new", "a4=old"]);
    assert_eq!(store.get_view().get_applied_index(), 3);
    assert_eq!(list_rows(&earlier_view), ["a1=old", "a2=old", "a4=old"]);
}
