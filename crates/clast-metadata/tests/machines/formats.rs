//! What a machine does with a command of a later format version.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use clast_metadata::*;
use clast_planner::RangeSet;
use clast_raft::{LocalMachine, MachineError, ReadView, StateMachine, StoreError, Transaction};
use clast_rpc::{FormatVersion, Identity, Role, encoding};

use crate::fixture::*;
use crate::staging::{build_staged_part, create_staging_volume};
use crate::stripes::build_geometry;
use crate::transport::LocalGroups;
use crate::uploads::build_part_from_chunks;

/// A follower of a leader of another release, which logs commands that this program would refuse.
struct Follower(Arc<dyn StateMachine>);

impl StateMachine for Follower {
    fn authorize(&self, _: &Identity, _: &[u8], _: FormatVersion) -> Result<(), MachineError> {
        Ok(())
    }

    fn apply(
        &self,
        command: &[u8],
        transaction: &mut Transaction,
    ) -> Result<Vec<u8>, MachineError> {
        self.0.apply(command, transaction)
    }

    fn query(
        &self,
        caller: &Identity,
        query: &[u8],
        view: &ReadView,
    ) -> Result<Vec<u8>, MachineError> {
        self.0.query(caller, query, view)
    }
}

/// Proposes `command` to a new `machine` in which `format` is active.
fn propose_command(
    machine: Arc<dyn StateMachine>,
    format: FormatVersion,
    command: &[u8],
) -> Result<Vec<u8>, MachineError> {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = LocalMachine::open(directory.path(), machine).unwrap();
    replica.activate_format(format).unwrap();
    let caller = build_identity(Role::Gateway, "gateway-1", "site-0");
    let result = replica.propose(&caller, command);
    assert_eq!(
        replica.get_view().get_applied_index(),
        u64::from(result.is_ok())
    );
    result
}

fn encode_settings_command(field: &str) -> Vec<u8> {
    let settings = BTreeMap::from([("revision", 1), (field, 4)]);
    let command = BTreeMap::from([("settings", settings)]);
    encoding::encode(&BTreeMap::from([("ReplaceSettings", command)]))
}

#[track_caller]
fn assert_replica_stops(result: Result<Vec<u8>, MachineError>) {
    let error = result.unwrap_err();
    assert!(
        matches!(
            error,
            MachineError::Store(StoreError::UnknownCommand { index: 1, .. })
        ),
        "{error}"
    );
}

#[track_caller]
fn assert_needs_format<T: Debug>(result: Result<T, impl ToString>, version: FormatVersion) {
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains(&format!("needs format version {version},")),
        "{message}"
    );
}

#[test]
fn a_replica_stops_at_a_committed_command_that_it_cannot_decode() {
    let machines = create_machines(PROFILE);
    let command = encoding::encode(&BTreeMap::from([("FutureCommand", 1)]));
    for machine in [machines.cluster, machines.catalog] {
        let follower = Arc::new(Follower(machine));
        assert_replica_stops(propose_command(follower, FormatVersion::V1, &command));
    }
}

#[test]
fn nested_unknown_field_is_refused_by_a_leader_and_stops_a_follower() {
    let machine = create_machines(PROFILE).cluster;
    let command = encode_settings_command("future_field");
    let error = propose_command(machine.clone(), FormatVersion::V2, &command).unwrap_err();
    assert!(
        error.to_string().contains("settings.future_field"),
        "{error}"
    );
    let follower = Arc::new(Follower(machine));
    assert_replica_stops(propose_command(follower, FormatVersion(3), &command));
}

#[test]
fn leader_refuses_a_command_until_its_format_is_active() {
    let machine = create_machines(PROFILE).cluster;
    let command = encode_settings_command("max_stripe_depth");
    let required = FormatVersion::INTERLEAVED_STRIPES;
    let result = propose_command(machine.clone(), FormatVersion(required.0 - 1), &command);
    assert_needs_format(result, required);
    propose_command(machine, required, &command).unwrap();
}

#[test]
fn commands_that_the_previous_release_logged_in_format_2_are_applied() {
    for field in ["max_stripe_depth", "future_field"] {
        let follower = Arc::new(Follower(create_machines(PROFILE).cluster));
        let response =
            propose_command(follower, FormatVersion::V2, &encode_settings_command(field));
        assert_eq!(
            response.unwrap(),
            encoding::encode(&Ok::<(), Rejection>(()))
        );
    }
}

fn connect_in_format_2() -> Client {
    let groups = Arc::new(LocalGroups::open_in_format_1(PROFILE));
    groups.activate_format(FormatVersion::V2);
    connect_client(&groups, Role::Gateway, "gateway-1", "site-0")
}

#[tokio::test]
async fn format_2_accepts_no_interleaved_or_staged_chunk() {
    let client = connect_in_format_2();
    let upload = create_upload(&client, BUCKET, "key").await;
    let plain = build_insert(BUCKET, "key", build_chunks([]));
    let stripe = Stripe::new(build_geometry(1, 1, 1), build_chunks([1]).to_vec());
    for (stripes, version) in [
        (
            StripeList::from_iter([stripe]),
            FormatVersion::INTERLEAVED_STRIPES,
        ),
        (
            build_staged_part(1, [1]).stripes,
            FormatVersion::STAGING_VOLUMES,
        ),
    ] {
        let mut part = build_part_from_chunks(1, build_chunks([]));
        part.stripes = stripes.clone();
        assert_needs_format(client.put_part(&upload, part).await, version);

        let (mut insert, exclusion) = (plain.clone(), Exclusion::default());
        insert.manifest.stripes = stripes;
        assert_needs_format(client.reserve_key(insert.clone(), None).await, version);
        let expected = KeyVersion::new(&plain.manifest, &exclusion);
        let change = client.reserve_change(expected, insert.clone(), exclusion.clone());
        assert_needs_format(change.await, version);
        for (restored, replaced) in [(insert.clone(), None), (plain.clone(), Some(insert))] {
            let restore =
                client.restore_manifest(1, restored, replaced, None, Some(exclusion.clone()));
            assert_needs_format(restore.await, version);
        }
    }
}

#[tokio::test]
async fn format_2_accepts_no_staging_volume() {
    let mut fixture = Fixture::start().await;
    let volume = create_staging_volume(&fixture).await.unwrap();
    fixture.client = connect_in_format_2();
    let (client, version) = (&fixture.client, FormatVersion::STAGING_VOLUMES);
    assert_needs_format(create_staging_volume(&fixture).await, version);
    assert_needs_format(
        client.fence_staging_volumes(&RangeSet::default()).await,
        version,
    );
    assert_needs_format(
        client.delete_staging_volumes(vec![volume.id]).await,
        version,
    );
    assert_needs_format(client.restore_volume(1, volume, None).await, version);
}
