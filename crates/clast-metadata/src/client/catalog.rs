//! Calls to the catalog shards.

use bytes::Bytes;
use clast_planner::ChunkAddress;
use clast_raft::{GroupId, Reply, RequestKind};
use clast_rpc::FormatVersion;
use futures::future::try_join_all;

use super::{MetadataClient, Result, Transport, decode_response, encode_request};
use crate::catalog::corrections::GetPublishedObject;
use crate::catalog::listing::{ListObjects, ListUploads, find_short_responses, merge_entries};
use crate::catalog::manifests::GetManifest;
use crate::catalog::release::{
    ListUnreferencedChunks, QueueUnreferencedChunks, RemoveUnreferencedChunks,
};
use crate::catalog::uploads::{
    AbortUpload, CompleteUpload, CreateUpload, GetUpload, ListParts, PutPart, PutPartGroup,
};
use crate::catalog::{CatalogCommand, CatalogQuery};
use crate::request::{Command, Query};
use crate::{
    FileName, ListRequest, Listing, Manifest, ManifestInsert, ObjectSummary, Part, PartListing,
    PublishedObject, UniqueId, Upload, UploadRef, UploadState,
};

impl MetadataClient {
    /// Returns a published key, if a follower in this process's site has a manifest that `is_authentic`.
    /// A follower may lag, so `None` does not show that the key is absent.
    pub async fn find_follower_object(
        &self,
        bucket: &str,
        key: &str,
        is_authentic: impl Fn(&Manifest) -> bool,
    ) -> Option<PublishedObject> {
        let group = GroupId::Catalog(self.compute_shard(bucket, key));
        let (query, decode_object) = self.encode_object_query(bucket, key);
        let decode_reply = |reply| {
            let object = decode_object(&reply).ok()?;
            let is_valid = (object.iter()).all(|object| is_authentic(&object.manifest));
            is_valid.then_some(object)
        };
        (self.transport.query_follower(group, query, decode_reply)).await?
    }
}

type ObjectDecoder = fn(&Reply) -> Result<Option<PublishedObject>>;

impl<T: Transport> MetadataClient<T> {
    /// Returns the shard of a key. The hash function is part of the stored format.
    pub fn compute_shard(&self, bucket: &str, key: &str) -> u32 {
        self.compute_hash_shard(blake3::hash(format!("{bucket}/{key}").as_bytes()).as_bytes())
    }

    pub(super) fn compute_hash_shard(&self, hash: &[u8; 32]) -> u32 {
        let prefix = std::array::from_fn(|index| hash[index]);
        u32::from_be_bytes(prefix) % self.transport.get_catalog_shard_count()
    }

    fn compute_upload_shard(&self, upload: &UploadRef) -> u32 {
        self.compute_shard(&upload.bucket, &upload.key)
    }

    pub(super) async fn propose_to_shard<C: Command + Into<CatalogCommand>>(
        &self,
        shard: u32,
        command: C,
    ) -> Result<C::Response> {
        self.propose_command::<CatalogCommand, C>(GroupId::Catalog(shard), command)
            .await
    }

    pub(super) async fn query_shard<Q: Query + Into<CatalogQuery>>(
        &self,
        shard: u32,
        query: Q,
    ) -> Result<Q::Response> {
        let query = encode_request::<CatalogQuery>(query);
        decode_response(&self.call_shard(shard, RequestKind::Query, query).await?)
    }

    /// Concatenates the rows of all shards. Fails if any shard does, so no result is partial.
    pub(super) async fn query_all_shards<Row, Q>(&self, query: Q) -> Result<Vec<Row>>
    where
        Q: Query<Response = Vec<Row>> + Into<CatalogQuery> + Clone,
    {
        let shards = 0..self.transport.get_catalog_shard_count();
        let responses = try_join_all(shards.map(|shard| self.query_shard(shard, query.clone())));
        Ok(responses.await?.into_iter().flatten().collect())
    }

    /// Inserts a manifest in the single step of format 1 unless its key has one, and returns the key's manifest.
    pub async fn insert_manifest(&self, insert: ManifestInsert) -> Result<Manifest> {
        let shard = self.compute_shard(&insert.manifest.bucket, &insert.manifest.key);
        self.propose_to_shard(shard, insert).await
    }

    fn encode_object_query(&self, bucket: &str, key: &str) -> (Bytes, ObjectDecoder) {
        let (bucket, key) = (bucket.to_owned(), key.to_owned());
        if self.transport.get_active_format() >= FormatVersion::CORRECTION_NOTICES {
            let query = encode_request::<CatalogQuery>(GetPublishedObject { bucket, key });
            return (query, decode_response);
        }
        let query = encode_request::<CatalogQuery>(GetManifest { bucket, key });
        (query, |reply| {
            let (manifest, status): (Option<Manifest>, _) = (decode_response(reply)?, None);
            Ok(manifest.map(|manifest| PublishedObject { manifest, status }))
        })
    }

    /// Returns a published state of a key, which may not be its latest.
    pub async fn get_object(&self, bucket: &str, key: &str) -> Result<Option<PublishedObject>> {
        let shard = self.compute_shard(bucket, key);
        let group = GroupId::Catalog(shard);
        let (query, decode_object) = self.encode_object_query(bucket, key);
        // Content is immutable, so only "not found" needs the confirmation of a quorum.
        match decode_object(&self.transport.query_committed(group, query.clone()).await?)? {
            None => decode_object(&self.call_shard(shard, RequestKind::Query, query).await?),
            object => Ok(object),
        }
    }

    /// Returns the manifest of [`Self::get_object`].
    pub async fn get_manifest(&self, bucket: &str, key: &str) -> Result<Option<Manifest>> {
        let object = self.get_object(bucket, key).await?;
        Ok(object.map(|object| object.manifest))
    }

    /// Returns the latest published revision of the manifest of `name`.
    pub async fn get_latest_manifest(&self, name: FileName) -> Result<Option<Manifest>> {
        let FileName { bucket, key } = name;
        let shard = self.compute_shard(&bucket, &key);
        self.query_shard(shard, GetManifest { bucket, key }).await
    }

    /// Lists one page of objects. Each shard is asked for its share of the page, and for a whole
    /// page only if that was too little.
    pub async fn list_objects(&self, request: &ListRequest) -> Result<Listing<ObjectSummary>> {
        let list_shard = |shard, request: &ListRequest| {
            let request = request.clone();
            self.query_shard(shard, ListObjects { request })
        };
        let shard_count = self.transport.get_catalog_shard_count();
        let share = request.divide_page(shard_count);
        let mut responses =
            try_join_all((0..shard_count).map(|shard| list_shard(shard, &share))).await?;
        let shards = find_short_responses(request, &share, &responses);
        let pages = try_join_all(
            shards
                .iter()
                .map(|&shard| list_shard(shard as u32, request)),
        )
        .await?;
        for (shard, page) in shards.into_iter().zip(pages) {
            responses[shard] = page;
        }
        Ok(merge_entries(
            request,
            responses.into_iter().flatten().collect(),
        ))
    }

    /// Opens a multipart upload. Its ID must not be used before this call has succeeded.
    pub async fn create_upload(&self, upload: Upload) -> Result<()> {
        let shard = self.compute_shard(&upload.bucket, &upload.key);
        self.propose_to_shard(shard, CreateUpload { upload }).await
    }

    /// Returns the state of an open or completed upload.
    pub async fn get_upload(&self, upload: &UploadRef) -> Result<UploadState> {
        let query = GetUpload {
            upload: upload.clone(),
        };
        self.query_shard(self.compute_upload_shard(upload), query)
            .await
    }

    /// Adds or replaces a part. The chunks of a replaced or refused part are queued for release.
    pub async fn put_part(&self, upload: &UploadRef, part: Part) -> Result<()> {
        let command = PutPart {
            upload: upload.clone(),
            part,
        };
        Ok(self
            .propose_to_shard(self.compute_upload_shard(upload), command)
            .await??)
    }

    /// Like [`Self::put_part`], for all or none of `parts`, which have the same stripes.
    pub async fn put_parts(&self, upload: &UploadRef, mut parts: Vec<Part>) -> Result<()> {
        if let Some(part) = parts.pop_if(|part| !part.is_in_group()) {
            assert!(
                parts.is_empty(),
                "only the parts of a group are put together"
            );
            return self.put_part(upload, part).await;
        }
        let (shard, upload) = (self.compute_upload_shard(upload), upload.clone());
        Ok(self
            .propose_to_shard(shard, PutPartGroup { upload, parts })
            .await??)
    }

    /// Lists up to `limit` parts of an open upload, from one consistent state.
    pub async fn list_parts(
        &self,
        upload: &UploadRef,
        after_part_number: u32,
        limit: usize,
    ) -> Result<PartListing> {
        let query = ListParts {
            upload: upload.clone(),
            after_part_number,
            limit,
        };
        self.query_shard(self.compute_upload_shard(upload), query)
            .await
    }

    /// Closes an upload and inserts its manifest atomically, if each of `parts` (number and ID) is
    /// still current. Returns the key's manifest, also when the upload was already completed.
    pub async fn complete_upload(
        &self,
        upload: &UploadRef,
        parts: Vec<(u32, UniqueId)>,
        insert: ManifestInsert,
    ) -> Result<Manifest> {
        let command = CompleteUpload {
            upload: upload.clone(),
            parts,
            insert,
        };
        Ok(self
            .propose_to_shard(self.compute_upload_shard(upload), command)
            .await??)
    }

    /// Aborts an upload and queues its chunks for release. Succeeds if it was already aborted.
    pub async fn abort_upload(&self, upload: &UploadRef) -> Result<()> {
        let command = AbortUpload {
            upload: upload.clone(),
        };
        self.propose_to_shard(self.compute_upload_shard(upload), command)
            .await
    }

    /// Lists one page of open uploads by key and creation time.
    ///
    /// If a page ends with an upload, pass its ID as `upload_id_marker` for the next page.
    pub async fn list_uploads(
        &self,
        request: &ListRequest,
        upload_id_marker: Option<UniqueId>,
    ) -> Result<Listing<Upload>> {
        let query = ListUploads {
            request: request.clone(),
            upload_id_marker,
        };
        Ok(merge_entries(request, self.query_all_shards(query).await?))
    }

    /// Adds chunks to the release queue of `shard`. No command may ever have named them.
    pub async fn queue_unreferenced_chunks(
        &self,
        shard: u32,
        addresses: Vec<ChunkAddress>,
    ) -> Result<()> {
        self.propose_to_shard(shard, QueueUnreferencedChunks { addresses })
            .await
    }

    /// Returns the first chunks in the release queue of `shard`, by address.
    pub async fn list_unreferenced_chunks(
        &self,
        shard: u32,
        limit: usize,
    ) -> Result<Vec<ChunkAddress>> {
        self.query_shard(shard, ListUnreferencedChunks { limit })
            .await
    }

    /// Removes chunks from the release queue of `shard`, after [`Self::release_ranges`].
    pub async fn remove_unreferenced_chunks(
        &self,
        shard: u32,
        addresses: Vec<ChunkAddress>,
    ) -> Result<()> {
        self.propose_to_shard(shard, RemoveUnreferencedChunks { addresses })
            .await
    }
}
