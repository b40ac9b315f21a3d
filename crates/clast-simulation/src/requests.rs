//! The calls that the S3 front end makes for each request. They run in a gateway's process.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use clast_gateway::Gateway;
use clast_harness::faults::Event;
use clast_metadata::{ListRequest, MAX_PAGE_LENGTH, Manifest, UniqueId, Upload, UploadRef};
use clast_objects::Completion;
use clast_planner::{Timestamp, split_range};
use clast_stripes::write::{Content, ContentObserver, ContentTarget, FileId};
use crc_fast::{CrcAlgorithm, Digest};
use futures::{StreamExt, TryStreamExt, stream};

pub const BUCKET: &str = "archive";
const ACCESS_KEY: &str = "client";
const LIST_PAGE_LENGTH: usize = 16;
const BODY_FRAME_LENGTH: u64 = 20_000;

/// A key and the content that one writer gives it.
#[derive(Clone, Debug)]
pub struct File {
    pub key: String,
    pub length: u64,
    /// Also serves as the ETag.
    pub content_seed: u64,
}

impl File {
    pub fn from_manifest(manifest: &Manifest) -> Self {
        Self {
            key: manifest.key.clone(),
            length: manifest.size,
            content_seed: manifest.etag.parse().expect("an ETag is a content seed"),
        }
    }

    pub fn generate_bytes(&self) -> Bytes {
        clast_load::Content::new(self.content_seed).generate_bytes(self.length as usize)
    }
}

/// The content of a part.
#[derive(Clone)]
pub enum PartSource {
    Body(Bytes),
    Copy { key: String, range: Range<u64> },
}

struct NoChecksum;

impl ContentObserver for NoChecksum {
    fn observe(&mut self, _: &[u8]) {}
}

/// One body in five arrives slowly, so that its first stripes are seconds older than its commit.
async fn write_body(
    gateway: &Gateway,
    bytes: Bytes,
    target: ContentTarget,
) -> anyhow::Result<Content> {
    let delay = Duration::from_millis(if rand::random_bool(0.2) { 700 } else { 0 });
    let size = bytes.len() as u64;
    let frames = split_range(0..size, BODY_FRAME_LENGTH)
        .map(|range| bytes.slice(range.start as usize..range.end as usize));
    let body = stream::iter(Vec::from_iter(frames)).then(move |frame| async move {
        tokio::time::sleep(delay).await;
        Ok::<_, std::io::Error>(frame)
    });
    let writing = gateway
        .objects()
        .write_content(body, size, target, ACCESS_KEY, NoChecksum);
    Ok(writing.await?.0)
}

pub async fn put_object(gateway: Arc<Gateway>, file: File) -> anyhow::Result<()> {
    let content = write_body(&gateway, file.generate_bytes(), ContentTarget::Object).await?;
    let etag = file.content_seed.to_string();
    gateway
        .objects()
        .commit_object(BUCKET, &file.key, content, etag, Default::default())
        .await?;
    Ok(())
}

async fn require_manifest(gateway: &Gateway, key: &str) -> anyhow::Result<Arc<Manifest>> {
    gateway
        .objects()
        .get_manifest(BUCKET, key)
        .await?
        .context("the source does not exist")
}

pub async fn copy_object(
    gateway: Arc<Gateway>,
    source_key: String,
    key: String,
) -> anyhow::Result<()> {
    let (objects, source) = (
        gateway.objects(),
        require_manifest(&gateway, &source_key).await?,
    );
    objects
        .check_copy_destination(&source, BUCKET, &key, false)
        .await?;
    objects
        .copy_object(&source, BUCKET, &key, Default::default())
        .await?;
    Ok(())
}

pub async fn create_upload(gateway: Arc<Gateway>, key: String) -> anyhow::Result<UploadRef> {
    let upload = Upload {
        bucket: BUCKET.to_owned(),
        key,
        id: UniqueId::generate(),
        created_at: Timestamp::now(),
        attributes: Default::default(),
        checksum_algorithm: None,
        checksum_type: None,
    };
    gateway.objects().create_upload(upload.clone()).await?;
    Ok(upload.to_ref())
}

pub async fn upload_part(
    gateway: Arc<Gateway>,
    upload: UploadRef,
    number: u32,
    source: PartSource,
) -> anyhow::Result<()> {
    let objects = gateway.objects();
    let part = objects.start_part(upload.clone(), number)?;
    objects.get_upload(&upload).await?;
    let content = match source {
        PartSource::Body(bytes) => {
            let target = ContentTarget::Part(FileId::from_identity(upload.id.to_string()));
            write_body(&gateway, bytes, target).await?
        }
        PartSource::Copy { key, range } => {
            let source = require_manifest(&gateway, &key).await?;
            objects
                .copy_content(&source, range, ACCESS_KEY, NoChecksum)
                .await?
                .0
        }
    };
    Ok(objects
        .commit_part(part, content, number.to_string(), None)
        .await?)
}

pub async fn complete_upload(
    gateway: Arc<Gateway>,
    upload: UploadRef,
    part_count: u32,
    content_seed: u64,
) -> anyhow::Result<()> {
    let parts = Vec::from_iter((1..=part_count).map(|number| (number, number.to_string())));
    let objects = gateway.objects();
    if let Completion::Pending(assembly) = objects.assemble_upload(&upload, &parts).await? {
        objects
            .complete_upload(
                &assembly,
                content_seed.to_string(),
                Default::default(),
                false,
            )
            .await?;
    }
    Ok(())
}

pub async fn abort_upload(gateway: Arc<Gateway>, upload: UploadRef) -> anyhow::Result<()> {
    Ok(gateway.objects().abort_upload(&upload).await?)
}

pub async fn abort_all_uploads(gateway: Arc<Gateway>) -> anyhow::Result<()> {
    let request = create_list_request(MAX_PAGE_LENGTH);
    for upload in gateway.objects().list_uploads(&request, None).await?.items {
        abort_upload(gateway.clone(), upload.to_ref()).await?;
    }
    Ok(())
}

pub async fn get_object(
    gateway: Arc<Gateway>,
    key: String,
    range: Range<u64>,
) -> anyhow::Result<Event> {
    let Some(manifest) = gateway.objects().get_manifest(BUCKET, &key).await? else {
        return Ok(Event::NotFound { key });
    };
    let mut body = gateway
        .reader()
        .read_range(manifest.stripes.clone(), range.clone(), ACCESS_KEY)
        .await?;
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    let error = loop {
        match body.try_next().await {
            Ok(Some(bytes)) => digest.update(&bytes),
            result => break result.err().map(|error| error.to_string()),
        }
    };
    Ok(Event::Read {
        key,
        range,
        received_length: digest.get_amount(),
        crc64: digest.finalize(),
        error,
    })
}

pub async fn list_objects(gateway: Arc<Gateway>) -> anyhow::Result<Event> {
    let (mut request, mut entries) = (create_list_request(LIST_PAGE_LENGTH), Vec::new());
    loop {
        let page = gateway.objects().list_objects(&request).await?;
        entries.extend(page.items.into_iter().map(|item| (item.key, item.size)));
        request.start_after = page.next_marker;
        if request.start_after.is_none() {
            return Ok(Event::List {
                prefix: request.prefix,
                entries,
            });
        }
    }
}

fn create_list_request(limit: usize) -> ListRequest {
    ListRequest {
        bucket: BUCKET.to_owned(),
        limit,
        ..Default::default()
    }
}
