//! In-process nodes, and the parts of a gateway that the tests need.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_authority::Authority;
use clast_codec::{
    AuditSeed, Matrix, Profile, TagKey, draw_certified_matrix, hash_chunk, hash_symbol, multiply,
    split_chunk,
};
use clast_node::{DirectoryError, SlotRequirement, StorageNode};
use clast_planner::{ChunkAddress, Generation, SlotFileId, SlotIndex, VolumeId, WriteEpoch};
use clast_protocol::record::{ChunkIdentity, ChunkKind, RecordBuilder, get_record_length};
use clast_protocol::{Append, Audit, AuditReport, IoClass, OpenSlot, Read, RecordSpan, SlotError};
use clast_rpc::{Bundle, CallError, Client, Method, Payload, Peer, Role, Router, TransportConfig};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio_util::sync::{CancellationToken, DropGuard};

pub const PROFILE: Profile = Profile::SMALL;
pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const FILE_HEADER_LENGTH: u64 = 4096;
const VOLUME: VolumeId = VolumeId(7);

pub fn create_slot_id(slot: usize, generation: u64) -> SlotFileId {
    SlotFileId {
        volume: VOLUME,
        slot: SlotIndex::from_usize(slot),
        generation: Generation(generation),
    }
}

/// The content of a volume, from which the records of any row can be computed directly.
pub struct TestVolume {
    pub matrix: Matrix,
    /// The start of each record, then the end of the last.
    pub offsets: Vec<u64>,
    chunks: Vec<(WriteEpoch, Bytes)>,
    tag_key: TagKey,
}

impl TestVolume {
    /// Returns a volume with chunks of write epoch 1. Equal lengths give equal content.
    pub fn new(chunk_lengths: &[usize]) -> Self {
        let mut volume = Self {
            matrix: draw_certified_matrix(PROFILE.group_layout(), &mut StdRng::seed_from_u64(1)),
            offsets: vec![0],
            chunks: Vec::new(),
            tag_key: TagKey::new(PROFILE, &[3; 32]),
        };
        for &length in chunk_lengths {
            volume.add_chunk(WriteEpoch(1), length);
        }
        volume
    }

    pub fn add_chunk(&mut self, write_epoch: WriteEpoch, length: usize) {
        let mut chunk = vec![0; length];
        StdRng::seed_from_u64(self.get_length()).fill_bytes(&mut chunk);
        self.chunks.push((write_epoch, chunk.into()));
        self.offsets
            .push(self.get_length() + get_record_length(&PROFILE, length) as u64);
    }

    pub fn get_length(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    pub fn get_span(&self) -> RecordSpan {
        let mut write_epochs: Vec<_> = self
            .chunks
            .iter()
            .map(|chunk| chunk.0)
            .zip(self.offsets.clone())
            .collect();
        write_epochs.dedup_by_key(|entry| entry.0);
        RecordSpan {
            range: 0..self.get_length(),
            length_limit: u64::MAX,
            write_epochs,
        }
    }

    pub fn encode_record(&self, row: &[u8], index: usize) -> Vec<u8> {
        let (write_epoch, chunk) = &self.chunks[index];
        let symbols = split_chunk(PROFILE, chunk);
        let symbols: Vec<&[u8]> = symbols.iter().map(AsRef::as_ref).collect();
        let symbol_hashes: Vec<_> = symbols.iter().copied().map(hash_symbol).collect();
        let identity = ChunkIdentity {
            kind: ChunkKind::FileData,
            key_id: 5,
            address: ChunkAddress {
                volume: VOLUME,
                write_epoch: *write_epoch,
                offset: self.offsets[index],
                length: chunk.len() as u32,
            },
            chunk_hash: hash_chunk(chunk.len(), &symbol_hashes),
        };
        let matrix = Matrix::from_rows(row.len(), [row]);
        let tag = self
            .tag_key
            .tag_fragments(&identity.get_tag_context(), &matrix, &symbols)[0];
        let mut payload = vec![0; symbols[0].len()];
        multiply(row, &symbols, &mut [&mut payload]);
        RecordBuilder::new(&PROFILE, &identity, &symbol_hashes)
            .build_record(row, &tag, payload.into())
            .concat()
    }

    pub fn encode_row(&self, row: &[u8]) -> Vec<u8> {
        (0..self.chunks.len())
            .flat_map(|index| self.encode_record(row, index))
            .collect()
    }
}

pub struct TestNetwork {
    pub gateway: Bundle,
    pub client: Client,
    authority: Authority,
    directory: TempDir,
}

impl TestNetwork {
    pub fn new() -> Self {
        Self::new_in(&std::env::temp_dir())
    }

    pub fn new_in(parent_directory: &Path) -> Self {
        Self::with_profile(parent_directory, PROFILE)
    }

    pub fn with_profile(parent_directory: &Path, profile: Profile) -> Self {
        let authority = Authority::generate(profile.group_layout(), 1).unwrap();
        let gateway = authority.issue(Role::Gateway, "gateway", "site").unwrap();
        Self {
            client: create_client(&gateway),
            gateway,
            authority,
            directory: TempDir::new_in(parent_directory).unwrap(),
        }
    }

    pub fn get_directory(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn issue_bundle(&self, name: &str) -> Bundle {
        self.authority.issue(Role::Node, name, "site").unwrap()
    }

    pub async fn serve_router(&self, name: &str, router: Router) -> (Peer, DropGuard) {
        Self::serve_with_bundle(self.issue_bundle(name), router).await
    }

    async fn serve_with_bundle(bundle: Bundle, router: Router) -> (Peer, DropGuard) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer::new(&*bundle.identity().name, listener.local_addr().unwrap());
        let shutdown = CancellationToken::new();
        let config = TransportConfig::default();
        tokio::spawn(clast_rpc::serve(
            listener,
            bundle,
            config,
            router,
            shutdown.clone(),
        ));
        (peer, shutdown.drop_guard())
    }

    /// Starts a node that has not run its restart check.
    pub async fn open_node(
        &self,
        name: &str,
        directories: &[PathBuf],
    ) -> Result<TestNode, DirectoryError> {
        let bundle = self.issue_bundle(name);
        let storage =
            StorageNode::open(bundle.clone(), create_client(&bundle), directories).await?;
        let mut router = Router::new();
        storage.register_methods(&mut router);
        let (peer, server) = Self::serve_with_bundle(bundle, router).await;
        Ok(TestNode {
            peer,
            storage,
            gateway_client: self.client.clone(),
            directory: directories[0].clone(),
            server,
        })
    }

    /// Starts a node on the directory of the same name.
    pub async fn start_node(&self, name: &str, requirements: &[SlotRequirement]) -> TestNode {
        let node = self
            .open_node(name, &[self.get_directory(name)])
            .await
            .unwrap();
        node.storage.check_slots(requirements.to_vec()).await;
        node
    }
}

pub fn create_client(bundle: &Bundle) -> Client {
    Client::new(bundle, TransportConfig::default())
}

pub async fn call_peer<M: Method>(
    client: &Client,
    peer: &Peer,
    request: M,
    payload: impl Into<Payload>,
) -> Result<(M::Response, Bytes), M::Error> {
    let result = client.call(peer, &request, payload.into(), TIMEOUT).await;
    result.map_err(|error| match error {
        CallError::Remote(error) => error,
        CallError::NotSent(error) | CallError::OutcomeUnknown(error) => panic!("{error}"),
    })
}

pub struct TestNode {
    pub peer: Peer,
    pub storage: Arc<StorageNode>,
    gateway_client: Client,
    directory: PathBuf,
    server: DropGuard,
}

impl TestNode {
    /// Returns once the data directories are unlocked.
    pub async fn shut_down(self) {
        drop(self.server);
        let release = async {
            while Arc::strong_count(&self.storage) > 1 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            drop(self.storage);
            tokio::task::spawn_blocking(|| File::open(self.directory)?.lock()).await
        };
        tokio::time::timeout(TIMEOUT, release)
            .await
            .unwrap()
            .unwrap()
            .unwrap();
    }

    pub async fn call<M: Method>(&self, request: M) -> Result<M::Response, M::Error> {
        Ok(
            call_peer(&self.gateway_client, &self.peer, request, Payload::empty())
                .await?
                .0,
        )
    }

    pub async fn open_slot(
        &self,
        slot_file: SlotFileId,
        write_epoch: u32,
        length: u64,
    ) -> Result<(), SlotError> {
        let write_epoch = WriteEpoch(write_epoch);
        self.call(OpenSlot {
            layout: Default::default(),
            history: None,
            slot_file,
            write_epoch,
            length,
            optional_tail_length: 0,
        })
        .await
    }

    pub async fn append_record(
        &self,
        slot_file: SlotFileId,
        volume: &TestVolume,
        index: usize,
    ) -> Result<(), SlotError> {
        let request = Append {
            slot_file,
            write_epoch: volume.chunks[index].0,
            offset: volume.offsets[index],
            class: IoClass::Append,
        };
        let record = volume.encode_record(volume.matrix.row(slot_file.slot.as_usize()), index);
        call_peer(&self.gateway_client, &self.peer, request, record)
            .await
            .map(drop)
    }

    /// Creates a slot file with all records of `volume`.
    pub async fn fill_slot(&self, slot_file: SlotFileId, volume: &TestVolume) {
        for (index, (write_epoch, _)) in volume.chunks.iter().enumerate() {
            self.open_slot(slot_file, write_epoch.0, volume.offsets[index])
                .await
                .unwrap();
            self.append_record(slot_file, volume, index).await.unwrap();
        }
    }

    pub async fn read_range(
        &self,
        slot_file: SlotFileId,
        range: Range<u64>,
    ) -> Result<Bytes, SlotError> {
        let request = Read {
            slot_file,
            offset: range.start,
            length: range.end - range.start,
            class: IoClass::ClientRead,
        };
        Ok(
            call_peer(&self.gateway_client, &self.peer, request, Payload::empty())
                .await?
                .1,
        )
    }

    /// Asserts that the slot file holds exactly the records of `volume` for `row`.
    pub async fn assert_content(&self, slot_file: SlotFileId, volume: &TestVolume, row: &[u8]) {
        let length = volume.get_length();
        let stored = self.read_range(slot_file, 0..length).await.unwrap();
        assert!(
            stored == volume.encode_row(row),
            "{slot_file:?} has the wrong content"
        );
        let past_end = self.read_range(slot_file, length..length + 1).await;
        assert_eq!(past_end, Err(SlotError::OutOfRange { length }));
    }

    /// Returns the node's report, and whether its proof is valid for the reported records.
    pub async fn audit_span(
        &self,
        slot_file: SlotFileId,
        volume: &TestVolume,
        row: &[u8],
        span: RecordSpan,
    ) -> Result<(AuditReport, bool), SlotError> {
        let seed = AuditSeed([9; 32]);
        let request = Audit {
            slot_file,
            row: row.to_vec(),
            span,
            seed,
            omits_proof: false,
            class: IoClass::Background,
        };
        let (report, proof) =
            call_peer(&self.gateway_client, &self.peer, request, Payload::empty()).await?;
        let records = report.records.iter().map(|identity| {
            let payload_length = PROFILE.symbol_length(identity.address.length as usize);
            (identity.get_tag_context(), payload_length)
        });
        let is_valid = volume.tag_key.verify_audit(&seed, row, records, &proof);
        Ok((report, is_valid))
    }

    /// Returns the path that the slot file has if it is in the first data directory.
    pub fn get_slot_path(&self, id: SlotFileId) -> PathBuf {
        let SlotFileId {
            volume,
            slot,
            generation,
        } = id;
        self.directory.join(format!(
            "volumes/{}-{}-{}.slot",
            volume.0, slot.0, generation.0
        ))
    }

    pub fn open_slot_file(&self, id: SlotFileId) -> File {
        File::options()
            .write(true)
            .open(self.get_slot_path(id))
            .unwrap()
    }

    pub fn overwrite_bytes(&self, id: SlotFileId, offset: u64, bytes: &[u8]) {
        self.open_slot_file(id)
            .write_all_at(bytes, FILE_HEADER_LENGTH + offset)
            .unwrap();
    }
}

/// Flips a bit of one record and gives it a valid CRC again.
pub fn alter_record(mut record: Vec<u8>, index: usize) -> Vec<u8> {
    record[index] ^= 1;
    let crc = crc_fast::crc32_iscsi(&record[8..]);
    record[4..8].copy_from_slice(&crc.to_le_bytes());
    record
}
