//! What a machine does with a command of a later format version.

use std::collections::BTreeMap;
use std::sync::Arc;

use clast_metadata::create_machines;
use clast_raft::{LocalMachine, MachineError, ReadView, StateMachine, StoreError, Transaction};
use clast_rpc::{Identity, Role, encoding};

use crate::fixture::{PROFILE, build_identity};

/// A follower of a newer leader, which logs commands that this program does not know.
struct Follower(Arc<dyn StateMachine>);

impl StateMachine for Follower {
    fn authorize(&self, _: &Identity, _: &[u8]) -> Result<(), MachineError> {
        Ok(())
    }

    fn apply(
        &self,
        command: &[u8],
        transaction: &mut Transaction,
    ) -> Result<Vec<u8>, MachineError> {
        self.0.apply(command, transaction)
    }

    fn query(
        &self,
        caller: &Identity,
        query: &[u8],
        view: &ReadView,
    ) -> Result<Vec<u8>, MachineError> {
        self.0.query(caller, query, view)
    }
}

#[test]
fn a_replica_stops_at_a_committed_command_that_it_cannot_decode() {
    let machines = create_machines(PROFILE);
    let command = encoding::encode(&BTreeMap::from([("FutureCommand", 1)]));
    let caller = build_identity(Role::Gateway, "gateway-1", "site-0");
    for machine in [machines.cluster, machines.catalog] {
        let directory = tempfile::tempdir().unwrap();
        let mut replica =
            LocalMachine::open(directory.path(), Arc::new(Follower(machine))).unwrap();
        let error = replica.propose(&caller, &command).unwrap_err();
        assert!(
            matches!(
                error,
                MachineError::Store(StoreError::UnknownCommand { index: 1, .. })
            ),
            "{error}"
        );
        assert_eq!(replica.get_view().get_applied_index(), 0);
    }
}
