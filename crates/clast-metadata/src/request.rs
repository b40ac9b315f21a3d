//! Typed commands and queries over the byte-level state machine interface.
//!
//! Each request is a struct that implements [`Command`] or [`Query`]. A machine lists its requests
//! in two enums, whose variant and field names are the format of the log and the wire.

use std::fmt::Display;

use clast_codec::Profile;
use clast_raft::{MachineError, ReadView, StoreError, Transaction};
use clast_rpc::{FormatVersion, Identity, Role, encoding};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Rejection;
use crate::error::{ExecutionError, Outcome};
use crate::recovery::check_availability;

/// A request that changes the state.
pub(crate) trait Command {
    type Response: Serialize + DeserializeOwned;

    /// Whether a restored group accepts the command before it is reconciled.
    const IS_ALLOWED_IN_RECOVERY: bool = false;

    /// Returns the format version that introduced the command, or the newest of its fields that is
    /// set. Before that version is active, the client does not send the command and the leader
    /// does not log it. A logged command is applied whatever this returns.
    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V1
    }

    /// Checked on the leader before the command is logged.
    fn is_permitted(&self, caller: &Identity) -> bool {
        caller.role == Role::Gateway
    }

    /// Must be deterministic. A rejection discards the command's writes.
    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Self::Response>;
}

/// A request that reads the state.
pub(crate) trait Query {
    type Response: Serialize + DeserializeOwned;
    const CALLERS: &'static [Role] = &[Role::Gateway];

    /// Whether a restored group answers the query before it is reconciled.
    const IS_ALLOWED_IN_RECOVERY: bool = false;

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<Self::Response>;
}

/// Defines an enum with one variant, of the same name, for each request type.
macro_rules! define_requests {
    ($name:ident { $($request:ident),+ }) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        pub(crate) enum $name {
            $($request(Box<$request>)),+
        }

        $(impl From<$request> for $name {
            fn from(request: $request) -> Self {
                Self::$request(Box::new(request))
            }
        })+
    };
}
pub(crate) use define_requests;

/// Defines a state machine that dispatches to the listed commands and queries.
macro_rules! define_machine {
    (
        $machine:ident,
        $commands:ident { $($command:ident),+ $(,)? },
        $queries:ident { $($query:ident),+ $(,)? },
        $($method:item)*
    ) => {
        $crate::request::define_requests!($commands { $($command),+ });
        $crate::request::define_requests!($queries { $($query),+ });

        pub(crate) struct $machine {
            pub(crate) profile: clast_codec::Profile,
        }

        impl clast_raft::StateMachine for $machine {
            fn authorize(
                &self,
                caller: &clast_rpc::Identity,
                command: &[u8],
                active_format: clast_rpc::FormatVersion,
            ) -> Result<(), clast_raft::MachineError> {
                match $crate::request::decode_proposed_command(command)? {
                    $($commands::$command(command) => {
                        $crate::request::authorize_command(&*command, caller, active_format)
                    })+
                }
            }

            fn apply(
                &self,
                command: &[u8],
                transaction: &mut clast_raft::Transaction,
            ) -> Result<Vec<u8>, clast_raft::MachineError> {
                match $crate::request::decode_committed_command(command, transaction)? {
                    $($commands::$command(command) => {
                        $crate::request::apply_command(*command, transaction, self.profile)
                    })+
                }
            }

            fn query(
                &self,
                caller: &clast_rpc::Identity,
                query: &[u8],
                view: &clast_raft::ReadView,
            ) -> Result<Vec<u8>, clast_raft::MachineError> {
                match $crate::request::decode_query(query)? {
                    $($queries::$query(query) => {
                        $crate::request::execute_query(*query, view, caller)
                    })+
                }
            }

            $($method)*
        }
    };
}
pub(crate) use define_machine;

pub(crate) fn decode_query<R: DeserializeOwned>(bytes: &[u8]) -> Result<R, MachineError> {
    encoding::decode(bytes).map_err(reject_malformed_request)
}

pub(crate) fn decode_proposed_command<R: DeserializeOwned>(
    bytes: &[u8],
) -> Result<R, MachineError> {
    decode_command(bytes, false).map_err(reject_malformed_request)
}

/// The leader decoded the command before it logged it, so a failure stops this replica.
pub(crate) fn decode_committed_command<R: DeserializeOwned>(
    bytes: &[u8],
    view: &ReadView,
) -> Result<R, StoreError> {
    // The programs whose latest format was 1 or 2 ignored unknown fields, and replicas must agree.
    let ignores_unknown_fields = view.get_format_version() <= FormatVersion::V2;
    decode_command(bytes, ignores_unknown_fields).map_err(|reason| StoreError::UnknownCommand {
        index: view.get_applied_index(),
        reason,
    })
}

fn decode_command<R: DeserializeOwned>(
    bytes: &[u8],
    ignores_unknown_fields: bool,
) -> Result<R, String> {
    match encoding::decode_and_find_unknown_field(bytes).map_err(|error| error.to_string())? {
        (_, Some(path)) if !ignores_unknown_fields => Err(format!("unknown field {path}")),
        (command, _) => Ok(command),
    }
}

fn reject_malformed_request(reason: impl Display) -> MachineError {
    MachineError::Rejected(format!("malformed request: {reason}"))
}

pub(crate) fn authorize_command(
    command: &impl Command,
    caller: &Identity,
    active_format: FormatVersion,
) -> Result<(), MachineError> {
    check_permission(command.is_permitted(caller), caller)?;
    check_format(command.get_required_format(), active_format).map_err(MachineError::Rejected)
}

/// Returns the reason to refuse a request if the version `required` is above the `active` one.
pub(crate) fn check_format(required: FormatVersion, active: FormatVersion) -> Result<(), String> {
    if required <= active {
        return Ok(());
    }
    Err(format!(
        "the request needs format version {required}, but version {active} is active until every \
         node and gateway is upgraded; `clast cluster format` lists those that are not"
    ))
}

pub(crate) fn apply_command<C: Command>(
    command: C,
    transaction: &mut Transaction,
    profile: Profile,
) -> Result<Vec<u8>, MachineError> {
    encode_outcome(
        check_availability(transaction, C::IS_ALLOWED_IN_RECOVERY)
            .and_then(|()| command.apply(transaction, profile))
            .inspect_err(|_| transaction.roll_back()),
    )
}

pub(crate) fn execute_query<Q: Query>(
    query: Q,
    view: &ReadView,
    caller: &Identity,
) -> Result<Vec<u8>, MachineError> {
    check_permission(Q::CALLERS.contains(&caller.role), caller)?;
    let availability = check_availability(view, Q::IS_ALLOWED_IN_RECOVERY);
    encode_outcome(availability.and_then(|()| query.execute(view, caller)))
}

fn check_permission(is_permitted: bool, caller: &Identity) -> Result<(), MachineError> {
    let Identity { role, name, .. } = caller;
    if is_permitted {
        Ok(())
    } else {
        Err(MachineError::Rejected(format!(
            "{role} {name} is not permitted to make this request"
        )))
    }
}

fn encode_outcome<T: Serialize>(outcome: Outcome<T>) -> Result<Vec<u8>, MachineError> {
    let response: Result<T, Rejection> = match outcome {
        Ok(response) => Ok(response),
        Err(ExecutionError::Rejected(rejection)) => Err(rejection),
        Err(ExecutionError::Store(error)) => return Err(error.into()),
    };
    Ok(encoding::encode(&response))
}

impl From<ExecutionError> for MachineError {
    fn from(error: ExecutionError) -> Self {
        match error {
            ExecutionError::Rejected(rejection) => Self::Rejected(rejection.to_string()),
            ExecutionError::Store(error) => error.into(),
        }
    }
}
