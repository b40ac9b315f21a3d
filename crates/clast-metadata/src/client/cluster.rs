//! Calls about nodes, gateways, buckets and access keys.

use std::sync::atomic::Ordering;
use std::time::Duration;

use clast_codec::Hash;
use clast_planner::{GatewaySession, Membership, NodeId, SlotFileId, Timestamp, VolumeId};
use clast_raft::GroupId;

use super::{MetadataClient, Result, Transport, decode_response, encode_request};
use crate::cluster::access::{
    CreateAccessKey, CreateBucket, GetBucket, ResumeAccessKey, RevokeAccessKey, SetAnonymousRead,
    SetQuota, UpdateAccessKeys,
};
use crate::cluster::changes::{ChangePage, ListChanges};
use crate::cluster::gateways::{AnnounceGatewayStop, ExpireLease, RegisterGateway, RenewLease};
use crate::cluster::nodes::{GetNode, RegisterNode, UpdateNodes};
use crate::cluster::recovery::ListUnreconciledChanges;
use crate::cluster::registration::{DescribeCaller, HasRegistered, RegistrationClaim};
use crate::cluster::security::UpdateSecurity;
use crate::cluster::slots::{ListOwnSlots, SlotPage};
use crate::cluster::waveform_marks::SetWaveformMark;
use crate::cluster::{ClusterCommand, ClusterQuery};
use crate::request::{Command, Query};
use crate::{
    AccessKey, Bucket, GatewayCondition, KeyUpdate, MetadataError, NodeRegistration, NodeSlots,
    NodeUpdate, Rejection, UniqueId, WaveformMark,
};

const MAX_CONFLICT_RETRY_COUNT: usize = 8;

/// Repeats a read followed by a compare-and-swap while the comparison fails.
pub(super) async fn retry_on_conflict<R, F: Future<Output = Result<R>>>(
    attempt: impl Fn() -> F,
) -> Result<R> {
    for _ in 0..MAX_CONFLICT_RETRY_COUNT {
        match attempt().await {
            Err(MetadataError::Rejected(Rejection::Conflict)) => {}
            result => return result,
        }
    }
    attempt().await
}

impl<T: Transport> MetadataClient<T> {
    pub(super) async fn propose_to_cluster<C: Command + Into<ClusterCommand>>(
        &self,
        command: C,
    ) -> Result<C::Response> {
        self.propose_command::<ClusterCommand, C>(GroupId::Cluster, command)
            .await
    }

    pub(super) async fn query_cluster<Q: Query + Into<ClusterQuery>>(
        &self,
        query: Q,
    ) -> Result<Q::Response> {
        let query = encode_request::<ClusterQuery>(query);
        decode_response(&self.transport.query(GroupId::Cluster, query).await?)
    }

    /// Returns a page of the change log and the log index at which it was read.
    ///
    /// The read is linearizable, unless `long_poll` gives a log index to wait beyond and a timeout.
    pub(crate) async fn list_changes(
        &self,
        after_revision: u64,
        long_poll: Option<(u64, Duration)>,
    ) -> Result<(ChangePage, u64)> {
        let query = ListChanges {
            after_revision,
            accepts_compression: true,
        };
        let query = if self.is_for_recovery {
            encode_request::<ClusterQuery>(ListUnreconciledChanges(query))
        } else {
            encode_request::<ClusterQuery>(query)
        };
        let reply = match long_poll {
            Some((after_index, timeout)) => {
                self.transport
                    .watch(GroupId::Cluster, after_index, timeout, query)
                    .await?
            }
            None => self.transport.query(GroupId::Cluster, query).await?,
        };
        let page: ChangePage = decode_response(&reply)?;
        Ok((page.decompress_changes()?, reply.applied_index))
    }

    async fn prepare_claim(&self) -> Result<RegistrationClaim> {
        let caller = self.query_cluster(DescribeCaller {}).await?;
        Ok(RegistrationClaim {
            caller,
            request: UniqueId::generate(),
        })
    }

    /// Registers the calling node as up, and returns its slots.
    ///
    /// Seals the node's open volumes and aborts transfers to it, so nothing that it acknowledged
    /// before its restart can be committed after it has checked its files against the result.
    pub async fn register_node(&self, registration: NodeRegistration) -> Result<NodeSlots> {
        retry_on_conflict(|| async {
            let claim = self.prepare_claim().await?;
            self.propose_to_cluster(RegisterNode {
                claim,
                registration: registration.clone(),
            })
            .await
        })
        .await?;
        self.get_own_slots().await
    }

    /// Returns the calling node's slots.
    pub async fn get_own_slots(&self) -> Result<NodeSlots> {
        let list_page = |first_volume| self.query_cluster(ListOwnSlots { first_volume });
        // Only the first page's `next_generation` is valid for all pages.
        let SlotPage {
            mut slots,
            mut next_volume,
        } = list_page(VolumeId(0)).await?;
        while let Some(first_volume) = next_volume {
            let page = list_page(first_volume).await?;
            slots.slots.extend(page.slots.slots);
            next_volume = page.next_volume;
        }
        Ok(slots)
    }

    /// Does what [`Self::mark_slots_lost`] does, for files of the calling node.
    pub async fn mark_own_slots_lost(&self, files: Vec<SlotFileId>) -> Result<()> {
        let caller = self.query_cluster(DescribeCaller {}).await?;
        self.report_lost_files(Some(caller.name), &files).await
    }

    /// Applies each update whose revision is current, and returns which entries now have the
    /// requested values.
    pub async fn update_nodes(&self, updates: Vec<NodeUpdate>) -> Result<Vec<bool>> {
        self.propose_to_cluster(UpdateNodes { updates }).await
    }

    /// Drains, reactivates or permanently removes a node. The caller checks that P1 still holds.
    pub async fn set_node_membership(&self, node: NodeId, membership: Membership) -> Result<()> {
        self.update_current_node(node, |update| update.membership = Some(membership))
            .await
    }

    /// Imposes or lifts a node's quarantine.
    pub async fn set_node_quarantined(&self, node: NodeId, quarantined: bool) -> Result<()> {
        self.update_current_node(node, |update| update.quarantined = Some(quarantined))
            .await
    }

    pub(super) async fn update_current_node(
        &self,
        node: NodeId,
        set_fields: impl Fn(&mut NodeUpdate),
    ) -> Result<()> {
        retry_on_conflict(|| async {
            let entry = self.query_cluster(GetNode { node }).await?;
            let mut update = NodeUpdate::new(&entry);
            set_fields(&mut update);
            match self.update_nodes(vec![update]).await?[..] {
                [true] => Ok(()),
                _ if entry.membership == Membership::Removed => Err(Rejection::NodeRemoved.into()),
                _ => Err(Rejection::Conflict.into()),
            }
        })
        .await
    }

    /// Starts a session of the calling gateway, and seals the volumes of its previous session.
    pub async fn register_gateway(&self) -> Result<GatewaySession> {
        retry_on_conflict(|| async {
            let claim = self.prepare_claim().await?;
            self.propose_to_cluster(RegisterGateway { claim }).await
        })
        .await
    }

    /// Renews the lease of `session`, even if it has expired. An earlier format than 16 drops `condition`.
    pub async fn renew_lease(
        &self,
        session: GatewaySession,
        condition: GatewayCondition,
    ) -> Result<()> {
        let renewal_count = self.renewal_count.fetch_add(1, Ordering::Relaxed) + 1;
        self.propose_to_cluster(RenewLease {
            session,
            renewal_count,
            condition: Some(condition),
        })
        .await
    }

    /// Records that `session` accepts no more requests.
    pub async fn announce_gateway_stop(&self, session: GatewaySession) -> Result<()> {
        self.propose_to_cluster(AnnounceGatewayStop { session })
            .await
    }

    /// Expires the lease of `session` and seals its volumes, unless it was renewed after
    /// `renewal_count` or superseded. Returns whether it is expired.
    pub async fn expire_lease(&self, session: GatewaySession, renewal_count: u64) -> Result<bool> {
        self.propose_to_cluster(ExpireLease {
            session,
            renewal_count,
        })
        .await
    }

    /// Creates a bucket unless it exists, and returns it.
    pub async fn create_bucket(&self, name: &str) -> Result<Bucket> {
        self.propose_to_cluster(CreateBucket {
            name: name.to_owned(),
            created_at: Timestamp::now(),
        })
        .await
    }

    /// Sets or clears [`Bucket::anonymous_grant`] and [`Bucket::public_from`].
    pub async fn set_anonymous_read(
        &self,
        bucket: &str,
        anonymous_grant: Option<Hash>,
        public_from: Option<Timestamp>,
    ) -> Result<()> {
        self.update_bucket(bucket, |Bucket { name, revision, .. }| SetAnonymousRead {
            name,
            revision,
            anonymous_grant,
            public_from,
        })
        .await
    }

    /// Sets or clears [`Bucket::quota`].
    pub async fn set_quota(&self, bucket: &str, quota: Option<u64>) -> Result<()> {
        self.update_bucket(bucket, |Bucket { name, revision, .. }| SetQuota {
            name,
            revision,
            quota,
        })
        .await
    }

    /// Sets [`Bucket::waveform_mark`] to `On` or `Off`, and returns it.
    pub async fn set_waveform_mark(&self, bucket: &str, is_served: bool) -> Result<WaveformMark> {
        self.update_bucket(bucket, |Bucket { name, revision, .. }| SetWaveformMark {
            name,
            revision,
            is_served,
            time: Some(Timestamp::now()),
        })
        .await
    }

    /// Proposes the compare-and-swap that `build_command` returns for the current entry of `bucket`.
    async fn update_bucket<C: Command + Into<ClusterCommand>>(
        &self,
        bucket: &str,
        build_command: impl Fn(Bucket) -> C,
    ) -> Result<C::Response> {
        retry_on_conflict(|| async {
            let name = bucket.to_owned();
            let entry = self.query_cluster(GetBucket { name }).await?;
            self.propose_to_cluster(build_command(entry)).await
        })
        .await
    }

    /// Stores `key` unless its ID exists, and returns the stored key.
    pub async fn create_access_key(&self, key: AccessKey) -> Result<AccessKey> {
        self.propose_to_cluster(CreateAccessKey { key }).await
    }

    /// Applies all of `updates`, or fails with [`Rejection::Conflict`] and applies none.
    pub async fn update_access_keys(&self, updates: Vec<KeyUpdate>) -> Result<()> {
        self.propose_to_cluster(UpdateAccessKeys { updates }).await
    }

    /// Applies `update` to the revocations and tag keys.
    pub async fn update_security(&self, update: UpdateSecurity) -> Result<()> {
        self.propose_to_cluster(update).await
    }

    /// Returns whether a node or gateway has ever registered under `name`.
    pub async fn has_registered(&self, name: &str) -> Result<bool> {
        let name = name.to_owned();
        self.query_cluster(HasRegistered { name }).await
    }

    /// Ends the suspension of an access key, if it has one, and returns the key.
    pub async fn resume_access_key(&self, id: &str) -> Result<AccessKey> {
        self.propose_to_cluster(ResumeAccessKey { id: id.to_owned() })
            .await
    }

    /// Revokes an access key permanently.
    pub async fn revoke_access_key(&self, id: &str) -> Result<()> {
        self.propose_to_cluster(RevokeAccessKey { id: id.to_owned() })
            .await
    }
}
