//! Reads the attachment that holds a file's time index.

use std::ops::Range;

use bytes::Bytes;
use clast_metadata::{Attachment, Manifest, SecondaryRow, StripeList};
use clast_mseed::{Directory, FormatError, IndexVersion, PREAMBLE_LENGTH, Quality};
use clast_objects::ObjectError;
use clast_rpc::encoding::encode;
use clast_runtime::admission::INTERNAL_ACCESS_KEY;
use clast_runtime::compute::run_job;
use clast_stripes::read::{ReadError, Reader};
use serde::{Deserialize, Serialize};

pub(crate) const ATTACHMENT_NAME: &str = "time-index";

/// The value of a catalog row. The variant is the [`IndexVersion`].
#[derive(Serialize, Deserialize)]
pub(crate) enum RowValue {
    V1(RowFields),
    V2(RowFields),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RowFields {
    pub quality: Quality,
    /// The series' section of the stored index.
    pub section: Range<u64>,
    /// Present if the row's interval is a single span.
    pub sample_rate: Option<f64>,
}

pub(crate) fn convert_format_error(error: FormatError) -> ObjectError {
    ObjectError::Unavailable(error.to_string())
}

pub(crate) fn find_index(attachments: &[Attachment]) -> Option<&Attachment> {
    attachments
        .iter()
        .find(|attachment| attachment.name == ATTACHMENT_NAME)
}

pub(crate) async fn read_attachment(
    reader: &Reader,
    attachment: &Attachment,
    range: Range<u64>,
    access_key: &str,
) -> Result<Bytes, ReadError> {
    let read_stripes = |stripes, range| reader.read_bytes(stripes, range, access_key);
    read_attachment_with(attachment, range, read_stripes).await
}

pub(crate) async fn read_attachment_with<F: Future<Output = Result<Bytes, ReadError>>>(
    attachment: &Attachment,
    range: Range<u64>,
    read_stripes: impl FnOnce(StripeList, Range<u64>) -> F,
) -> Result<Bytes, ReadError> {
    match attachment
        .inline
        .get(range.start as usize..range.end as usize)
    {
        Some(bytes) => Ok(attachment.inline.slice_ref(bytes)),
        None => {
            let stripes = StripeList::from_plain_chunks(attachment.chunks.iter().copied());
            read_stripes(stripes, range).await
        }
    }
}

/// Returns the preamble and directory of the time index of `manifest`, if it has one.
pub async fn read_directory(
    reader: &Reader,
    manifest: &Manifest,
) -> Result<Option<Bytes>, ObjectError> {
    let Some(attachment) = find_index(&manifest.attachments) else {
        return Ok(None);
    };
    let read_prefix = |length| read_attachment(reader, attachment, 0..length, INTERNAL_ACCESS_KEY);
    let length = Directory::decode_length(&read_prefix(PREAMBLE_LENGTH as u64).await?)
        .map_err(convert_format_error)?;
    Ok(Some(read_prefix(length).await?))
}

/// Returns the catalog rows of an object whose time index starts with `directory`.
pub async fn derive_rows(directory: Option<Bytes>) -> Result<Vec<SecondaryRow>, ObjectError> {
    let Some(bytes) = directory else {
        return Ok(Vec::new());
    };
    run_job(move || {
        Ok(list_rows(
            &Directory::decode(&bytes).map_err(convert_format_error)?,
        ))
    })
    .await
}

fn list_rows(directory: &Directory) -> Vec<SecondaryRow> {
    let create_value = match directory.version {
        IndexVersion::V1 => RowValue::V1,
        IndexVersion::V2 => RowValue::V2,
    };
    let rows = directory.entries.iter().flat_map(|(entry, section)| {
        entry.extents.iter().map(|extent| SecondaryRow {
            names: entry.id.channel.get_codes().map(str::to_owned),
            interval: extent.interval.start.0..=extent.interval.end.0,
            value: Bytes::from(encode(&create_value(RowFields {
                quality: entry.id.quality,
                section: section.clone(),
                sample_rate: extent.sample_rate,
            }))),
        })
    });
    rows.collect()
}
