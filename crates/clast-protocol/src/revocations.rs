//! Delivery of certificate revocations.

use clast_common::task::spawn_blocking;
use clast_rpc::{Bundle, Payload, Revocation, Router};
use serde::{Deserialize, Serialize};

/// Makes a node enforce `revocations` and store them durably.
#[derive(Debug, Serialize, Deserialize)]
pub struct AddRevocations {
    pub revocations: Vec<Revocation>,
}

define_method!(AddRevocations => Result<(), String>,
    id: 380, lane: Control, caller: Gateway, cancellable: false);

/// Returns the revocations that a node enforces, for a recovery that may have lost them.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRevocations {}

define_method!(ListRevocations => Result<Vec<Revocation>, String>,
    id: 381, lane: Control, caller: Gateway, cancellable: true);

impl AddRevocations {
    /// Also registers the handler of [`ListRevocations`].
    pub fn register_handler(router: &mut Router, bundle: Bundle) {
        router.register({
            let bundle = bundle.clone();
            move |_, _: ListRevocations, _| {
                std::future::ready(Ok((
                    bundle.revocations().list_revocations(),
                    Payload::empty(),
                )))
            }
        });
        router.register(move |_, request: Self, _| {
            let bundle = bundle.clone();
            let task =
                spawn_blocking(move || bundle.revocations().add_revocations(&request.revocations));
            async move {
                let result = task.await.map_err(|error| error.to_string())?;
                result.map_err(|error| error.to_string())?;
                Ok(((), Payload::empty()))
            }
        });
    }
}
