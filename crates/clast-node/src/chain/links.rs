//! The padding that prepares a hop's connections between sites.

use std::time::Duration;

use bytes::Bytes;
use clast_protocol::{ExchangePadding, MAX_PADDING_LENGTH, WarmUpLinks};
use clast_rpc::{Client, Lane, Payload};
use futures::future::join_all;

const PADDING_TIMEOUT: Duration = Duration::from_secs(5);

static ZEROS: [u8; 64 << 10] = [0; _];

/// Returns `length` zeros, but at most [`MAX_PADDING_LENGTH`].
pub fn build_padding(length: u64) -> Payload {
    let length = length.min(MAX_PADDING_LENGTH) as usize;
    ((0..length).step_by(ZEROS.len()))
        .map(|start| Bytes::from_static(&ZEROS[..ZEROS.len().min(length - start)]))
        .collect()
}

/// Implements [`WarmUpLinks`]. A failure only costs speed.
pub async fn warm_up_links(client: &Client, request: WarmUpLinks) {
    let length = request.padding_length;
    let inputs = request.senders.iter().map(|peer| (peer, 0, length));
    let outputs = request.targets.iter().map(|peer| (peer, length, 0));
    let mut calls = Vec::new();
    for (peer, request_length, response_length) in inputs.chain(outputs) {
        if client.claim_warm_up(peer, Lane::Bulk) {
            calls.push(async move {
                let (request, padding) = (
                    ExchangePadding { response_length },
                    build_padding(request_length),
                );
                client
                    .call(peer, &request, padding, PADDING_TIMEOUT)
                    .await
                    .ok();
            });
        }
    }
    join_all(calls).await;
}
