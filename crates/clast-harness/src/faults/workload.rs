//! Clients that write, read and list through every gateway, and record each response.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use clast_client::{Client, ClientConfig, ClientError, Request, UploadedPart};
use clast_load::Content;
use crc_fast::{CrcAlgorithm, Digest};
use futures::future::join_all;
use http::{Method, StatusCode};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::history::{Event, History};
use super::write_methods::WriteMethod;

pub(super) const BUCKET: &str = "faults";
/// Every key is this prefix and a zero-padded number, `KEY_LENGTH` bytes in all.
const KEY_PREFIX: &str = "file-";
const KEY_LENGTH: usize = KEY_PREFIX.len() + 6;
const MIN_PART_LENGTH: usize = 5 << 20;
/// Half of the reads go to this many latest keys, whose writes may still be running.
const RECENT_KEY_COUNT: usize = 6;

/// A key with the length and the content seeds of its writes.
#[derive(Clone)]
pub(super) struct TestFile {
    pub key: String,
    pub length: u64,
    pub content_seeds: Vec<u64>,
}

/// A multipart upload whose parts are stored.
#[derive(Clone, Debug)]
pub(super) struct PendingUpload {
    pub id: String,
    parts: Vec<UploadedPart>,
}

pub(super) struct Workload {
    pub history: History,
    /// One for each gateway, without retries.
    pub clients: Vec<Client>,
    /// The key and ID of every multipart upload.
    pub created_uploads: Mutex<Vec<(String, String)>>,
    files: Mutex<Vec<TestFile>>,
}

impl Workload {
    pub fn new(history: History, clients: Vec<Client>) -> Arc<Self> {
        Arc::new(Self {
            history,
            clients,
            created_uploads: Mutex::default(),
            files: Mutex::default(),
        })
    }

    /// Starts two writers and two readers for each gateway, so that a paused gateway stalls only its own.
    pub fn spawn_clients(self: &Arc<Self>, rng: &mut StdRng) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        for gateway in 0..self.clients.len() {
            for is_writer in [true, true, false, false] {
                let (workload, mut rng) = (self.clone(), StdRng::from_rng(rng));
                tasks.spawn(async move {
                    let mut own_files = Vec::new();
                    loop {
                        let max_pause_ms = if is_writer {
                            workload.run_write(gateway, &mut own_files, &mut rng).await;
                            1000
                        } else {
                            workload.run_read(gateway, &mut rng).await;
                            400
                        };
                        tokio::time::sleep(Duration::from_millis(
                            rng.random_range(0..max_pause_ms),
                        ))
                        .await;
                    }
                });
            }
        }
        tasks
    }

    /// Starts writers without pauses, so that a fault finds writes in every stage.
    pub fn spawn_burst(self: &Arc<Self>) {
        for gateway in (0..self.clients.len()).cycle().take(2 * self.clients.len()) {
            let workload = self.clone();
            tokio::spawn(async move {
                for _ in 0..20 {
                    let file = workload.declare_file(3000, 1);
                    if !workload
                        .put_file(gateway, &file, file.content_seeds[0])
                        .await
                    {
                        break;
                    }
                }
            });
        }
    }

    /// Only `own_files` are copied or written again, so the files of a fault keep their chunks.
    async fn run_write(&self, gateway: usize, own_files: &mut Vec<TestFile>, rng: &mut StdRng) {
        let length = match rng.random_range(0..500) {
            0 => rng.random_range(5 << 20..6 << 20),
            1..3 => rng.random_range(700_000..3 << 20),
            3..42 => rng.random_range(20_000..700_000),
            _ => rng.random_range(16..20_000),
        };
        let gateway_count = self.clients.len();
        match rng.random_range(0..20) {
            0 => {
                let file = self.declare_file(length + 300_000, 0);
                let sent_length = rng.random_range(0..file.length);
                let _ = self.interrupt_upload(gateway, &file, sent_length).await;
            }
            1..3 => self.race_writers(length).await,
            17 => {
                if let Some((key, upload)) = self.start_unused_upload(gateway, length).await {
                    self.abort_upload(rng.random_range(0..gateway_count), &key, &upload)
                        .await;
                }
            }
            18.. if !own_files.is_empty() => {
                let file = &own_files[rng.random_range(0..own_files.len())];
                let (file, method) = match rng.random_range(0..3) {
                    0 => (file.clone(), WriteMethod::Put),
                    1 => (file.clone(), WriteMethod::Multipart),
                    _ => (self.declare_copy(file), WriteMethod::Copy(file.key.clone())),
                };
                self.write_file(gateway, &file, &method).await;
            }
            choice if choice < 6 || length > MIN_PART_LENGTH as u64 => {
                let file = self.declare_file(length, 1);
                if let Some(upload) = self.upload_parts(gateway, &file).await {
                    self.complete_upload(rng.random_range(0..gateway_count), &file, &upload)
                        .await;
                }
            }
            _ => {
                let file = self.declare_file(length, 1);
                if !self.put_file(gateway, &file, file.content_seeds[0]).await && rng.random() {
                    self.put_file((gateway + 1) % gateway_count, &file, file.content_seeds[0])
                        .await;
                }
                own_files.push(file);
            }
        }
    }

    /// Sends another content for one new key through each gateway.
    pub async fn race_writers(&self, length: u64) {
        let file = self.declare_file(length, self.clients.len() as u64);
        let writes = file.content_seeds.iter().enumerate();
        let race = join_all(writes.map(|(gateway, &seed)| self.put_file(gateway, &file, seed)));
        // A paused gateway must not stall the writers of the others.
        let _ = tokio::time::timeout(Duration::from_secs(5), race).await;
    }

    async fn run_read(&self, gateway: usize, rng: &mut StdRng) {
        let Some(file) = self.choose_file(rng) else {
            return;
        };
        let start = rng.random_range(0..file.length);
        match rng.random_range(0..10) {
            0..2 => self.list_files(gateway, &file.key[..KEY_LENGTH - 2]).await,
            2..5 => {
                self.read_file(
                    gateway,
                    &file,
                    start..rng.random_range(start..file.length) + 1,
                )
                .await
            }
            _ => self.read_file(gateway, &file, 0..file.length).await,
        };
    }

    fn choose_file(&self, rng: &mut StdRng) -> Option<TestFile> {
        let files = self.files.lock();
        let first_index = if rng.random() {
            files.len().saturating_sub(RECENT_KEY_COUNT)
        } else {
            0
        };
        files[first_index..].choose(rng).cloned()
    }

    /// Lists the files that some response has shown to exist, oldest first.
    pub fn list_visible_files(&self) -> Vec<TestFile> {
        let mut files = self.files.lock().clone();
        let checker = self.history.lock_checker();
        files.retain(|file| checker.keys[&file.key].visible_since.is_some());
        files
    }

    /// Records a new key that `writer_count` writers will send different contents for.
    pub fn declare_file(&self, length: u64, writer_count: u64) -> TestFile {
        self.declare_key(length, |index| {
            (0..writer_count)
                .map(|writer| 100 * index + writer)
                .collect()
        })
    }

    /// Records a new key that will get the content of `source`.
    pub fn declare_copy(&self, source: &TestFile) -> TestFile {
        self.declare_key(source.length, |_| source.content_seeds.clone())
    }

    fn declare_key(&self, length: u64, derive_seeds: impl FnOnce(u64) -> Vec<u64>) -> TestFile {
        let mut files = self.files.lock();
        let index = files.len() as u64;
        let key = format!("{KEY_PREFIX}{index:06}");
        let content_seeds = derive_seeds(index);
        let event = Event::WriteStart {
            key: key.clone(),
            length,
            content_seeds: content_seeds.clone(),
        };
        self.history
            .record_event(None, self.history.get_time(), event);
        let file = TestFile {
            key,
            length,
            content_seeds,
        };
        files.push(file.clone());
        file
    }

    /// Returns whether the write was acknowledged.
    pub async fn put_file(&self, gateway: usize, file: &TestFile, content_seed: u64) -> bool {
        let body = Content::new(content_seed).generate_bytes(file.length as usize);
        let request = self.clients[gateway].put_object(BUCKET, &file.key, body);
        self.record_write(gateway, file, content_seed, request)
            .await
    }

    pub async fn upload_parts(&self, gateway: usize, file: &TestFile) -> Option<PendingUpload> {
        let (client, start_time) = (&self.clients[gateway], self.history.get_time());
        let body = Content::new(file.content_seeds[0]).generate_bytes(file.length as usize);
        let upload = async {
            let (id, mut parts) = (client.create_upload(BUCKET, &file.key).await?, Vec::new());
            self.created_uploads
                .lock()
                .push((file.key.clone(), id.clone()));
            for (part, number) in body.chunks(MIN_PART_LENGTH).zip(1..) {
                parts.push(
                    client
                        .upload_part(BUCKET, &file.key, &id, number, body.slice_ref(part))
                        .await?,
                );
            }
            Ok(PendingUpload { id, parts })
        };
        let record_failure = |error| {
            self.history.record_event(
                Some(gateway),
                start_time,
                describe_failure("upload_parts", &file.key, error),
            )
        };
        upload.await.map_err(record_failure).ok()
    }

    /// Returns whether the completion was acknowledged.
    pub async fn complete_upload(
        &self,
        gateway: usize,
        file: &TestFile,
        upload: &PendingUpload,
    ) -> bool {
        let request =
            self.clients[gateway].complete_upload(BUCKET, &file.key, &upload.id, &upload.parts);
        self.record_write(gateway, file, file.content_seeds[0], request)
            .await
    }

    pub async fn record_write(
        &self,
        gateway: usize,
        file: &TestFile,
        content_seed: u64,
        request: impl Future<Output = Result<(), ClientError>>,
    ) -> bool {
        let (key, start_time) = (file.key.clone(), self.history.get_time());
        let result = request.await;
        let is_acknowledged = result.is_ok();
        let event = match result {
            Ok(()) => Event::WriteAcknowledged { key, content_seed },
            Err(ClientError::Status { code, .. }) if code == "ObjectAlreadyExists" => {
                Event::WriteConflict { key, content_seed }
            }
            Err(error) => describe_failure("write", &key, error),
        };
        self.history.record_event(Some(gateway), start_time, event);
        is_acknowledged
    }

    /// Sends a PUT through a proxy that disconnects after `sent_length` bytes of the request.
    async fn interrupt_upload(
        &self,
        gateway: usize,
        file: &TestFile,
        sent_length: u64,
    ) -> anyhow::Result<()> {
        let config = self.clients[gateway].config();
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let client = Client::new(ClientConfig {
            endpoint: format!("http://{}", listener.local_addr()?),
            ..config.clone()
        })?;
        // Without a checksum header, only the length shows that the body is incomplete.
        let request = Request::for_object(Method::PUT, BUCKET, &file.key)
            .with_body(vec![1; file.length as usize]);
        let forward_bytes = async {
            let mut source = listener.accept().await?.0.take(sent_length);
            let mut target =
                TcpStream::connect(config.endpoint.trim_start_matches("http://")).await?;
            tokio::io::copy(&mut source, &mut target).await
        };
        tokio::select! {
            result = forward_bytes => Ok(result.map(drop)?),
            result = client.send_request(&request) => Ok(result.map(drop)?),
        }
    }

    /// Returns whether a whole response body arrived.
    pub async fn read_file(&self, gateway: usize, file: &TestFile, range: Range<u64>) -> bool {
        let (key, start_time) = (file.key.clone(), self.history.get_time());
        let request = if range == (0..file.length) {
            Request::for_object(Method::GET, BUCKET, &key)
        } else {
            Request::for_range(BUCKET, &key, range.clone())
        };
        let (mut digest, mut received_length) = (Digest::new(CrcAlgorithm::Crc64Nvme), 0);
        let consume_bytes = |bytes: &[u8]| {
            digest.update(bytes);
            received_length += bytes.len() as u64;
        };
        let result = self.clients[gateway]
            .stream_response(&request, consume_bytes)
            .await;
        let is_complete = result.is_ok();
        let event = match result {
            Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => Event::NotFound { key },
            Err(error) if received_length == 0 => describe_failure("read", &key, error),
            result => Event::Read {
                key,
                range,
                received_length,
                crc64: digest.finalize(),
                error: result.err().map(format_error),
            },
        };
        self.history.record_event(Some(gateway), start_time, event);
        is_complete
    }

    /// Returns whether the listing succeeded.
    pub async fn list_files(&self, gateway: usize, prefix: &str) -> bool {
        let (prefix, start_time) = (prefix.to_owned(), self.history.get_time());
        let result = self.clients[gateway].list_objects(BUCKET, &prefix).await;
        let is_complete = result.is_ok();
        let event = match result {
            Ok(entries) => Event::List {
                prefix,
                entries: entries
                    .into_iter()
                    .map(|entry| (entry.key, entry.size))
                    .collect(),
            },
            // `NoSuchBucket` denies every key.
            Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => Event::List {
                prefix,
                entries: Vec::new(),
            },
            Err(error) => describe_failure("list", &prefix, error),
        };
        self.history.record_event(Some(gateway), start_time, event);
        is_complete
    }
}

fn describe_failure(operation: &'static str, key: &str, error: ClientError) -> Event {
    Event::Failure {
        operation,
        key: key.to_owned(),
        error: format_error(error),
    }
}

fn format_error(error: ClientError) -> String {
    format!("{:#}", anyhow::Error::from(error))
}
