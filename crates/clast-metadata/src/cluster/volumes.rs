//! The commands of the write path: create, reopen, advance and seal (I8, I9).
//!
//! A write epoch belongs to one request of one session. Once it is sealed its committed range is
//! final, and the next write epoch starts at the end of that range, so no address is reused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use clast_codec::{Layout, LayoutKind, Matrix, Profile};
use clast_planner::{
    GatewaySession, NodeId, RangeSet, Slot, Volume, VolumeClass, VolumeId, WriteEpoch,
};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::gateways::check_lease;
use super::nodes::is_in_service;
use super::placement::{check_placement, check_recipients, check_site_limit};
use super::schema::{
    STAGING_CREATIONS, Sequence, TEMPLATE_MATRIX, VOLUME_CREATIONS, VOLUME_HEADS, issue_generation,
};
use super::shard_positions::{ShardPositions, record_positions};
use super::unsettled_epochs::add_unsettled_epoch;
use super::volume_store::{
    VolumeFence, load_volume, modify_volume, resolve_matrix, retain_matrix, seal_volume,
    store_volume,
};
use crate::error::{Outcome, ensure_argument};
use crate::request::{Command, Query};
use crate::superseded::derive_generation_base;
use crate::versioned::Versioned;
use crate::{LengthAdvance, Rejection, UniqueId};

pub(super) fn find_layout(profile: Profile, kind: LayoutKind) -> Outcome<Layout> {
    let reason = || format!("only the default and the small profile have the layout {kind}");
    Ok((profile.get_layout(kind)).ok_or_else(|| Rejection::InvalidArgument(reason()))?)
}

/// Certification (I1) takes too long for a state machine, so it is the proposing gateway's duty.
pub(super) fn check_matrix_shape(matrix: &Matrix, layout: Layout) -> Outcome<()> {
    let shape = (matrix.row_count(), matrix.column_count());
    let expected = (layout.slot_count(), layout.symbol_count());
    ensure_argument!(
        shape == expected,
        "the matrix has shape {shape:?}, expected {expected:?}"
    );
    Ok(())
}

/// Returns the write epoch that follows `last` and is reserved or not, as `is_reserved` says.
pub(super) fn issue_write_epoch(last: WriteEpoch, is_reserved: bool) -> Outcome<WriteEpoch> {
    let describe_failure = || Rejection::InvalidArgument(format!("no write epoch follows {last}"));
    Ok(last.get_next(is_reserved).ok_or_else(describe_failure)?)
}

/// Makes `write_epoch` current from the committed length on, in place of any empty one.
pub(super) fn start_write_epoch<M>(volume: &mut Volume<M>, write_epoch: WriteEpoch) {
    let length = volume.committed_length;
    volume.write_epochs.retain(|&(_, start)| start < length);
    volume.write_epochs.push((write_epoch, length));
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SetTemplateMatrix {
    pub matrix: Arc<Matrix>,
}

impl Command for SetTemplateMatrix {
    type Response = Arc<Matrix>;

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Arc<Matrix>> {
        if let Some(existing) = TEMPLATE_MATRIX.get(transaction, ())? {
            return Ok(existing);
        }
        check_matrix_shape(&self.matrix, profile.group_layout())?;
        if transaction.get_format_version() >= FormatVersion::V2
            && Sequence::Generation.peek_number(transaction)? == 1
        {
            Sequence::Generation
                .skip_numbers(transaction, derive_generation_base(&self.matrix).0)?;
        }
        TEMPLATE_MATRIX.put(transaction, (), &self.matrix)?;
        record_change(transaction, Entity::TemplateMatrix)?;
        Ok(self.matrix)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CreateVolume {
    pub request: UniqueId,
    pub session: GatewaySession,
    pub matrix: Arc<Matrix>,
    pub holders: Vec<NodeId>,
    #[serde(default, skip_serializing_if = "VolumeClass::is_archive")]
    pub class: VolumeClass,
    #[serde(default, skip_serializing_if = "LayoutKind::is_groups")]
    pub layout: LayoutKind,
}

impl Command for CreateVolume {
    type Response = Volume;

    fn get_required_format(&self) -> FormatVersion {
        (self.class.get_required_format()).max(self.layout.get_required_format())
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Volume> {
        let Self {
            request,
            session,
            matrix,
            holders,
            class,
            layout,
        } = self;
        if let Some(id) = VOLUME_CREATIONS.get(transaction, request)? {
            let volume = load_volume(transaction, id)?;
            // A later write epoch belongs to another request.
            if volume.owner != Some(session) || volume.current_write_epoch() != WriteEpoch(1) {
                return Err(Rejection::Conflict.into());
            }
            return resolve_matrix(transaction, volume);
        }
        check_lease(transaction, session)?;
        let layout = find_layout(profile, layout)?;
        check_matrix_shape(&matrix, layout)?;
        let slot_count = layout.slot_count();
        ensure_argument!(
            holders.len() == slot_count,
            "{} holders given, expected {slot_count}",
            holders.len()
        );
        check_recipients(transaction, holders.iter().copied(), is_in_service)?;
        check_placement(transaction, profile, &holders, &[])?;
        if layout.kind() == LayoutKind::Grid {
            check_site_limit(transaction, &holders, &[], layout.tolerance())?;
        }

        let id = VolumeId::new(class, Sequence::Volume.issue_number(transaction)?);
        let create_slot = |node| Ok(Slot::new(node, issue_generation(transaction)?));
        let slots = holders
            .into_iter()
            .map(create_slot)
            .collect::<Outcome<_>>()?;
        let mut volume = Volume::new(id, retain_matrix(transaction, &matrix)?, slots);
        (volume.owner, volume.layout) = (Some(session), layout.kind());
        store_volume(transaction, &volume, &BTreeSet::new())?;
        add_unsettled_epoch(transaction, &volume)?;
        VOLUME_CREATIONS.put(transaction, request, &id)?;
        if id.is_staging() {
            STAGING_CREATIONS.put(transaction, id, &request)?;
        }
        Ok(volume.with_matrix(matrix))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReopenVolume {
    pub fence: VolumeFence,
    pub session: GatewaySession,
}

impl Command for ReopenVolume {
    type Response = Volume;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Volume> {
        self.fence.swap_volume(transaction, |transaction, volume| {
            check_lease(transaction, self.session)?;
            let id = volume.id;
            ensure_argument!(!id.is_staging(), "staging volume {id} cannot be reopened");
            let is_idle = volume.owner.is_none() && volume.transfers.is_empty();
            let is_intact = volume.slots.iter().all(Slot::is_intact);
            if !is_idle || !is_intact || volume.finalization.is_some() {
                return Err(Rejection::Conflict.into());
            }
            check_recipients(transaction, volume.iter_nodes(), is_in_service)?;
            let last = volume.current_write_epoch();
            let write_epoch = match transaction.get_format_version() {
                FormatVersion::V1 => WriteEpoch(last.0.checked_add(1).ok_or(Rejection::Conflict)?),
                _ if volume.is_unreconciled() => return Err(Rejection::Conflict.into()),
                _ => issue_write_epoch(last, false)?,
            };
            start_write_epoch(volume, write_epoch);
            volume.owner = Some(self.session);
            add_unsettled_epoch(transaction, volume)
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SealVolume {
    pub volume: VolumeId,
    pub write_epoch: WriteEpoch,
}

impl Command for SealVolume {
    type Response = Volume;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Volume> {
        let volume = modify_volume(transaction, self.volume, |volume| {
            if volume.current_write_epoch() == self.write_epoch {
                seal_volume(volume);
            }
            Ok(())
        })?;
        resolve_matrix(transaction, volume)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AdvanceLengths {
    pub session: GatewaySession,
    pub advances: Vec<LengthAdvance>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shard_positions: ShardPositions,
}

impl Command for AdvanceLengths {
    type Response = Vec<bool>;

    fn get_required_format(&self) -> FormatVersion {
        self.shard_positions.get_required_format()
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Vec<bool>> {
        record_positions(transaction, self.shard_positions)?;
        let advances = self.advances.into_iter();
        advances
            .map(|advance| advance_length(transaction, self.session, advance))
            .collect()
    }
}

/// Returns whether the records of `advance` are committed afterwards.
fn advance_length(
    transaction: &mut Transaction,
    session: GatewaySession,
    advance: LengthAdvance,
) -> Outcome<bool> {
    let LengthAdvance {
        volume,
        write_epoch,
        length,
    } = advance;
    let Some(mut head) = VOLUME_HEADS.get(transaction, volume)? else {
        return Ok(false);
    };
    if head.owner != Some(session) || head.write_epoch != write_epoch {
        // An earlier attempt may have been applied before the seal.
        let committed = load_volume(transaction, volume)?.get_committed_range(write_epoch);
        return Ok(committed.is_some_and(|range| length <= range.end));
    }
    if length > head.committed_length {
        head.committed_length = length;
        VOLUME_HEADS.put(transaction, volume, &head)?;
        record_change(transaction, Entity::CommittedLength(volume))?;
    }
    Ok(true)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReleaseRanges {
    pub volume: VolumeId,
    pub ranges: RangeSet,
    /// The volume's current write epoch in the entry by which the offsets were chosen. After a
    /// recovery they may belong to other records. Format 1 has no such fence.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_epoch: Option<WriteEpoch>,
}

impl Command for ReleaseRanges {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        self.write_epoch
            .map_or(FormatVersion::V1, |_| FormatVersion::V2)
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        modify_volume(transaction, self.volume, |volume| {
            if let Some(write_epoch) = self.write_epoch
                && (write_epoch != volume.current_write_epoch() || volume.is_unreconciled())
            {
                return Err(Rejection::Conflict.into());
            }
            let length = volume.committed_length;
            for range in self.ranges.iter() {
                ensure_argument!(
                    range.end <= length,
                    "range {range:?} exceeds the committed length {length}"
                );
                for slot in &mut volume.slots {
                    slot.damaged.remove(range.clone());
                }
                volume.unreferenced.remove(range.clone());
                volume.released.insert(range);
            }
            Ok(())
        })?;
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetVolume {
    pub volume: VolumeId,
}

impl Query for GetVolume {
    type Response = Volume;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Volume> {
        resolve_matrix(view, load_volume(view, self.volume)?)
    }
}
