//! Executes clients' commands and queries on a leader, and queries that tolerate staleness on a follower.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_common::task::run_blocking;
use clast_rpc::encoding::encode;
use clast_rpc::{Identity, Payload, Role};
use openraft::async_runtime::WatchReceiver;

use super::Host;
use crate::client::check_command_length;
use crate::directory::{CandidateTable, list_groups};
use crate::protocol::{Execute, Operation, Refusal, describe_refusal};
use crate::replica::{Instance, Replica};
use crate::storage::{OperationKind, Severity};
use crate::types::{Command, GroupRecord};
use crate::{BootstrapId, GroupId, LeadershipId, MachineError, ReadView, StateMachine, StoreError};

const MAX_WATCH_DURATION: Duration = Duration::from_secs(600);
/// A command up to this long is authorized without a blocking thread, which would cost more.
const MAX_INLINE_COMMAND_LENGTH: usize = 16 << 10;

/// The applied index and the state machine's response.
type Response = Result<(u64, Payload), Refusal>;

impl From<MachineError> for Refusal {
    fn from(error: MachineError) -> Self {
        match error {
            MachineError::Rejected(reason) => Self::Rejected(reason),
            MachineError::Store(error) => Self::from_transient(error),
        }
    }
}

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Self {
        Self::from_transient(error)
    }
}

pub(super) async fn execute_operation(
    host: Arc<Host>,
    caller: Arc<Identity>,
    request: Execute,
    body: Bytes,
) -> Response {
    let (group, operation) = (request.group, request.operation);
    if group != GroupId::Cluster && caller.role != Role::Gateway {
        return Err(Refusal::Rejected(format!(
            "only gateways may use group {group}"
        )));
    }
    host.check_storage(group).map_err(Refusal::from_transient)?;
    let replica = host.get_replica(group)?;
    let instance = match operation {
        Operation::QueryFollower { history } => get_current_voter(&replica, history)?,
        _ => get_leader(&replica, request.leadership)?,
    };
    if !matches!(
        operation,
        Operation::Watch { .. } | Operation::QueryFollower { .. }
    ) {
        activate_format(&host, &instance).await?;
    }
    let min_index = match operation {
        Operation::Propose => {
            let current_epoch = replica.bootstrap_id.recovery_epoch;
            if (request.recovery_epoch).is_some_and(|epoch| epoch < current_epoch) {
                return Err(Refusal::from_transient("the command precedes a recovery"));
            }
            check_command_length(&body).map_err(Refusal::Rejected)?;
            host.check_write_space(group, &instance)?;
            let active_format = instance.get_format_version();
            let is_short = body.len() <= MAX_INLINE_COMMAND_LENGTH;
            // The copy returns the transport's buffer, which the log's tail would otherwise hold.
            let authorize = move || {
                replica
                    .machine
                    .authorize(&caller, &body, active_format)
                    .map(|()| Bytes::copy_from_slice(&body))
            };
            let command = if is_short {
                authorize()
            } else {
                run_blocking(authorize).await
            }?;
            return commit_command(&instance, Command::Machine(command)).await;
        }
        Operation::RecordGroup(record) => {
            check_record(&host, &caller, &record).await?;
            return commit_command(&instance, Command::RecordGroup(record)).await;
        }
        Operation::GetCandidateTable => {
            instance.read_barrier.wait_until_current().await?;
            return read_state(&host, &instance, replica, 0, |machine, view| {
                Ok(encode(&CandidateTable {
                    candidates: machine.list_candidates(view)?,
                    groups: list_groups(view)?,
                }))
            })
            .await;
        }
        Operation::Query => {
            instance.read_barrier.wait_until_current().await?;
            0
        }
        Operation::QueryFollower { .. } => 0,
        Operation::Watch { after_index, wait } => {
            // After a timeout the query sees the unchanged state.
            let _ = tokio::time::timeout(
                wait.min(MAX_WATCH_DURATION),
                replica.store.wait_past_index(after_index),
            )
            .await;
            after_index
        }
    };
    #[cfg(feature = "fault-injection")]
    if clast_faults::get_fault::<String>("fail_queries_containing")
        .is_some_and(|text| String::from_utf8_lossy(&body).contains(&text))
    {
        if let Some(delay) = clast_faults::get_fault("query_failure_delay_milliseconds") {
            tokio::time::sleep(std::time::Duration::from_millis(delay)).await;
        }
        return Err(Refusal::from_transient("injected query failure"));
    }
    read_state(
        &host,
        &instance,
        replica,
        min_index,
        move |machine, view| machine.query(&caller, &body, view),
    )
    .await
}

/// Returns the instance of `replica` if it leads, under `expected_leadership` if that is given.
fn get_leader(
    replica: &Replica,
    expected_leadership: Option<LeadershipId>,
) -> Result<Arc<Instance>, Refusal> {
    let instance = replica
        .get_instance()
        .filter(|instance| instance.raft.is_leader());
    let instance = instance.ok_or_else(|| Refusal::from_transient("the node is not the leader"))?;
    instance.check_state()?;
    let leadership = instance.get_leadership();
    // The comparison that a refusal causes would hide the planted bug from the history checker.
    #[cfg(feature = "fault-injection")]
    let expected_leadership =
        expected_leadership.filter(|_| !clast_faults::is_fault_set("bug_vote_from_old_disk"));
    if expected_leadership.is_some_and(|expected| expected != leadership) {
        return Err(Refusal::OtherLeadership(leadership));
    }
    Ok(instance)
}

/// Returns the instance of `replica` if it is an undamaged voter of `history` that has recently heard
/// from a leader. A restarted replica becomes a voter only once it has caught up (I7).
fn get_current_voter(replica: &Replica, history: BootstrapId) -> Result<Arc<Instance>, Refusal> {
    let is_current = |instance: &Arc<Instance>| {
        let receiver = instance.raft.server_metrics();
        let is_voter =
            (receiver.borrow_watched().membership_config.voter_ids()).any(|id| id == instance.id);
        is_voter
            && replica.bootstrap_id == history
            && !replica.store.is_damaged()
            && !replica.is_leaderless()
            && !instance.get_report().is_behind
    };
    let instance = replica.get_instance().filter(is_current);
    instance.ok_or_else(|| Refusal::from_transient("the node is not a current voter"))
}

/// Raises the format version of the group that `instance` leads to that of this process.
pub(super) async fn activate_format(host: &Host, instance: &Instance) -> Result<(), Refusal> {
    let version = host.client.get_active_format();
    if instance.get_format_version() < version {
        commit_command(instance, Command::ActivateFormat(version)).await?;
    }
    Ok(())
}

pub(super) async fn commit_command(instance: &Instance, command: Command) -> Response {
    let response = instance
        .raft
        .client_write(command)
        .await
        .map_err(Refusal::from_transient)?;
    instance.check_state()?;
    Ok((
        response.log_id.index,
        response.data.map_err(Refusal::Rejected)?.into(),
    ))
}

/// Checks that `caller` is a voter of the group of `record`, whatever the record itself says.
async fn check_record(host: &Host, caller: &Identity, record: &GroupRecord) -> Result<(), Refusal> {
    let group = record.group;
    let is_known_group = group < GroupId::Catalog(host.client.get_catalog_shard_count());
    let voter = (record.voters.values()).find(|voter| voter.name == caller.name);
    if let Some(voter) = voter
        && caller.may_vote
        && is_known_group
        && record.membership_index.is_some()
    {
        host.client.discovery.add_hint(group, voter.clone());
        if host.is_current_voter(group, &caller.name).await == Some(true) {
            return Ok(());
        }
    }
    Err(Refusal::Rejected(describe_refusal(group, &caller.name)))
}

async fn read_state(
    host: &Host,
    instance: &Instance,
    replica: Arc<Replica>,
    min_index: u64,
    read: impl FnOnce(&dyn StateMachine, &ReadView) -> Result<Vec<u8>, MachineError> + Send + 'static,
) -> Response {
    // The state may have stalled below the index that the caller waited for.
    instance.check_state()?;
    let query = move || {
        let _operation = replica.store.activity.begin_operation(OperationKind::Query);
        let view = replica.store.get_view();
        let applied_index = view.get_applied_index();
        if applied_index < min_index {
            return Err(Refusal::Unavailable(format!(
                "applied index {applied_index} is below {min_index}"
            )));
        }
        let result = read(&*replica.machine, &view);
        match &result {
            Err(MachineError::Store(error @ StoreError::Engine(_))) => {
                replica.store.record_read_error(Severity::Unreadable, error);
            }
            // A row that passes its checksum but cannot be decoded may be the same on every replica.
            // Only a comparison can tell.
            Err(MachineError::Store(StoreError::Corrupt(_))) => {
                *replica.store.decode_failure_time.lock() = Some(Instant::now());
            }
            _ => {}
        }
        Ok((applied_index, result?.into()))
    };
    host.query_threads.run_query(query).await
}
