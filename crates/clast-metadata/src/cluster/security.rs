//! Certificate revocations and tag key rotations. Both only grow, so a late duplicate is harmless.

use std::collections::BTreeMap;
use std::sync::Arc;

use clast_codec::Profile;
use clast_planner::{GatewayId, GatewaySession, VolumeId};
use clast_raft::Transaction;
use clast_rpc::Revocation;
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::Sequence;
use crate::error::Outcome;
use crate::request::Command;
use crate::table::Table;

/// One row.
pub(super) const SECURITY_STATE: Table<SecurityState> = Table::new(60);

/// The revocations and keys of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecurityState {
    /// The latest revocation, by node or gateway name.
    pub revocations: Arc<BTreeMap<String, Revocation>>,
    /// The first volume that uses a tag key, by key ID. Earlier volumes use key 0.
    first_volumes: BTreeMap<u32, VolumeId>,
    /// The session number and the newest secret generation in its bundle, by gateway.
    secret_generations: BTreeMap<GatewayId, (u64, u16)>,
}

impl SecurityState {
    /// Returns the ID of the tag key of new volumes.
    pub fn get_current_tag_key_id(&self) -> u32 {
        self.get_tag_key_id(VolumeId(u64::MAX))
    }

    /// Returns the ID of the tag key that was current when `volume` was created.
    pub fn get_tag_key_id(&self, volume: VolumeId) -> u32 {
        let rotation = self
            .first_volumes
            .iter()
            .rfind(|(_, first)| first.get_sequence_number() <= volume.get_sequence_number());
        rotation.map_or(0, |(&key_id, _)| key_id)
    }

    /// Returns whether `volume` may take new data.
    pub fn has_current_tag_key(&self, volume: VolumeId) -> bool {
        self.get_tag_key_id(volume) == self.get_current_tag_key_id()
    }

    /// Returns the newest secret generation that `session` has reported.
    pub fn get_secret_generation(&self, session: GatewaySession) -> u16 {
        match self.secret_generations.get(&session.gateway) {
            Some(&(number, generation)) if number == session.number => generation,
            _ => 0,
        }
    }
}

/// Restores a rotation that the recovered state lacks, given that `volume` has records of `key_id`.
pub(super) fn restore_rotation(
    transaction: &mut Transaction,
    volume: VolumeId,
    key_id: u32,
) -> Outcome<()> {
    let mut state = SECURITY_STATE.get(transaction, ())?.unwrap_or_default();
    if state.get_tag_key_id(volume) >= key_id {
        return Ok(());
    }
    state.first_volumes.insert(key_id, volume);
    SECURITY_STATE.put(transaction, (), &state)?;
    record_change(transaction, Entity::Security)
}

/// A change to the [`SecurityState`].
#[derive(Serialize, Deserialize)]
pub enum UpdateSecurity {
    /// Stores revocations whose signatures the caller has verified.
    RevokeCertificates(Vec<Revocation>),
    /// Makes new volumes use the key with this ID, unless the current ID is at least as high.
    RotateTagKey(u32),
    /// Records the newest secret generation in the bundle of a gateway.
    ReportSecretGeneration(GatewaySession, u16),
}

impl Command for UpdateSecurity {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let mut state = SECURITY_STATE.get(transaction, ())?.unwrap_or_default();
        match self {
            Self::RevokeCertificates(revocations) => {
                let stored = Arc::make_mut(&mut state.revocations);
                for revocation in revocations {
                    if revocation.extends(stored) {
                        stored.insert(revocation.name.clone(), revocation);
                    }
                }
            }
            Self::RotateTagKey(key_id) if key_id <= state.get_current_tag_key_id() => {}
            Self::RotateTagKey(key_id) => {
                let first_volume = VolumeId(Sequence::Volume.peek_number(transaction)?);
                state.first_volumes.insert(key_id, first_volume);
            }
            Self::ReportSecretGeneration(session, generation) => {
                let entry = state.secret_generations.entry(session.gateway).or_default();
                *entry = (session.number, generation).max(*entry);
            }
        }
        SECURITY_STATE.put(transaction, (), &state)?;
        record_change(transaction, Entity::Security)
    }
}
