//! The gateway's side of a recode chain. No fragment passes through it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use clast_rpc::{Client, GatewayKeys, Method, Payload};
use futures::future::try_join_all;

use crate::{
    BeginTransfer, ChainClaims, ChainError, ChainPlan, ChainReport, ChainTarget, FinishTransfer,
    InterruptTransfer, RepairTraffic, RunChain, SlotError, TransferId,
};

/// Bounds how long hops remember a ticket. It is also the clock skew that repair tolerates.
const TICKET_LIFETIME: Duration = Duration::from_secs(15 * 60);

/// Only one process coordinates a volume epoch, so a per-process counter orders its transfers.
static NEXT_SEQUENCE: AtomicU64 = AtomicU64::new(0);

/// One run of a chain: [`Self::begin_transfers`], [`Self::stream_records`], [`Self::finish_transfers`].
/// Runs into one target must not overlap in time: the later one ends the earlier one.
///
/// An empty span needs no hops. It creates the targets' files and extends them to its start,
/// which completes an empty volume or one that ends in a released range.
pub struct ChainRun<'a> {
    client: &'a Client,
    plan: &'a ChainPlan,
    transfer: TransferId,
}

impl<'a> ChainRun<'a> {
    /// Opens the targets' files for the last hop. `committed_length` and `layout` are those of the volume.
    pub async fn begin_transfers(
        client: &'a Client,
        plan: &'a ChainPlan,
        committed_length: u64,
        layout: clast_codec::LayoutKind,
    ) -> Result<Self, ChainError> {
        if !plan.span.range.is_empty() {
            plan.check_target_rows()?;
        }
        let transfer = TransferId {
            epoch: plan.epoch,
            sequence: NEXT_SEQUENCE.fetch_add(1, Ordering::Relaxed),
        };
        let sender = plan.hops.last().and_then(|hop| hop.peer.name.as_deref());
        call_targets(client, plan, |target| BeginTransfer {
            slot_file: target.slot_file,
            transfer,
            sender: sender.map(str::to_owned),
            row: target.row.clone(),
            span: plan.span.clone(),
            committed_length,
            layout,
            class: plan.class,
        })
        .await?;
        Ok(Self {
            client,
            plan,
            transfer,
        })
    }

    /// Has the hops deliver the records from the start of the span to the report's `end`. The caller's
    /// clock is `clock_lag` behind those of the hops, which check the ticket's expiry.
    pub async fn stream_records(
        &self,
        keys: &GatewayKeys,
        clock_lag: Duration,
    ) -> Result<ChainReport, ChainError> {
        if self.plan.span.range.is_empty() {
            return Ok(ChainReport {
                end: self.plan.span.range.start,
                traffic: RepairTraffic::default(),
            });
        }
        call_last_hop(self.client, keys, self.plan, self.transfer, clock_lag).await
    }

    /// On success every target durably holds unaudited records up to `end`, and accepts no more.
    pub async fn finish_transfers(self, end: u64) -> Result<(), ChainError> {
        call_targets(self.client, self.plan, |target| FinishTransfer {
            slot_file: target.slot_file,
            transfer: self.transfer,
            end,
            class: self.plan.class,
        })
        .await
        .map(drop)
    }

    /// Ends a run whose stream has failed. Returns the offset up to which every target claims to hold
    /// durable, unaudited records, unless that is the start of the span.
    pub async fn interrupt_transfers(self) -> Option<u64> {
        let calls = call_targets(self.client, self.plan, |target| InterruptTransfer {
            slot_file: target.slot_file,
            transfer: self.transfer,
            class: self.plan.class,
        });
        let (span, end) = (&self.plan.span, calls.await.ok()?.into_iter().min()?);
        (end > span.range.start && span.contains_range(&(span.range.start..end))).then_some(end)
    }
}

async fn call_targets<M: Method<Error = SlotError>>(
    client: &Client,
    plan: &ChainPlan,
    build_request: impl Fn(&ChainTarget) -> M,
) -> Result<Vec<M::Response>, ChainError> {
    let calls = (0..plan.targets.len()).map(|index| {
        let target = &plan.targets[index];
        let request = build_request(target);
        async move {
            client
                .call(&target.peer, &request, Payload::empty(), plan.hop_timeout)
                .await
                .map(|(response, _)| response)
                .map_err(|error| ChainError::from_target_call(index, error))
        }
    });
    try_join_all(calls).await
}

async fn call_last_hop(
    client: &Client,
    keys: &GatewayKeys,
    plan: &ChainPlan,
    transfer: TransferId,
    clock_lag: Duration,
) -> Result<ChainReport, ChainError> {
    let ticket = keys.sign_ticket(&ChainClaims {
        plan: plan.clone(),
        transfer,
        nonce: rand::random(),
        expires_at: (SystemTime::now() + clock_lag + TICKET_LIFETIME).into(),
    });
    let hop = plan.hops.len() - 1;
    // The last hop starts batches for half of `hop_timeout`, then fetches and delivers the last.
    let timeout = plan.hop_timeout / 2 + plan.get_batch_timeout(hop) + plan.hop_timeout;
    let (report, _) = client
        .call(
            &plan.hops[hop].peer,
            &RunChain { ticket },
            Payload::empty(),
            timeout,
        )
        .await
        .map_err(|error| ChainError::from_hop_call(plan, hop, error))?;
    let range = &plan.span.range;
    if !plan.span.contains_range(&(range.start..report.end)) {
        let message = format!("reported end {} is outside {range:?}", report.end);
        let error = SlotError::InvalidRequest { message };
        return Err(ChainError::HopFailed { hop, error });
    }
    Ok(report)
}
