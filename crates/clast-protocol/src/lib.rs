//! The RPC methods of a storage node, and the [`record`]s that they carry.
//!
//! Offsets and lengths are in record space: 0 is the first record, and the slot file's header is
//! not addressable.

/// Implements [`clast_rpc::Method`] for a request type that one role may send.
#[macro_export]
macro_rules! define_method {
    ($request:ty => Result<$response:ty, $error:ty>,
     id: $id:literal, lane: $lane:ident, caller: $role:ident, cancellable: $cancellable:literal) => {
        impl clast_rpc::Method for $request {
            const ID: u16 = $id;
            const LANE: clast_rpc::Lane = clast_rpc::Lane::$lane;
            const CALLERS: &'static [clast_rpc::Role] = &[clast_rpc::Role::$role];
            const CANCELLABLE: bool = $cancellable;
            type Response = $response;
            type Error = $error;
        }
    };
}

mod chain;
mod chain_admission;
mod chain_client;
mod chain_links;
mod combine;
mod directories;
mod disk;
mod formats;
pub mod fragment;
mod metrics;
pub mod record;
mod restrictions;
mod revocations;
mod slot;
mod survey;
mod trace;
mod traffic;

pub use chain::*;
pub use chain_admission::*;
pub use chain_client::ChainRun;
pub use chain_links::*;
pub use combine::*;
pub use directories::*;
pub use disk::*;
pub use formats::*;
pub use metrics::*;
pub use restrictions::*;
pub use revocations::*;
pub use slot::*;
pub use survey::*;
pub use trace::*;
pub use traffic::*;
