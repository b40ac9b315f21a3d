//! The entity tag and checksum of a multipart object, derived from those of its parts.

use base64::prelude::{BASE64_STANDARD, Engine};
use clast_metadata::{Checksum, Manifest, Part};
use clast_objects::Assembly;
use http::HeaderMap;
use s3s::dto::ChecksumType;
use s3s::header::{X_AMZ_CHECKSUM_TYPE, X_AMZ_MP_OBJECT_SIZE};
use s3s::{S3Error, S3Result, s3_error};

use super::algorithm::Algorithm;
use super::{
    create_mismatch_error, encode_checksum, find_checksum, get_checksum_type, get_object_checksum,
};
use crate::s3::{ListedPart, get_header};

/// Validates the checksum options of an upload, and returns its algorithm and checksum type.
pub(crate) fn parse_upload_checksum(
    algorithm: Option<&str>,
    checksum_type: Option<&str>,
) -> S3Result<Option<(Algorithm, &'static str)>> {
    let Some(name) = algorithm else {
        return match checksum_type {
            None => Ok(None),
            Some(_) => Err(s3_error!(
                InvalidRequest,
                "x-amz-checksum-type needs a checksum algorithm"
            )),
        };
    };
    let algorithm = Algorithm::parse(name)?;
    // The first type is the default.
    let supported_types: &[&str] = match algorithm {
        Algorithm::Crc32 | Algorithm::Crc32c => {
            &[ChecksumType::COMPOSITE, ChecksumType::FULL_OBJECT]
        }
        Algorithm::Crc64Nvme => &[ChecksumType::FULL_OBJECT],
        _ => &[ChecksumType::COMPOSITE],
    };
    let requested_type = checksum_type.unwrap_or(supported_types[0]);
    match supported_types
        .iter()
        .find(|&&supported| supported == requested_type)
    {
        Some(checksum_type) => Ok(Some((algorithm, checksum_type))),
        None => Err(s3_error!(
            InvalidRequest,
            "{name} does not support the checksum type {requested_type:?}"
        )),
    }
}

/// Returns the MD5 of the parts' MD5 digests, followed by the part count.
pub(crate) fn compute_multipart_etag<'a>(
    part_etags: impl ExactSizeIterator<Item = &'a str>,
) -> S3Result<String> {
    let part_count = part_etags.len();
    let mut hasher = Algorithm::Md5.create_hasher();
    for etag in part_etags {
        let digest = hex::decode(etag)
            .map_err(|_| s3_error!(InvalidPart, "no part has the ETag {etag:?}"))?;
        hasher.update(&digest);
    }
    Ok(format!("{}-{part_count}", hex::encode(hasher.finish())))
}

/// Verifies the size and checksums in a completion request, and returns the object's checksum.
pub(in crate::s3) fn verify_completion(
    headers: &HeaderMap,
    listed_parts: &[ListedPart],
    assembly: &Assembly,
) -> S3Result<Option<Checksum>> {
    verify_size(headers, assembly.size)?;
    for (listed, stored) in listed_parts.iter().zip(&assembly.parts) {
        verify_part(listed, stored)?;
    }

    // An upload that was created without checksum options takes them from this request.
    let expected = find_checksum(headers)?;
    let upload = &assembly.upload;
    let algorithm = merge_option(
        upload.checksum_algorithm.as_deref(),
        expected.as_ref().map(|(algorithm, _)| algorithm.name()),
    )?;
    let checksum_type = merge_option(
        upload.checksum_type.as_deref(),
        get_header(headers, X_AMZ_CHECKSUM_TYPE),
    )?;
    let Some((algorithm, checksum_type)) = parse_upload_checksum(algorithm, checksum_type)? else {
        return Ok(None);
    };
    let computed = combine_checksums(algorithm, checksum_type, &assembly.parts)?;
    if let Some((_, expected)) = expected {
        verify_checksum(&expected, &computed)?;
    }
    Ok(Some(computed))
}

/// Verifies the size and checksum in a repeated completion request, whose parts gave `etag`.
///
/// `manifest` may stem from another upload of the same bytes, so its checksum is compared only if
/// it was computed as the request's is.
pub(in crate::s3) fn verify_repeated_completion(
    headers: &HeaderMap,
    manifest: &Manifest,
    etag: &str,
) -> S3Result<()> {
    verify_size(headers, manifest.size)?;
    let Some((algorithm, expected)) = find_checksum(headers)? else {
        return Ok(());
    };
    if algorithm == Algorithm::Crc64Nvme {
        let stored = encode_checksum(algorithm, &manifest.crc64.to_be_bytes());
        return verify_checksum(&expected, &stored);
    }
    let is_composite = algorithm.as_crc().is_none() || expected.contains('-');
    let checksum_type = get_header(headers, X_AMZ_CHECKSUM_TYPE)
        .or(is_composite.then_some(ChecksumType::COMPOSITE));
    let stored = get_object_checksum(manifest);
    let is_comparable = stored.algorithm == algorithm.name()
        && checksum_type == Some(get_checksum_type(&stored))
        && (checksum_type == Some(ChecksumType::FULL_OBJECT) || manifest.etag == etag);
    if is_comparable {
        verify_checksum(&expected, &stored)?;
    }
    Ok(())
}

fn verify_size(headers: &HeaderMap, size: u64) -> S3Result<()> {
    if let Some(expected) =
        get_header(headers, X_AMZ_MP_OBJECT_SIZE).filter(|expected| expected.parse() != Ok(size))
    {
        return Err(s3_error!(
            InvalidRequest,
            "x-amz-mp-object-size is {expected}, but the parts have {size} bytes"
        ));
    }
    Ok(())
}

fn verify_checksum(expected: &str, computed: &Checksum) -> S3Result<()> {
    // Clients may omit the part count of a composite checksum.
    let digest = computed.value.split('-').next();
    if expected != computed.value && Some(expected) != digest {
        return Err(create_mismatch_error(expected, computed));
    }
    Ok(())
}

fn merge_option<'a>(
    at_creation: Option<&'a str>,
    at_completion: Option<&'a str>,
) -> S3Result<Option<&'a str>> {
    match (at_creation, at_completion) {
        (Some(expected), Some(actual)) if expected != actual => Err(s3_error!(
            InvalidRequest,
            "the upload was created with the checksum option {expected}, not {actual:?}"
        )),
        _ => Ok(at_creation.or(at_completion)),
    }
}

fn verify_part(listed: &ListedPart, stored: &Part) -> S3Result<()> {
    for checksum in &listed.checksums {
        let (algorithm, expected) = (Algorithm::parse(&checksum.algorithm)?, &checksum.value);
        if BASE64_STANDARD.encode(get_part_digest(algorithm, stored)?) != *expected {
            return Err(s3_error!(
                InvalidPart,
                "the {} of part {} is not {expected:?}",
                algorithm.name(),
                stored.number
            ));
        }
    }
    Ok(())
}

fn get_part_digest(algorithm: Algorithm, part: &Part) -> S3Result<Vec<u8>> {
    match &part.checksum {
        Some(checksum) if checksum.algorithm == algorithm.name() => BASE64_STANDARD
            .decode(&checksum.value)
            .map_err(S3Error::internal_error),
        _ if algorithm == Algorithm::Crc64Nvme => Ok(part.crc64.to_be_bytes().to_vec()),
        _ => Err(s3_error!(
            InvalidPart,
            "part {} was uploaded without a {} checksum",
            part.number,
            algorithm.name()
        )),
    }
}

fn combine_checksums(
    algorithm: Algorithm,
    checksum_type: &str,
    parts: &[Part],
) -> S3Result<Checksum> {
    let digests = parts
        .iter()
        .map(|part| get_part_digest(algorithm, part))
        .collect::<S3Result<Vec<_>>>()?;
    if let Some(crc) = algorithm
        .as_crc()
        .filter(|_| checksum_type == ChecksumType::FULL_OBJECT)
    {
        let sizes = parts.iter().map(|part| part.size);
        return Ok(encode_checksum(
            algorithm,
            &crc.combine_digests(digests.into_iter().zip(sizes)),
        ));
    }
    let mut hasher = algorithm.create_hasher();
    hasher.update(&digests.concat());
    let mut checksum = encode_checksum(algorithm, &hasher.finish());
    checksum.value += &format!("-{}", parts.len());
    Ok(checksum)
}
