//! Clients that write, copy, read and list, and record every outcome in the history.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use clast_gateway::Gateway;
use clast_harness::faults::Event;
use clast_metadata::UploadRef;
use clast_objects::ObjectError;
use clast_planner::split_range;
use futures::future::{join_all, try_join_all};
use rand::{random, random_bool, random_range};
use tokio::sync::{RwLock, RwLockWriteGuard};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::cluster::{CHUNK_SIZE, Cluster, MIN_PART_SIZE};
use crate::invariants::check_acknowledgement;
use crate::random::{choose_item, draw_duration};
use crate::requests::{self, File, PartSource};

pub struct Workload {
    cluster: &'static Cluster,
    acknowledged_files: RefCell<Vec<File>>,
    key_count: Cell<usize>,
    /// Each random operation holds a read lock.
    activity: RwLock<()>,
}

/// Most files have one stripe, and a few have two.
fn draw_length() -> u64 {
    match random_range(0..20) {
        0 => 0,
        1 => random_range(16 * CHUNK_SIZE..20 * CHUNK_SIZE),
        2..10 => random_range(1..=CHUNK_SIZE),
        _ => random_range(CHUNK_SIZE..5 * CHUNK_SIZE),
    }
}

impl Workload {
    pub fn new(cluster: &'static Cluster) -> &'static Self {
        Box::leak(Box::new(Self {
            cluster,
            acknowledged_files: RefCell::default(),
            key_count: Cell::default(),
            activity: RwLock::default(),
        }))
    }

    /// Starts `operation_count` random operations at random times within `period`.
    pub fn spawn_operations(&'static self, operation_count: usize, period: Duration) {
        for _ in 0..operation_count {
            spawn_local(async move {
                sleep(period.mul_f64(random())).await;
                if let Ok(_guard) = self.activity.try_read() {
                    self.run_operation().await;
                }
            });
        }
    }

    /// Waits for the running operations, and starts no other until the guard is dropped.
    pub async fn suspend_operations(&self) -> RwLockWriteGuard<'_, ()> {
        self.activity.write().await
    }

    /// Announces a new key to the checker.
    pub fn declare_file(&self, length: u64) -> File {
        let content_seed = random();
        File {
            key: self.declare_key(length, vec![content_seed]),
            length,
            content_seed,
        }
    }

    /// Returns whether the write was acknowledged.
    pub async fn put_file(&self, file: File) -> bool {
        self.commit_file(file.clone(), |gateway| requests::put_object(gateway, file))
            .await
    }

    /// Returns whether all of `range` was received.
    pub async fn read_file(&self, key: &str, range: Range<u64>) -> bool {
        let owned_key = key.to_owned();
        let request = |gateway| requests::get_object(gateway, owned_key, range);
        matches!(
            self.record_request("read", key, request).await,
            Event::Read { error: None, .. }
        )
    }

    fn declare_key(&self, length: u64, content_seeds: Vec<u64>) -> String {
        let key = format!(
            "key-{:03}",
            self.key_count.replace(self.key_count.get() + 1)
        );
        let (history, event) = (
            &self.cluster.history,
            Event::WriteStart {
                key: key.clone(),
                length,
                content_seeds,
            },
        );
        history.record_event(None, history.get_time(), event);
        key
    }

    async fn run_operation(&self) {
        let existing = choose_item(self.acknowledged_files.borrow().iter()).cloned();
        match (random_range(0..20), existing) {
            (0..2, _) => self.race_writers().await,
            (2, _) => self.disconnect_writer().await,
            (3, _) => drop(self.abort_upload().await),
            (4..6, _) => drop(
                self.record_request("list", "", requests::list_objects)
                    .await,
            ),
            (6..9, Some(file)) => self.write_file(file, None).await,
            (9..11, Some(source)) => {
                let key = self.declare_key(source.length, vec![source.content_seed]);
                self.write_file(File { key, ..source }, Some(source.key))
                    .await;
            }
            (11..16, Some(_)) => self.read_random_range().await,
            _ => {
                self.write_file(self.declare_file(draw_length()), None)
                    .await
            }
        }
    }

    async fn read_random_range(&self) {
        let (key, length) = {
            let checker = self.cluster.history.lock_checker();
            // The latest keys are those whose writes may be in progress.
            let key_count = if random() { 3 } else { usize::MAX };
            let (key, state) =
                choose_item(checker.keys.iter().rev().take(key_count)).expect("a key exists");
            (key.clone(), state.length)
        };
        let mut range = 0..length;
        if length > 0 && random() {
            range.start = random_range(0..length);
            range.end = random_range(range.start + 1..=length);
        }
        self.read_file(&key, range).await;
    }

    /// Writes or copies `file` in one request or in parts, and tries again after a failure.
    async fn write_file(&self, file: File, source_key: Option<String>) {
        for _ in 0..2 {
            let is_acknowledged = match source_key.clone() {
                source_key if file.length > 0 && random_bool(0.35) => {
                    self.upload_file(&file, source_key).await
                }
                Some(source_key) => {
                    let key = file.key.clone();
                    self.commit_file(file.clone(), |gateway| {
                        requests::copy_object(gateway, source_key, key)
                    })
                    .await
                }
                None => self.put_file(file.clone()).await,
            };
            if is_acknowledged {
                return;
            }
            sleep(draw_duration(0.05..5.0)).await;
        }
    }

    /// Two of the three writers send the same bytes.
    async fn race_writers(&self) {
        let (length, [first_seed, second_seed]) = (draw_length().max(8), random());
        let key = self.declare_key(length, vec![first_seed, second_seed]);
        let files = [first_seed, first_seed, second_seed].map(|content_seed| File {
            key: key.clone(),
            length,
            content_seed,
        });
        join_all(files.map(|file| self.write_file(file, None))).await;
    }

    async fn disconnect_writer(&self) {
        let file = self.declare_file(draw_length());
        self.commit_file(file.clone(), |gateway| async {
            timeout(
                draw_duration(0.005..1.0),
                requests::put_object(gateway, file),
            )
            .await?
        })
        .await;
    }

    /// The abort may overtake the parts.
    async fn abort_upload(&self) -> anyhow::Result<()> {
        let length = draw_length();
        let file = File {
            key: self.declare_key(length, Vec::new()),
            length,
            content_seed: random(),
        };
        let upload = self.create_upload(&file).await?;
        let abort = async {
            sleep(draw_duration(0.02..10.0)).await;
            let upload = upload.clone();
            self.send_request(|gateway| requests::abort_upload(gateway, upload))
                .await
        };
        tokio::join!(self.upload_parts(&upload, &file, None), abort).1
    }

    /// Sends two completions, which may overlap. Returns whether one was acknowledged.
    async fn upload_file(&self, file: &File, source_key: Option<String>) -> bool {
        let Ok(upload) = self.create_upload(file).await else {
            return false;
        };
        let Ok(part_count) = self.upload_parts(&upload, file, source_key).await else {
            return false;
        };
        let seed = file.content_seed;
        let completions = [upload.clone(), upload].map(|upload| async move {
            sleep(draw_duration(0.01..20.0)).await;
            let request =
                move |gateway| requests::complete_upload(gateway, upload, part_count, seed);
            self.commit_file(file.clone(), request).await
        });
        join_all(completions).await.contains(&true)
    }

    async fn create_upload(&self, file: &File) -> anyhow::Result<UploadRef> {
        let key = file.key.clone();
        self.send_request(|gateway| requests::create_upload(gateway, key))
            .await
    }

    /// Uploads the parts concurrently, some of them twice, and returns their number.
    async fn upload_parts(
        &self,
        upload: &UploadRef,
        file: &File,
        source_key: Option<String>,
    ) -> anyhow::Result<u32> {
        let part_size =
            random_range(MIN_PART_SIZE..2 * MIN_PART_SIZE).max(file.length / random_range(2..5));
        let bytes = file.generate_bytes();
        let sources =
            split_range(0..file.length, part_size).map(|range| match source_key.clone() {
                Some(key) if random_bool(0.8) => PartSource::Copy { key, range },
                _ => PartSource::Body(bytes.slice(range.start as usize..range.end as usize)),
            });
        let uploads = (1..).zip(sources).map(|(number, source)| async move {
            for _ in 0..1 + usize::from(random_bool(0.2)) {
                let (upload, source) = (upload.clone(), source.clone());
                self.send_request(move |gateway| {
                    requests::upload_part(gateway, upload, number, source)
                })
                .await?;
            }
            anyhow::Ok(())
        });
        Ok(try_join_all(uploads).await?.len() as u32)
    }

    /// Sends a `request` whose success acknowledges `file`, and returns whether it succeeded.
    async fn commit_file<F>(
        &self,
        file: File,
        request: impl FnOnce(Arc<Gateway>) -> F + Send + 'static,
    ) -> bool
    where
        F: Future<Output = anyhow::Result<()>> + Send,
    {
        let (key, content_seed, history) =
            (file.key.clone(), file.content_seed, &self.cluster.history);
        let start_time = history.get_time();
        let event = self.record_request("write", &file.key, move |gateway| async move {
            match request(gateway).await {
                Err(error) if error.downcast_ref() == Some(&ObjectError::Conflict) => {
                    Ok(Event::WriteConflict { key, content_seed })
                }
                result => result.map(|()| Event::WriteAcknowledged { key, content_seed }),
            }
        });
        if !matches!(event.await, Event::WriteAcknowledged { .. }) {
            return false;
        }
        if let Err(violation) = check_acknowledgement(self.cluster, &file.key, start_time) {
            history.record_violation(violation);
        }
        self.acknowledged_files.borrow_mut().push(file);
        true
    }

    async fn record_request<F>(
        &self,
        operation: &'static str,
        key: &str,
        request: impl FnOnce(Arc<Gateway>) -> F + Send + 'static,
    ) -> Event
    where
        F: Future<Output = anyhow::Result<Event>> + Send,
    {
        let (history, index) = (&self.cluster.history, self.cluster.choose_gateway());
        let start_time = history.get_time();
        let event = self
            .cluster
            .call_gateway(index, request)
            .await
            .unwrap_or_else(|error| Event::Failure {
                operation,
                key: key.to_owned(),
                error: format!("{error:#}"),
            });
        tracing::debug!(gateway = index, ?start_time, ?event);
        history.record_event(Some(index), start_time, event.clone());
        event
    }

    async fn send_request<T: Send + 'static, F>(
        &self,
        request: impl FnOnce(Arc<Gateway>) -> F + Send + 'static,
    ) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>> + Send,
    {
        self.cluster
            .call_gateway(self.cluster.choose_gateway(), request)
            .await
    }
}
