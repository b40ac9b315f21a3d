//! A small registered cluster, and builders of test values.

use std::fmt::Debug;
use std::sync::Arc;

use clast_codec::{Hash, Matrix, Profile, draw_matrix};
use clast_metadata::*;
use clast_planner::*;
use clast_rpc::{ClusterId, Identity, Role};

use crate::transport::{LocalGroups, LocalTransport, SHARD_COUNT};

pub const PROFILE: Profile = Profile::SMALL;
pub const BUCKET: &str = "bucket";
/// Three of the four nodes of each site. Nodes 4, 8 and 12 are spare.
pub const HOLDERS: [u32; 9] = [1, 2, 3, 5, 6, 7, 9, 10, 11];

pub type Client = MetadataClient<LocalTransport>;

pub struct Fixture {
    pub groups: Arc<LocalGroups>,
    pub client: Client,
    pub session: GatewaySession,
    pub matrix: Arc<Matrix>,
}

pub fn build_identity(role: Role, name: &str, site: &str) -> Arc<Identity> {
    Arc::new(Identity {
        may_vote: false,
        cluster_id: ClusterId([1; 16]),
        role,
        name: name.to_owned(),
        site: site.to_owned(),
    })
}

pub fn connect_client(groups: &Arc<LocalGroups>, role: Role, name: &str, site: &str) -> Client {
    MetadataClient::new(LocalTransport {
        groups: Arc::clone(groups),
        caller: build_identity(role, name, site),
    })
}

pub fn build_registration(port: u16) -> NodeRegistration {
    NodeRegistration {
        address: ([127, 0, 0, 1], port).into(),
        capacity_bytes: 1000,
        free_bytes: 900,
    }
}

impl Fixture {
    pub async fn start() -> Self {
        let fixture = Self::start_without_nodes().await;
        for id in 1..=12 {
            assert_eq!(fixture.register_node(id).await.node, NodeId(id));
        }
        fixture
    }

    pub async fn start_without_nodes() -> Self {
        let groups = Arc::new(LocalGroups::open(PROFILE));
        let client = connect_client(&groups, Role::Gateway, "gateway-1", "site-0");
        let session = client.register_gateway().await.unwrap();
        let matrix = Arc::new(draw_matrix(PROFILE.group_layout(), &mut rand::rng()));
        Self {
            groups,
            client,
            session,
            matrix,
        }
    }

    pub fn connect_node(&self, id: u32) -> Client {
        connect_client(
            &self.groups,
            Role::Node,
            &format!("node-{id}"),
            &format!("site-{}", (id - 1) / 4),
        )
    }

    pub async fn register_node(&self, id: u32) -> NodeSlots {
        self.connect_node(id)
            .register_node(build_registration(1))
            .await
            .unwrap()
    }

    pub async fn place_volume(&self, holders: &[u32]) -> Result<Volume, MetadataError> {
        let holders = holders.iter().copied().map(NodeId).collect();
        self.client
            .create_volume(
                self.session,
                VolumeClass::Archive,
                Default::default(),
                Arc::clone(&self.matrix),
                holders,
            )
            .await
    }

    /// Creates an open volume with `length` committed bytes.
    pub async fn create_volume(&self, length: u64) -> Volume {
        let volume = self.place_volume(&HOLDERS).await.unwrap();
        assert!(self.advance_length(&volume, length).await);
        self.reload_volume(&volume).await
    }

    pub async fn advance_length(&self, volume: &Volume, length: u64) -> bool {
        let advance = LengthAdvance {
            volume: volume.id,
            write_epoch: volume.current_write_epoch(),
            length,
        };
        self.client
            .advance_committed_lengths(self.session, vec![advance])
            .await
            .unwrap()[0]
    }

    pub async fn seal_volume(&self, volume: &Volume) -> Volume {
        self.client
            .seal_volume(volume.id, volume.current_write_epoch())
            .await
            .unwrap()
    }

    pub async fn reopen_volume(&self, volume: &Volume) -> Result<Volume, MetadataError> {
        self.client
            .reopen_volume(self.session, volume.id, volume.epoch)
            .await
    }

    pub async fn reload_volume(&self, volume: &Volume) -> Volume {
        self.client.get_volume(volume.id).await.unwrap()
    }

    pub async fn start_watcher(&self) -> ClusterWatcher {
        ClusterWatcher::start(self.client.clone()).await.unwrap()
    }

    pub async fn load_view(&self) -> Arc<ClusterView> {
        self.start_watcher().await.get_view()
    }

    /// The revision is compared too, so even a change that another duplicate undoes is detected.
    pub async fn assert_duplicates_change_nothing(&self) {
        let expected = self.load_view().await;
        self.groups.replay_history();
        assert_eq!(self.load_view().await, expected);
    }

    /// Returns the offsets of the chunks that are queued for release, ascending.
    pub async fn list_released_offsets(&self) -> Vec<u64> {
        let mut offsets = Vec::new();
        for shard in 0..SHARD_COUNT {
            let addresses = self
                .client
                .list_unreferenced_chunks(shard, MAX_PAGE_LENGTH)
                .await;
            offsets.extend(addresses.unwrap().iter().map(|address| address.offset));
        }
        offsets.sort_unstable();
        offsets
    }

    pub async fn clear_release_queues(&self) {
        for shard in 0..SHARD_COUNT {
            let addresses = self
                .client
                .list_unreferenced_chunks(shard, MAX_PAGE_LENGTH)
                .await;
            self.client
                .remove_unreferenced_chunks(shard, addresses.unwrap())
                .await
                .unwrap();
        }
    }
}

#[track_caller]
pub fn expect_rejection<T: Debug>(result: Result<T, MetadataError>) -> Rejection {
    match result {
        Err(MetadataError::Rejected(rejection)) => rejection,
        other => panic!("expected a rejection, got {other:?}"),
    }
}

/// Builds one-byte chunks, which tests identify by offset.
pub fn build_chunks(offsets: impl IntoIterator<Item = u64>) -> Arc<[ChunkRef]> {
    let build_chunk = |offset| ChunkRef {
        address: ChunkAddress {
            volume: VolumeId(1),
            write_epoch: WriteEpoch(1),
            offset,
            length: 1,
        },
        hash: Hash([offset as u8; 32]),
    };
    offsets.into_iter().map(build_chunk).collect()
}

/// Builds the insert of a PUT, which owns all of its chunks.
pub fn build_insert(bucket: &str, key: &str, chunks: Arc<[ChunkRef]>) -> ManifestInsert {
    let size = chunks.len() as u64;
    let manifest = Manifest {
        bucket: bucket.to_owned(),
        key: key.to_owned(),
        size,
        content_hash: Hash([2; 32]),
        crc64: 3,
        etag: "etag".to_owned(),
        part_sizes: vec![size],
        stripes: StripeList::from_plain_chunks(chunks.iter().copied()),
        created_at: Timestamp(4),
        attributes: ObjectAttributes::default(),
        attachments: Vec::new(),
        write_id: "00".repeat(16).parse().unwrap(),
        revision: 0,
        attachment_revision: 0,
        recovery_epoch: 0,
        mac: [5; 32],
    };
    ManifestInsert {
        manifest,
        owned_chunks: chunks,
        secondary_rows: Vec::new(),
    }
}

pub async fn create_upload(client: &Client, bucket: &str, key: &str) -> UploadRef {
    let upload = Upload {
        bucket: bucket.to_owned(),
        key: key.to_owned(),
        id: UniqueId::generate(),
        created_at: Timestamp(1),
        attributes: ObjectAttributes::default(),
        checksum_algorithm: None,
        checksum_type: None,
    };
    client.create_upload(upload.clone()).await.unwrap();
    upload.to_ref()
}

/// Runs an asynchronous property test, with one fixture for all cases.
pub fn check_property<S: proptest::strategy::Strategy>(
    strategy: S,
    check: impl AsyncFn(&Fixture, S::Value),
) {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    let fixture = runtime.block_on(Fixture::start());
    let run_case = |value| {
        runtime.block_on(check(&fixture, value));
        Ok(())
    };
    proptest::test_runner::TestRunner::deterministic()
        .run(&strategy, run_case)
        .unwrap();
}
