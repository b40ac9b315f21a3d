//! Authenticates catalog records, which are stored on untrusted nodes.
//!
//! A MAC covers a record's name as well as its content, so a node can neither alter a record nor
//! return another object's. The input is an explicit sequence of fields rather than the serialized
//! record, so that stored MACs stay valid when the serialization gains a field.

use std::collections::BTreeMap;

use clast_metadata::{
    Attachment, Checksum, ChunkRef, Manifest, ObjectAttributes, Part, StripeList, TimeRange,
    UploadRef,
};

use crate::ObjectError;

type MacKey = [u8; 32];

pub(crate) fn sign_manifest(mac_key: &MacKey, manifest: &mut Manifest) {
    manifest.mac = compute_manifest_mac(mac_key, manifest).into();
}

/// Checks that a gateway wrote `manifest` for `bucket` and `key`.
pub(crate) fn verify_manifest(
    mac_key: &MacKey,
    bucket: &str,
    key: &str,
    manifest: &Manifest,
) -> Result<(), ObjectError> {
    // Comparisons with a `blake3::Hash` take constant time.
    let is_authentic = compute_manifest_mac(mac_key, manifest) == manifest.mac;
    if !is_authentic || manifest.bucket != bucket || manifest.key != key {
        tracing::error!(bucket, key, "a manifest failed its MAC check");
        return Err(ObjectError::Unauthentic);
    }
    Ok(())
}

pub(crate) fn sign_part(mac_key: &MacKey, upload: &UploadRef, part: &mut Part) {
    part.mac = compute_part_mac(mac_key, upload, part).into();
}

/// Checks that a gateway wrote `part` for `upload`.
pub(crate) fn verify_part(
    mac_key: &MacKey,
    upload: &UploadRef,
    part: &Part,
) -> Result<(), ObjectError> {
    if compute_part_mac(mac_key, upload, part) != part.mac {
        tracing::error!(?upload, part.number, "a part failed its MAC check");
        return Err(ObjectError::Unauthentic);
    }
    Ok(())
}

// The patterns below are exhaustive, so that a new field cannot go unauthenticated by accident.

fn compute_manifest_mac(mac_key: &MacKey, manifest: &Manifest) -> blake3::Hash {
    let Manifest {
        bucket,
        key,
        size,
        content_hash,
        crc64,
        etag,
        part_sizes,
        stripes,
        created_at,
        write_id,
        attributes,
        attachments,
        revision,
        attachment_revision,
        recovery_epoch,
        mac: _,
    } = manifest;
    let ObjectAttributes {
        headers,
        user_metadata,
        checksum,
        tags,
        time_range,
    } = attributes;
    let mut input = MacInput::new(mac_key, "manifest 1", bucket, key);
    input.add_numbers(&[*size, *crc64, created_at.0]);
    input.add_bytes(write_id.as_bytes());
    input.add_bytes(content_hash.as_bytes());
    input.add_bytes(etag);
    input.add_numbers(part_sizes);
    input.add_stripes(stripes);
    input.add_map(headers);
    input.add_map(user_metadata);
    input.add_checksum(checksum);
    input.add_attachments(attachments);
    // With the defaults of these fields, a manifest has the MAC of format 1.
    let added_numbers = [*revision, *attachment_revision, u64::from(*recovery_epoch)];
    if added_numbers != [0; 3] || !tags.is_empty() || time_range.is_some() {
        input.add_numbers(&added_numbers);
    }
    if !tags.is_empty() {
        input.add_bytes("tags");
        input.add_map(tags);
    }
    if let Some(TimeRange { source, start, end }) = time_range {
        input.add_bytes("time range");
        input.add_bytes(source);
        input.add_numbers(&[*start as u64, *end as u64]);
    }
    input.0.finalize()
}

fn compute_part_mac(mac_key: &MacKey, upload: &UploadRef, part: &Part) -> blake3::Hash {
    let Part {
        number,
        id,
        size,
        crc64,
        etag,
        checksum,
        stripes,
        section_hashes,
        shares_chunks,
        stripe_offset,
        attachments,
        created_at,
        mac: _,
    } = part;
    let mut input = MacInput::new(mac_key, "part 1", &upload.bucket, &upload.key);
    input.add_bytes(upload.id.as_bytes());
    input.add_bytes(id.as_bytes());
    input.add_numbers(&[u64::from(*number), *size, *crc64, created_at.0]);
    input.add_bytes([u8::from(*shares_chunks)]);
    input.add_bytes(etag);
    input.add_stripes(stripes);
    input.add_checksum(checksum);
    input.add_attachments(attachments);
    for hash in section_hashes {
        input.add_bytes(hash.as_bytes());
    }
    // Its length prefix distinguishes it from a hash.
    if let Some(offset) = stripe_offset {
        input.add_bytes(offset.to_le_bytes());
    }
    input.0.finalize()
}

/// A keyed hash of fields. Every string and list has a length prefix, so the input is unambiguous.
struct MacInput(blake3::Hasher);

impl MacInput {
    /// `format` names the record type and the version of its field sequence.
    fn new(mac_key: &MacKey, format: &str, bucket: &str, key: &str) -> Self {
        let mut input = Self(blake3::Hasher::new_keyed(mac_key));
        for text in [format, bucket, key] {
            input.add_bytes(text);
        }
        input
    }

    fn add_length(&mut self, length: usize) {
        self.0.update(&(length as u64).to_le_bytes());
    }

    fn add_bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.add_length(bytes.as_ref().len());
        self.0.update(bytes.as_ref());
    }

    fn add_numbers(&mut self, numbers: &[u64]) {
        self.add_length(numbers.len());
        for number in numbers {
            self.0.update(&number.to_le_bytes());
        }
    }

    fn add_chunks(&mut self, chunks: &[ChunkRef]) {
        self.add_length(chunks.len());
        for chunk in chunks {
            self.0.update(&chunk.to_bytes());
        }
    }

    /// A plain list has the input of format 1. Any other starts with a count that no list of chunks has.
    fn add_stripes(&mut self, stripes: &StripeList) {
        if !stripes.is_plain() {
            self.0.update(&u64::MAX.to_le_bytes());
            self.add_length(stripes.iter().len());
            for stripe in stripes.iter() {
                self.0.update(&stripe.geometry().to_bytes());
            }
        }
        self.add_chunks(&Vec::from_iter(stripes.iter_chunks()));
    }

    fn add_map(&mut self, map: &BTreeMap<String, String>) {
        self.add_length(map.len());
        for (name, value) in map {
            self.add_bytes(name);
            self.add_bytes(value);
        }
    }

    fn add_checksum(&mut self, checksum: &Option<Checksum>) {
        self.add_length(checksum.iter().len());
        if let Some(Checksum { algorithm, value }) = checksum {
            self.add_bytes(algorithm);
            self.add_bytes(value);
        }
    }

    fn add_attachments(&mut self, attachments: &[Attachment]) {
        self.add_length(attachments.len());
        for Attachment {
            name,
            inline,
            chunks,
        } in attachments
        {
            self.add_bytes(name);
            self.add_bytes(inline);
            self.add_chunks(chunks);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use clast_codec::{Hash, Profile};
    use clast_metadata::{Stripe, UniqueId};
    use clast_planner::stripe::StripeGeometry;
    use clast_planner::{ChunkAddress, Timestamp};

    use super::super::multipart::tests::build_part;
    use super::*;

    const MAC_KEY: MacKey = [7; 32];

    fn build_chunk(hash_byte: u8) -> ChunkRef {
        ChunkRef {
            address: ChunkAddress::from_bytes(&[1; 24]),
            hash: Hash([hash_byte; 32]),
        }
    }

    #[test]
    fn altered_or_substituted_manifest_is_rejected() {
        let mut manifest = Manifest {
            bucket: "ab".into(),
            key: "c".into(),
            size: 2,
            content_hash: Hash::default(),
            crc64: 3,
            etag: "etag".into(),
            part_sizes: vec![2],
            stripes: StripeList::from_plain_chunks([1, 2].map(build_chunk)),
            created_at: Timestamp(4),
            write_id: UniqueId::generate(),
            attributes: ObjectAttributes::default(),
            attachments: Vec::new(),
            revision: 0,
            attachment_revision: 0,
            recovery_epoch: 0,
            mac: [0; 32],
        };
        sign_manifest(&MAC_KEY, &mut manifest);
        assert_eq!(verify_manifest(&MAC_KEY, "ab", "c", &manifest), Ok(()));
        assert!(verify_manifest(&MAC_KEY, "ab", "other", &manifest).is_err());
        assert!(verify_manifest(&[8; 32], "ab", "c", &manifest).is_err());

        let alterations: [fn(&mut Manifest); 9] = [
            |manifest| {
                let (source, start, end) = ("a".into(), 0, 0);
                manifest.attributes.time_range = Some(TimeRange { source, start, end });
            },
            |manifest| manifest.recovery_epoch = 1,
            |manifest| manifest.revision = 1,
            |manifest| manifest.attachment_revision = 1,
            |manifest| (manifest.bucket, manifest.key) = ("a".into(), "bc".into()),
            |manifest| manifest.size = 1,
            |manifest| manifest.stripes = StripeList::from_plain_chunks([2, 1].map(build_chunk)),
            |manifest| manifest.attributes.tags = [("a".into(), "b".into())].into(),
            |manifest| manifest.attributes.headers = [("a".into(), "b".into())].into(),
        ];
        for alter_manifest in alterations {
            let mut altered = manifest.clone();
            alter_manifest(&mut altered);
            assert!(verify_manifest(&MAC_KEY, &altered.bucket, &altered.key, &altered).is_err());
        }
    }

    #[test]
    fn geometry_and_section_hashes_are_authenticated() {
        let upload = UploadRef {
            bucket: "bucket".into(),
            key: "key".into(),
            id: UniqueId::generate(),
        };
        let (chunks, mut part) = ([1, 2].map(build_chunk), build_part(1, 10));
        part.stripes = StripeList::from_plain_chunks(chunks);
        let mut macs = HashSet::from([compute_part_mac(&MAC_KEY, &upload, &part)]);
        for (length, rotation, hash_count) in [
            (300_000, 0, 0),
            (300_001, 0, 0),
            (300_000, 1, 0),
            (300_000, 1, 2),
        ] {
            let geometry = StripeGeometry::new(Profile::SMALL, length, rotation);
            part.stripes = StripeList::from_iter([Stripe::new(geometry, chunks)]);
            part.section_hashes = vec![Hash::default(); hash_count];
            assert!(macs.insert(compute_part_mac(&MAC_KEY, &upload, &part)));
        }
        for offset in [0, 1] {
            part.stripe_offset = Some(offset);
            assert!(macs.insert(compute_part_mac(&MAC_KEY, &upload, &part)));
        }
    }

    #[test]
    fn part_is_bound_to_its_upload_and_number() {
        let build_upload = || UploadRef {
            bucket: "bucket".into(),
            key: "key".into(),
            id: UniqueId::generate(),
        };
        let (upload, mut part) = (build_upload(), build_part(1, 10));
        sign_part(&MAC_KEY, &upload, &mut part);
        assert_eq!(verify_part(&MAC_KEY, &upload, &part), Ok(()));
        assert!(verify_part(&MAC_KEY, &build_upload(), &part).is_err());
        part.number = 2;
        assert!(verify_part(&MAC_KEY, &upload, &part).is_err());
    }
}
