//! Entity tags and the checksums that clients send. s3s parses some of them and verifies none.

mod algorithm;
mod multipart;
mod verifier;

use base64::prelude::{BASE64_STANDARD, Engine};
use clast_metadata::{Checksum, Manifest};
use http::{HeaderMap, HeaderName};
use s3s::header::X_AMZ_CHECKSUM_TYPE;
use s3s::{S3Error, S3Result, dto, s3_error};

pub(super) use self::algorithm::Algorithm;
pub(super) use self::multipart::{
    compute_multipart_etag, parse_upload_checksum, verify_completion, verify_repeated_completion,
};
pub(super) use self::verifier::{BodyDigests, ChecksumVerifier};
use super::attributes::insert_header;

const HEADER_PREFIX: &str = "x-amz-checksum-";
const EMPTY_CRC32: &str = "AAAAAA==";

fn encode_checksum(algorithm: Algorithm, digest: &[u8]) -> Checksum {
    Checksum {
        algorithm: algorithm.name().to_owned(),
        value: BASE64_STANDARD.encode(digest),
    }
}

/// Returns the only `x-amz-checksum-ALGORITHM` field of `headers`.
fn find_checksum(headers: &HeaderMap) -> S3Result<Option<(Algorithm, String)>> {
    let mut fields = headers.iter().filter_map(|(name, value)| {
        let suffix = name.as_str().strip_prefix(HEADER_PREFIX)?;
        (!matches!(suffix, "algorithm" | "mode" | "type")).then_some((suffix, value))
    });
    let Some((name, value)) = fields.next() else {
        return Ok(None);
    };
    if fields.next().is_some() {
        return Err(s3_error!(
            InvalidRequest,
            "a request may have only one {HEADER_PREFIX} value"
        ));
    }
    Ok(Some((
        Algorithm::parse(name)?,
        String::from_utf8_lossy(value.as_bytes()).into_owned(),
    )))
}

fn create_mismatch_error(expected: &str, computed: &Checksum) -> S3Error {
    let Checksum { algorithm, value } = computed;
    let advice = match expected {
        EMPTY_CRC32 => {
            ", which is that of an empty body; the AWS SDK for JavaScript presigns that value \
             unless requestChecksumCalculation is WHEN_REQUIRED"
        }
        _ => "",
    };
    s3_error!(
        BadDigest,
        "the {algorithm} of the received data is {value:?}, not {expected:?}{advice}"
    )
}

/// Returns the checksum that the client chose, or else the CRC-64/NVME that every object has.
pub(super) fn get_object_checksum(manifest: &Manifest) -> Checksum {
    let stored = manifest.attributes.checksum.clone();
    stored.unwrap_or_else(|| encode_checksum(Algorithm::Crc64Nvme, &manifest.crc64.to_be_bytes()))
}

/// A composite checksum ends in `-PART_COUNT`, and base64 has no hyphen.
pub(super) fn get_checksum_type(checksum: &Checksum) -> &'static str {
    if checksum.value.contains('-') {
        dto::ChecksumType::COMPOSITE
    } else {
        dto::ChecksumType::FULL_OBJECT
    }
}

pub(super) fn build_checksum_headers(checksum: Option<&Checksum>) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    if let Some(Checksum { algorithm, value }) = checksum {
        let name = HeaderName::try_from(format!("{HEADER_PREFIX}{algorithm}"))
            .map_err(S3Error::internal_error)?;
        insert_header(&mut headers, name, value)?;
    }
    Ok(headers)
}

pub(super) fn insert_object_checksum(headers: &mut HeaderMap, manifest: &Manifest) -> S3Result<()> {
    let checksum = get_object_checksum(manifest);
    headers.extend(build_checksum_headers(Some(&checksum))?);
    insert_header(headers, X_AMZ_CHECKSUM_TYPE, get_checksum_type(&checksum))
}

/// Returns `checksum` as the fields of an XML response.
pub(super) fn build_checksum_fields(checksum: &Checksum) -> dto::Checksum {
    let get_value = |algorithm: Algorithm| {
        (checksum.algorithm == algorithm.name()).then(|| checksum.value.clone())
    };
    dto::Checksum {
        checksum_crc32: get_value(Algorithm::Crc32),
        checksum_crc32c: get_value(Algorithm::Crc32c),
        checksum_crc64nvme: get_value(Algorithm::Crc64Nvme),
        checksum_sha1: get_value(Algorithm::Sha1),
        checksum_sha256: get_value(Algorithm::Sha256),
        checksum_type: Some(dto::ChecksumType::from_static(get_checksum_type(checksum))),
    }
}
