//! A transfer of padding that takes a connection through TCP's slow start before a read needs it.

use std::sync::LazyLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Lane, Method, Payload, Role, Router};

/// Slow start leaves a window of twice its longest flight: 3.7 MB after this length, and 1.9 MB after
/// half of it. A run has 2.1 MB at the default depth, and up to twice that in a file's last stripe.
const RESPONSE_LENGTH: usize = 4 << 20;
const SEGMENT_LENGTH: usize = 64 << 10;

static SEGMENT: LazyLock<Bytes> = LazyLock::new(|| vec![0; SEGMENT_LENGTH].into());

/// Requests [`RESPONSE_LENGTH`] bytes of padding. Every server answers it.
#[derive(Serialize, Deserialize)]
pub(crate) struct WarmUp;

impl Method for WarmUp {
    const ID: u16 = u16::MAX;
    const LANE: Lane = Lane::Read;
    const CALLERS: &'static [Role] = &[Role::Gateway];
    const CANCELLABLE: bool = true;
    type Response = ();
    type Error = ();
}

impl WarmUp {
    pub fn register_handler(router: &mut Router) {
        router.register(async |_, _: Self, _| {
            let segments = std::iter::repeat_n(SEGMENT.clone(), RESPONSE_LENGTH / SEGMENT_LENGTH);
            Ok(((), segments.collect::<Payload>()))
        });
    }
}
