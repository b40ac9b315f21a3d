//! A transport that applies every command twice, and can apply it again much later.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_codec::Profile;
use clast_metadata::{Rejection, Transport, create_machines};
use clast_raft::{GroupId, LocalMachine, MachineError, RaftError, Reply};
use clast_rpc::{FormatVersion, Identity, encoding};
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use tempfile::TempDir;
use tokio::sync::watch;

pub const SHARD_COUNT: u32 = 2;

#[derive(Clone)]
pub struct Proposal {
    pub group: GroupId,
    pub caller: Arc<Identity>,
    pub command: Bytes,
}

pub struct LocalGroups {
    machines: Vec<Mutex<LocalMachine>>,
    /// Proposals that were not rolled back.
    pub history: Mutex<Vec<Proposal>>,
    applied_index: watch::Sender<u64>,
    /// Set for a restore of a volume, whose retry issues another write epoch.
    pub skips_retries: Mutex<bool>,
    /// The number of proposals after which one fails, and whether that one is still applied.
    pub next_failure: Mutex<Option<(usize, bool)>>,
    profile: Profile,
    directory: TempDir,
}

impl LocalGroups {
    /// Opens groups in which every capability is active, even an unfinished one.
    pub fn open(profile: Profile) -> Self {
        let groups = Self::open_in_format_1(profile);
        groups.activate_format(FormatVersion(u16::MAX));
        groups
    }

    pub fn activate_format(&self, version: FormatVersion) {
        for machine in &self.machines {
            machine.lock().activate_format(version).unwrap();
        }
    }

    pub fn open_in_format_1(profile: Profile) -> Self {
        let directory = TempDir::new().unwrap();
        let machines = create_machines(profile);
        let open_machine = |index: u32| {
            let machine = if index == 0 {
                &machines.cluster
            } else {
                &machines.catalog
            };
            let path = directory.path().join(index.to_string());
            Mutex::new(LocalMachine::open(&path, Arc::clone(machine)).unwrap())
        };
        Self {
            machines: (0..=SHARD_COUNT).map(open_machine).collect(),
            history: Mutex::default(),
            applied_index: watch::Sender::new(0),
            skips_retries: Mutex::default(),
            next_failure: Mutex::default(),
            profile,
            directory,
        }
    }

    fn get_machine(&self, group: GroupId) -> &Mutex<LocalMachine> {
        match group {
            GroupId::Cluster => &self.machines[0],
            GroupId::Catalog(shard) => &self.machines[shard as usize + 1],
        }
    }

    pub fn apply_proposal(&self, proposal: &Proposal) -> Result<Reply, RaftError> {
        let mut machine = self.get_machine(proposal.group).lock();
        let result = machine.propose(&proposal.caller, &proposal.command);
        self.applied_index.send_modify(|index| *index += 1);
        self.build_reply(result)
    }

    fn build_reply(&self, result: Result<Vec<u8>, MachineError>) -> Result<Reply, RaftError> {
        match result {
            Ok(body) => Ok(Reply {
                applied_index: *self.applied_index.borrow(),
                body: body.into(),
            }),
            Err(MachineError::Rejected(reason)) => Err(RaftError::Rejected(reason)),
            Err(MachineError::Store(error)) => panic!("a request stopped the replica: {error}"),
        }
    }

    /// Replaces `shard` by a backup from the time when the history had `proposal_count` entries.
    pub fn restore_backup(&self, shard: u32, proposal_count: usize) {
        let group = GroupId::Catalog(shard);
        let path = TempDir::new_in(&self.directory).unwrap().keep();
        let mut machine = LocalMachine::open(&path, create_machines(self.profile).catalog).unwrap();
        machine.activate_format(FormatVersion(u16::MAX)).unwrap();
        for proposal in &self.history.lock()[..proposal_count] {
            if proposal.group == group {
                machine
                    .propose(&proposal.caller, &proposal.command)
                    .unwrap();
            }
        }
        *self.get_machine(group).lock() = machine;
    }

    /// Applies a delayed duplicate of every earlier command, newest first.
    pub fn replay_history(&self) {
        for proposal in self.history.lock().iter().rev() {
            self.apply_proposal(proposal).unwrap();
        }
    }
}

#[derive(Clone)]
pub struct LocalTransport {
    pub groups: Arc<LocalGroups>,
    pub caller: Arc<Identity>,
}

impl Transport for LocalTransport {
    fn get_catalog_shard_count(&self) -> u32 {
        SHARD_COUNT
    }

    fn get_active_format(&self) -> FormatVersion {
        let machine = self.groups.get_machine(GroupId::Cluster).lock();
        machine.get_view().get_format_version()
    }

    async fn propose(&self, group: GroupId, command: Bytes) -> Result<Reply, RaftError> {
        let proposal = Proposal {
            group,
            caller: Arc::clone(&self.caller),
            command,
        };
        let failure = self.groups.next_failure.lock().take();
        if let Some((remaining_count, is_applied)) = failure {
            let Some(remaining_count) = remaining_count.checked_sub(1) else {
                if is_applied {
                    self.groups.apply_proposal(&proposal)?;
                }
                self.groups.history.lock().push(proposal);
                return Err(RaftError::Rejected("an injected failure".to_owned()));
            };
            *self.groups.next_failure.lock() = Some((remaining_count, is_applied));
        }
        let first = self.groups.apply_proposal(&proposal)?;
        if *self.groups.skips_retries.lock() {
            return Ok(first);
        }
        let retry = self.groups.apply_proposal(&proposal)?;
        assert_eq!(first.body, retry.body, "a retry got a different response");
        if encoding::decode::<Result<IgnoredAny, Rejection>>(&first.body)
            .unwrap()
            .is_ok()
        {
            self.groups.history.lock().push(proposal);
        }
        Ok(retry)
    }

    async fn query(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        let reply = self.groups.build_reply(
            self.groups
                .get_machine(group)
                .lock()
                .query(&self.caller, &query),
        );
        // Lets other tasks change the state while the reply is in flight.
        tokio::task::yield_now().await;
        reply
    }

    async fn query_committed(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        self.query(group, query).await
    }

    async fn watch(
        &self,
        group: GroupId,
        after_index: u64,
        timeout: Duration,
        query: Bytes,
    ) -> Result<Reply, RaftError> {
        let mut applied_index = self.groups.applied_index.subscribe();
        let _ = tokio::time::timeout(
            timeout,
            applied_index.wait_for(|&index| index > after_index),
        )
        .await;
        self.query(group, query).await
    }
}
