//! The state machines of all groups on real stores, without replication and behind an emulated network.
//!
//! One copy of a catalog of ten million files fits on a small disk, and a later run can open it again.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use clast_common::task::run_blocking;
use clast_metadata::{Transport, create_machines};
use clast_raft::{GroupId, LocalMachine, MachineError, RaftError, Reply, StateMachine};
use clast_rpc::{ClusterId, FormatVersion, Identity, Role};

use crate::PROFILE;
use crate::bulk_load::BatchingMachine;

struct LocalGroup {
    machine: Arc<dyn StateMachine>,
    replica: Mutex<LocalMachine>,
}

#[derive(Clone)]
pub struct LocalShards {
    /// The `cluster` group, and then the shards.
    groups: Arc<[LocalGroup]>,
    caller: Arc<Identity>,
    /// Every request takes two of these: to a leader in another site, and from there to its quorum.
    pub round_trip_time: Duration,
}

impl LocalShards {
    /// Opens or creates the stores in `directory`.
    pub fn open(directory: &Path, shard_count: u32) -> anyhow::Result<Self> {
        let machines = create_machines(PROFILE);
        let open_group = |index: u32| {
            let machine: Arc<dyn StateMachine> = match index {
                0 => machines.cluster.clone(),
                _ => Arc::new(BatchingMachine(machines.catalog.clone())),
            };
            let mut replica =
                LocalMachine::open(&directory.join(index.to_string()), machine.clone())?;
            replica.activate_format(FormatVersion::LATEST)?;
            let replica = Mutex::new(replica);
            anyhow::Ok(LocalGroup { machine, replica })
        };
        let groups = std::thread::scope(|scope| {
            let threads = (0..=shard_count).map(|index| scope.spawn(move || open_group(index)));
            (Vec::from_iter(threads).into_iter())
                .map(|thread| thread.join().expect("opening a store does not panic"))
                .collect::<anyhow::Result<_>>()
        })?;
        Ok(Self {
            groups,
            caller: Arc::new(Identity {
                cluster_id: ClusterId([0; 16]),
                role: Role::Gateway,
                name: "benchmark".to_owned(),
                site: "site-0".to_owned(),
                may_vote: false,
            }),
            round_trip_time: Duration::ZERO,
        })
    }

    async fn execute_request(
        &self,
        group: GroupId,
        execute: impl FnOnce(&LocalGroup, &Identity) -> Result<Vec<u8>, MachineError> + Send + 'static,
    ) -> Result<Reply, RaftError> {
        if !self.round_trip_time.is_zero() {
            tokio::time::sleep(2 * self.round_trip_time).await;
        }
        let index = match group {
            GroupId::Cluster => 0,
            GroupId::Catalog(shard) => shard as usize + 1,
        };
        let (groups, caller) = (self.groups.clone(), self.caller.clone());
        let body = run_blocking(move || execute(&groups[index], &caller)).await;
        let body = body.map_err(|error| RaftError::Rejected(error.to_string()))?;
        Ok(Reply {
            applied_index: 0,
            body: body.into(),
        })
    }
}

impl Transport for LocalShards {
    fn get_catalog_shard_count(&self) -> u32 {
        self.groups.len() as u32 - 1
    }

    fn get_active_format(&self) -> FormatVersion {
        FormatVersion::LATEST
    }

    async fn propose(&self, group: GroupId, command: Bytes) -> Result<Reply, RaftError> {
        self.execute_request(group, move |group, caller| {
            let mut replica = group.replica.lock().expect("no request panics");
            replica.propose(caller, &command)
        })
        .await
    }

    async fn query(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        self.execute_request(group, move |group, caller| {
            let view = group.replica.lock().expect("no request panics").get_view();
            group.machine.query(caller, &query, &view)
        })
        .await
    }

    async fn query_committed(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        self.query(group, query).await
    }

    async fn watch(&self, _: GroupId, _: u64, _: Duration, _: Bytes) -> Result<Reply, RaftError> {
        Err(RaftError::Rejected(
            "local shards cannot be watched".to_owned(),
        ))
    }
}
