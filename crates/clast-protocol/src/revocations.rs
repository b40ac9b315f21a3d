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

impl AddRevocations {
    pub fn register_handler(router: &mut Router, bundle: Bundle) {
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
