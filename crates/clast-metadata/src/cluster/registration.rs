//! What the registrations of nodes and gateways share.
//!
//! A registration is a compare-and-swap on the name's registration number, so a delayed duplicate
//! from an earlier run cannot restore an old address or fence the running process.

use clast_planner::SiteId;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{Identity, Role};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::recovery::get_min_session_number;
use super::schema::{
    GATEWAY_REGISTRATIONS, NODE_REGISTRATIONS, Registration, SITES, Sequence, Site,
};
use crate::error::Outcome;
use crate::request::Query;
use crate::table::Table;
use crate::{Rejection, UniqueId};

fn get_registration_table(role: Role) -> Table<Registration> {
    match role {
        Role::Node => NODE_REGISTRATIONS,
        Role::Gateway => GATEWAY_REGISTRATIONS,
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeCaller {}

#[derive(Serialize, Deserialize)]
pub(crate) struct CallerDescription {
    pub name: String,
    pub site: String,
    pub registration_count: u64,
}

impl Query for DescribeCaller {
    type Response = CallerDescription;
    const IS_ALLOWED_IN_RECOVERY: bool = true;
    const CALLERS: &'static [Role] = &[Role::Node, Role::Gateway];

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<CallerDescription> {
        let latest = get_registration_table(caller.role).get(view, &*caller.name)?;
        Ok(CallerDescription {
            name: caller.name.clone(),
            site: caller.site.clone(),
            registration_count: latest.map_or(0, |latest| latest.number),
        })
    }
}

/// Whether a node or gateway has ever registered under `name`.
#[derive(Serialize, Deserialize)]
pub(crate) struct HasRegistered {
    pub name: String,
}

impl Query for HasRegistered {
    type Response = bool;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<bool> {
        Ok(NODE_REGISTRATIONS.contains(view, &self.name)?
            || GATEWAY_REGISTRATIONS.contains(view, &self.name)?)
    }
}

/// A request to become the latest registration of a name.
#[derive(Serialize, Deserialize)]
pub(crate) struct RegistrationClaim {
    pub caller: CallerDescription,
    pub request: UniqueId,
}

impl RegistrationClaim {
    pub(super) fn matches_identity(&self, identity: &Identity, role: Role) -> bool {
        identity.role == role
            && identity.name == self.caller.name
            && identity.site == self.caller.site
    }

    /// Returns the registration, and whether it is new rather than a repeat of this claim.
    pub(super) fn register_name(
        &self,
        transaction: &mut Transaction,
        role: Role,
    ) -> Outcome<(Registration, bool)> {
        let table = get_registration_table(role);
        let (id, number) = match table.get(transaction, &self.caller.name)? {
            Some(latest) if latest.request == self.request => return Ok((latest, false)),
            Some(latest) if latest.number == self.caller.registration_count => {
                (latest.id, latest.number + 1)
            }
            Some(_) => return Err(Rejection::Conflict.into()),
            None if role == Role::Node => (Sequence::Node.issue_number(transaction)?, 1),
            None => (Sequence::Gateway.issue_number(transaction)?, 1),
        };
        let number = match role {
            Role::Node => number,
            Role::Gateway => get_min_session_number(transaction)?.max(number),
        };
        let registration = Registration {
            id,
            number,
            request: self.request,
        };
        table.put(transaction, &self.caller.name, &registration)?;
        Ok((registration, true))
    }

    /// Creates the caller's site if necessary, and adds `new_member_count` nodes to it.
    pub(super) fn register_site(
        &self,
        transaction: &mut Transaction,
        new_member_count: usize,
    ) -> Outcome<SiteId> {
        let name = &self.caller.site;
        let mut site = match SITES.get(transaction, name)? {
            Some(site) => site,
            None => {
                record_change(transaction, Entity::Site(name.clone()))?;
                let id = SiteId(Sequence::Site.issue_number(transaction)?);
                Site {
                    id,
                    name: name.clone(),
                    member_count: 0,
                }
            }
        };
        site.member_count += new_member_count;
        SITES.put(transaction, name, &site)?;
        Ok(site.id)
    }
}
