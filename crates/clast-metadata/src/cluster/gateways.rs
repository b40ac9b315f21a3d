//! Gateway sessions and leases.
//!
//! The machine has no clock. A gateway renews by raising a counter, and a peer that sees the
//! counter stand still expires the lease by compare-and-swap on it. A wrong expiry only seals the
//! gateway's volumes, so the next renewal may revive the lease.

use clast_codec::Profile;
use clast_planner::{GatewayId, GatewaySession};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity, Role};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::placement::initialize_site_limit;
use super::recovery::get_min_session_number;
use super::registration::RegistrationClaim;
use super::schema::{BUSY_VOLUMES, GATEWAYS, VOLUME_HEADS};
use super::volume_store::{interrupt_volume, modify_volume};
use crate::error::Outcome;
use crate::request::Command;
use crate::{GatewayCondition, GatewayRecord, Rejection};

fn find_session(view: &ReadView, session: GatewaySession) -> Outcome<Option<GatewayRecord>> {
    if session.number < get_min_session_number(view)? {
        return Err(Rejection::SessionEnded.into());
    }
    Ok(GATEWAYS
        .get(view, session.gateway)?
        .filter(|record| record.session == session))
}

/// Rejects a session that may not become the owner of a volume.
pub(super) fn check_lease(view: &ReadView, session: GatewaySession) -> Outcome<()> {
    match find_session(view, session)? {
        Some(record) if record.is_live => Ok(()),
        Some(_) => Err(Rejection::LeaseExpired.into()),
        None => Err(Rejection::SessionSuperseded.into()),
    }
}

pub(super) fn store_gateway(transaction: &mut Transaction, record: &GatewayRecord) -> Outcome<()> {
    GATEWAYS.put(transaction, record.session.gateway, record)?;
    record_change(transaction, Entity::Gateway(record.session.gateway))
}

pub(super) fn seal_gateway_volumes(
    transaction: &mut Transaction,
    gateway: GatewayId,
) -> Outcome<()> {
    for id in BUSY_VOLUMES.scan_all(transaction, ())? {
        let owner = VOLUME_HEADS.get_referenced(transaction, id)?.owner;
        if owner.is_some_and(|owner| owner.gateway == gateway) {
            modify_volume(transaction, id, |volume| {
                interrupt_volume(volume);
                Ok(())
            })?;
        }
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RegisterGateway {
    pub claim: RegistrationClaim,
}

impl Command for RegisterGateway {
    type Response = GatewaySession;

    fn is_permitted(&self, caller: &Identity) -> bool {
        self.claim.matches_identity(caller, Role::Gateway)
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<GatewaySession> {
        let (latest, is_new) = self.claim.register_name(transaction, Role::Gateway)?;
        let session = GatewaySession {
            gateway: GatewayId(latest.id),
            number: latest.number,
        };
        if is_new {
            let site = self.claim.register_site(transaction, 0)?;
            let name = self.claim.caller.name;
            store_gateway(
                transaction,
                &GatewayRecord {
                    session,
                    name,
                    site,
                    renewal_count: 0,
                    is_live: true,
                    is_stopping: false,
                    condition: None,
                },
            )?;
            seal_gateway_volumes(transaction, session.gateway)?;
        }
        Ok(session)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RenewLease {
    pub session: GatewaySession,
    pub renewal_count: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub condition: Option<GatewayCondition>,
}

impl Command for RenewLease {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        match &self.condition {
            None => FormatVersion::V1,
            Some(condition) if condition.cache_address.is_some() => FormatVersion::SHARED_CACHE,
            Some(condition) if condition.has_repeated_rewrites => FormatVersion::V18,
            Some(_) => FormatVersion::V16,
        }
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<()> {
        let Self {
            session,
            renewal_count,
            condition,
        } = self;
        let record = find_session(transaction, session)?.ok_or(Rejection::SessionSuperseded)?;
        if renewal_count > record.renewal_count {
            store_gateway(
                transaction,
                &GatewayRecord {
                    renewal_count,
                    is_live: true,
                    condition,
                    ..record
                },
            )?;
            // An activation is no command, and a renewal follows it within seconds.
            initialize_site_limit(transaction, profile)?;
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceGatewayStop {
    pub session: GatewaySession,
}

impl Command for AnnounceGatewayStop {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V16
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let record = find_session(transaction, self.session)?;
        if let Some(mut record) = record.filter(|record| !record.is_stopping) {
            record.is_stopping = true;
            store_gateway(transaction, &record)?;
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ExpireLease {
    pub session: GatewaySession,
    pub renewal_count: u64,
}

impl Command for ExpireLease {
    type Response = bool;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<bool> {
        let record = find_session(transaction, self.session)?;
        let Some(record) = record.filter(|record| record.renewal_count == self.renewal_count)
        else {
            return Ok(false);
        };
        if record.is_live {
            store_gateway(
                transaction,
                &GatewayRecord {
                    is_live: false,
                    ..record
                },
            )?;
            seal_gateway_volumes(transaction, self.session.gateway)?;
        }
        Ok(true)
    }
}
