//! The probe in which processes advertise the format versions that they support.
//!
//! Gateways accept no calls, and nothing new may enter a Raft log before an activation. So each
//! gateway leaves a signed advertisement with the nodes, which pass it on to the other gateways.

use std::collections::BTreeMap;

use clast_planner::GatewaySession;
use clast_rpc::{FormatVersion, Payload, Router, Ticket};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The highest format version that one gateway process supports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatAdvertisement {
    pub session: GatewaySession,
    pub supported_format: FormatVersion,
}

/// Exchanges advertisements.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeFormats {
    pub advertisement: Ticket<FormatAdvertisement>,
}

define_method!(ProbeFormats => Result<SupportedFormats, String>,
    id: 385, lane: Control, caller: Gateway, cancellable: false);

/// The answer to [`ProbeFormats`].
#[derive(Debug, Serialize, Deserialize)]
pub struct SupportedFormats {
    /// The highest version that the node supports.
    pub supported_format: FormatVersion,
    /// The version of its program. Earlier releases send none.
    #[serde(default)]
    pub program_version: Option<String>,
    /// The latest advertisement of each gateway that has probed the node.
    pub advertisements: Vec<Ticket<FormatAdvertisement>>,
}

impl ProbeFormats {
    pub fn register_handler(router: &mut Router) {
        let advertisements = Mutex::new(BTreeMap::new());
        router.register(move |caller, request: Self, _| {
            let mut advertisements = advertisements.lock();
            advertisements.insert(caller.name.clone(), request.advertisement);
            let response = SupportedFormats {
                supported_format: FormatVersion::LATEST,
                program_version: Some(env!("CARGO_PKG_VERSION").to_owned()),
                advertisements: advertisements.values().cloned().collect(),
            };
            std::future::ready(Ok((response, Payload::empty())))
        });
    }
}
