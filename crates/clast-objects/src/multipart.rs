//! Multipart uploads. All their state is in the catalog, so any gateway can serve any step.
//!
//! Parts can arrive in any order and have any size (see `parts`). A completion concatenates their lists of
//! stripes, and rewrites those that are staged.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_codec::hash_file;
use clast_metadata::{
    CompletedParts, FileName, ListRequest, Listing, MAX_CHUNK_COUNT, Manifest, ObjectAttributes,
    Part, PartListing, UniqueId, Upload, UploadRef, UploadState,
};
use clast_runtime::compute::run_job;
use clast_stripes::write::FileId;
use crc_fast::{CrcAlgorithm, checksum_combine};

use crate::commit::{CompletionRequest, NewObject};
use crate::comparison::Fingerprint;
use crate::proposal::{MAX_ATTEMPT_COUNT, describe_exhausted_attempts};
use crate::redundancy::Evidence;
use crate::{Committed, MAX_PART_NUMBER, MIN_PART_SIZE, ObjectError, Objects, mac, validate_key};

/// Limits how long a failed completion looks for a concurrent request, since its shard may be unavailable.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// The validated parts of a completion.
#[derive(Debug)]
pub struct Assembly {
    /// The upload.
    pub upload: Upload,
    /// The listed parts, in order.
    pub parts: Vec<Part>,
    /// The total size of `parts`.
    pub size: u64,
    /// The CRC-64/NVME of the concatenated parts.
    pub crc64: u64,
}

/// The state of an upload that a client asks to complete.
#[derive(Debug)]
pub enum Completion {
    /// The upload is open; pass the assembly to [`Objects::complete_upload`].
    Pending(Box<Assembly>),
    /// An earlier request completed the upload, and it may be acknowledged again.
    Done {
        /// The key's manifest.
        manifest: Arc<Manifest>,
        /// The ETag of the parts that the earlier request listed.
        proposed_etag: String,
    },
}

impl Objects {
    /// Starts `upload`.
    pub async fn create_upload(&self, upload: Upload) -> Result<(), ObjectError> {
        validate_key(&upload.key)?;
        Ok(self.cluster.metadata.create_upload(upload).await?)
    }

    /// Returns `upload` if it is open.
    pub async fn get_upload(&self, upload: &UploadRef) -> Result<Upload, ObjectError> {
        match self.cluster.metadata.get_upload(upload).await? {
            UploadState::Open(upload) => Ok(upload),
            UploadState::Completed { .. } => Err(ObjectError::NoSuchUpload),
        }
    }

    /// Returns up to `limit` authenticated parts with numbers above `after_part_number`.
    pub async fn list_parts(
        &self,
        upload: &UploadRef,
        after_part_number: u32,
        limit: usize,
    ) -> Result<PartListing, ObjectError> {
        let metadata = &self.cluster.metadata;
        let listing = metadata
            .list_parts(upload, after_part_number, limit)
            .await?;
        if listing.upload.to_ref() != *upload {
            return Err(ObjectError::Unauthentic);
        }
        for part in &listing.parts {
            mac::verify_part(&self.cluster.keys.manifest_mac, upload, part)?;
        }
        Ok(listing)
    }

    /// Resolves the part numbers and ETags in `listed_parts` for the completion of `upload`.
    pub async fn assemble_upload(
        &self,
        upload: &UploadRef,
        listed_parts: &[(u32, String)],
    ) -> Result<Completion, ObjectError> {
        let listing = match self.list_parts(upload, 0, MAX_PART_NUMBER as usize).await {
            Err(ObjectError::NoSuchUpload) => return self.repeat_completion(upload).await,
            result => result?,
        };
        let parts = select_parts(listing.parts, listed_parts)?;
        // Combining the CRCs of thousands of parts is too slow for an I/O thread.
        let assembly = run_job(move || Assembly {
            upload: listing.upload,
            size: parts.iter().map(|part| part.size).sum(),
            crc64: combine_crcs(&parts),
            parts,
        });
        Ok(Completion::Pending(Box::new(assembly.await)))
    }

    /// Stores the parts of `assembly` as one object, under the rules of [`Self::commit_object`].
    ///
    /// With `requires_absent_key`, any existing key is a conflict. A conflict leaves the upload open.
    pub async fn complete_upload(
        &self,
        assembly: &Assembly,
        etag: String,
        attributes: ObjectAttributes,
        requires_absent_key: bool,
    ) -> Result<Committed, ObjectError> {
        let upload = &assembly.upload.to_ref();
        let mut parts = Cow::from(&assembly.parts);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (etag, attributes) = (etag.clone(), attributes.clone());
            let commit = self.commit_parts(
                assembly,
                &parts,
                etag.clone(),
                attributes,
                requires_absent_key,
            );
            let error = match commit.await {
                Err(error @ (ObjectError::InvalidPart { .. } | ObjectError::Unavailable(_))) => {
                    error
                }
                result => return result,
            };
            // At any time, a client's retry can close the upload, or replace a part by an equal one.
            // Both release chunks that this attempt may have needed.
            let reload = tokio::time::timeout(RELOAD_TIMEOUT, self.reload_parts(upload, &parts));
            parts = match reload.await {
                Ok(Ok(current_parts)) if current_parts != *parts => current_parts.into(),
                Ok(Err(ObjectError::NoSuchUpload)) => {
                    return self.resolve_closed_upload(upload, &etag).await;
                }
                Ok(Err(reload_error)) => return Err(reload_error),
                Ok(Ok(_)) => return Err(error),
                Err(_) => return Err(ObjectError::Unavailable(error.to_string())),
            };
        }
        Err(describe_exhausted_attempts())
    }

    /// Returns the current parts with the numbers and ETags of `parts`, which must have their content.
    async fn reload_parts(
        &self,
        upload: &UploadRef,
        parts: &[Part],
    ) -> Result<Vec<Part>, ObjectError> {
        let listing = self.list_parts(upload, 0, MAX_PART_NUMBER as usize).await?;
        let listed_parts =
            Vec::from_iter(parts.iter().map(|part| (part.number, part.etag.clone())));
        let current_parts = select_parts(listing.parts, &listed_parts)?;
        let get_content = |part: &Part| (part.get_section_hashes(), part.checksum.clone());
        match (parts.iter().zip(&current_parts))
            .find(|(part, current)| get_content(part) != get_content(current))
        {
            // The request's checksums were verified against the previous part.
            Some((part, _)) => Err(ObjectError::Unavailable(format!(
                "part {} was replaced during the completion",
                part.number
            ))),
            None => Ok(current_parts),
        }
    }

    /// Stores `parts`, which have the content of those of `assembly`, unless one has been replaced.
    async fn commit_parts(
        &self,
        assembly: &Assembly,
        parts: &[Part],
        etag: String,
        attributes: ObjectAttributes,
        requires_absent_key: bool,
    ) -> Result<Committed, ObjectError> {
        let (upload, size) = (&assembly.upload.to_ref(), assembly.size);
        if size > MAX_CHUNK_COUNT as u64 * self.cluster.profile.chunk_size() as u64 {
            return Err(ObjectError::ObjectTooLarge { size });
        }
        let proposed = Fingerprint {
            content_hash: hash_file(parts.iter().flat_map(Part::get_section_hashes)),
            part_sizes: parts.iter().map(|part| part.size).collect(),
            crc64: assembly.crc64,
        };
        self.check_destination(&upload.bucket, &upload.key, &proposed, requires_absent_key)
            .await?;
        let recent_stripes = self.recent_stripes.take_stripes(upload.id);
        let (mut start_time, mut confirmed_chunks) = (Instant::now(), Vec::new());
        for stripe in recent_stripes
            .iter()
            .filter(|stripe| stripe.staged_data_guard.is_none())
        {
            start_time = start_time.min(stripe.start_time);
            confirmed_chunks.extend(&stripe.chunks);
        }
        let file_id = FileId::from_identity(upload.id.to_string());
        let (stripes, pending_chunks) = self.concatenate_parts(parts, file_id).await?;
        drop(recent_stripes);
        let index = self.indexer.assemble_index(parts, &stripes).await?;
        let new_object = NewObject {
            bucket: &upload.bucket,
            key: &upload.key,
            stripes,
            content_hash: proposed.content_hash,
            pending_chunks,
            confirmed_chunks,
            part_sizes: proposed.part_sizes,
            crc64: proposed.crc64,
            etag,
            attributes,
            index: self.writer.store_index(index).await?,
        };
        let completed = CompletedParts {
            upload: upload.clone(),
            parts: parts.iter().map(|part| (part.number, part.id)).collect(),
        };
        let completion = CompletionRequest {
            completed,
            requires_absent_key,
        };
        self.commit_new_object(new_object, start_time, Some(completion))
            .await
    }

    /// Gives a completion with `etag` the answer of a repeated one, because `upload` has been closed.
    async fn resolve_closed_upload(
        &self,
        upload: &UploadRef,
        etag: &str,
    ) -> Result<Committed, ObjectError> {
        match self.repeat_completion(upload).await? {
            Completion::Done {
                manifest,
                proposed_etag,
            } if proposed_etag == etag => Ok(Committed {
                manifest,
                created: true,
            }),
            _ => Err(ObjectError::NoSuchUpload),
        }
    }

    /// Discards `upload` and its parts.
    pub async fn abort_upload(&self, upload: &UploadRef) -> Result<(), ObjectError> {
        self.recent_stripes.take_stripes(upload.id);
        Ok(self.cluster.metadata.abort_upload(upload).await?)
    }

    /// Returns one page of open uploads, after `request.start_after` and `upload_id_marker`.
    pub async fn list_uploads(
        &self,
        request: &ListRequest,
        upload_id_marker: Option<UniqueId>,
    ) -> Result<Listing<Upload>, ObjectError> {
        let metadata = &self.cluster.metadata;
        Ok(metadata.list_uploads(request, upload_id_marker).await?)
    }

    /// Repeats the steps after the reservation, which the first completion may not have reached.
    async fn repeat_completion(&self, upload: &UploadRef) -> Result<Completion, ObjectError> {
        let UploadState::Completed {
            etag,
            crc64,
            content_hash,
            part_sizes,
            ..
        } = self.cluster.metadata.get_upload(upload).await?
        else {
            return Err(ObjectError::NoSuchUpload);
        };
        let proposed = Fingerprint {
            content_hash,
            part_sizes,
            crc64,
        };
        let name = FileName::new(&upload.bucket, &upload.key);
        let state = self.load_state(&name).await?;
        let state = self.publish_state(state).await?;
        if !self.has_same_content(&state.manifest, &proposed).await? {
            return Err(ObjectError::Conflict);
        }
        let manifest = self.ensure_durability(state, Evidence::None, None).await?;
        Ok(Completion::Done {
            manifest,
            proposed_etag: etag,
        })
    }
}

/// Returns those of `uploaded_parts`, which are in ascending order, that `listed_parts` names.
fn select_parts(
    uploaded_parts: Vec<Part>,
    listed_parts: &[(u32, String)],
) -> Result<Vec<Part>, ObjectError> {
    if listed_parts.is_empty() || !listed_parts.is_sorted_by(|left, right| left.0 < right.0) {
        return Err(ObjectError::InvalidPartOrder);
    }
    let mut uploaded_parts = uploaded_parts.into_iter();
    let find_part = |&(part_number, ref etag): &(u32, String)| {
        let part = uploaded_parts.find(|part| part.number == part_number);
        part.filter(|part| part.etag == *etag)
            .ok_or(ObjectError::InvalidPart { part_number })
    };
    let parts: Vec<_> = listed_parts
        .iter()
        .map(find_part)
        .collect::<Result<_, _>>()?;
    let leading_parts = &parts[..parts.len() - 1];
    let min_size = MIN_PART_SIZE;
    #[cfg(feature = "fault-injection")]
    let min_size = clast_faults::get_fault("min_part_size").unwrap_or(min_size);
    match leading_parts.iter().find(|part| part.size < min_size) {
        Some(part) => Err(ObjectError::PartTooSmall {
            part_number: part.number,
            size: part.size,
        }),
        None => Ok(parts),
    }
}

fn combine_crcs(parts: &[Part]) -> u64 {
    parts.iter().fold(0, |crc64, part| {
        checksum_combine(CrcAlgorithm::Crc64Nvme, crc64, part.crc64, part.size)
    })
}

#[cfg(test)]
pub(crate) mod tests {
    use clast_planner::Timestamp;

    use super::*;

    pub(crate) fn build_part(number: u32, size: u64) -> Part {
        Part {
            number,
            id: UniqueId::generate(),
            size,
            crc64: 0,
            etag: format!("etag-{number}"),
            checksum: None,
            stripes: Default::default(),
            section_hashes: Vec::new(),
            shares_chunks: false,
            stripe_offset: None,
            attachments: Vec::new(),
            created_at: Timestamp(0),
            mac: [0; 32],
        }
    }

    fn select_numbers(numbers: &[u32]) -> Result<Vec<u32>, ObjectError> {
        let sizes = [(1, MIN_PART_SIZE), (3, 7), (4, MIN_PART_SIZE + 1), (9, 0)];
        let uploaded = sizes.map(|(number, size)| build_part(number, size));
        let list_part = |&number: &u32| (number, format!("etag-{number}"));
        let listed: Vec<_> = numbers.iter().map(list_part).collect();
        let parts = select_parts(uploaded.into(), &listed)?;
        Ok(parts.iter().map(|part| part.number).collect())
    }

    #[test]
    fn completion_may_omit_parts_and_end_with_a_small_one() {
        for numbers in [&[1, 4, 9][..], &[1, 3], &[3]] {
            assert_eq!(select_numbers(numbers).unwrap(), numbers);
        }
    }

    #[test]
    fn invalid_part_lists_are_rejected() {
        for numbers in [&[][..], &[4, 1], &[1, 1]] {
            assert_eq!(select_numbers(numbers), Err(ObjectError::InvalidPartOrder));
        }
        let error = select_numbers(&[1, 2, 4]).unwrap_err();
        assert_eq!(error, ObjectError::InvalidPart { part_number: 2 });
        let error = select_numbers(&[1, 3, 4]).unwrap_err();
        assert!(matches!(error, ObjectError::PartTooSmall { size: 7, .. }));
        let error = select_parts(vec![build_part(1, 1)], &[(1, "other".into())]).unwrap_err();
        assert_eq!(error, ObjectError::InvalidPart { part_number: 1 });
    }

    #[test]
    fn combined_crc_is_the_crc_of_the_concatenation() {
        let parts = ["1234", "56789", ""].map(|text| Part {
            crc64: crc_fast::checksum(CrcAlgorithm::Crc64Nvme, text.as_bytes()),
            ..build_part(1, text.len() as u64)
        });
        // The check value of CRC-64/NVME.
        assert_eq!(combine_crcs(&parts), 0xae8b_1486_0a79_9888);
    }
}
