//! Verifies `Content-MD5` and the checksum in the headers or trailers of one request body.

use base64::prelude::{BASE64_STANDARD, Engine};
use clast_metadata::Checksum;
use clast_stripes::write::ContentObserver;
use http::{HeaderMap, Uri};
use s3s::header::{CONTENT_MD5, X_AMZ_SDK_CHECKSUM_ALGORITHM};
use s3s::{S3Result, s3_error};

use super::algorithm::{Algorithm, Hasher};
use super::{HEADER_PREFIX, create_mismatch_error, encode_checksum, find_checksum};
use crate::query::parse_parameters;
use crate::s3::get_header;

const MD5_LENGTH: usize = 16;

/// The verified digests of a request body.
pub(crate) struct BodyDigests {
    /// The MD5 in hexadecimal.
    pub(crate) etag: String,
    pub(crate) checksum: Option<Checksum>,
}

/// Hashes a body on the threads of the write pipeline, and then checks what the client declared.
pub(crate) struct ChecksumVerifier {
    checksum_hasher: Option<(Algorithm, Hasher)>,
    expected_md5: Option<Vec<u8>>,
    header_checksum: Option<(Algorithm, String)>,
    expects_trailer: bool,
}

impl ChecksumVerifier {
    /// Fails if `headers` are inconsistent with each other or with `required_algorithm`.
    pub(crate) fn new(
        headers: &HeaderMap,
        required_algorithm: Option<Algorithm>,
    ) -> S3Result<Self> {
        let header_checksum = find_checksum(headers)?;
        let trailer_algorithm = parse_trailer_algorithm(headers)?;
        let algorithm = select_algorithm([
            required_algorithm,
            header_checksum.as_ref().map(|(algorithm, _)| *algorithm),
            trailer_algorithm,
            get_header(headers, X_AMZ_SDK_CHECKSUM_ALGORITHM)
                .map(Algorithm::parse)
                .transpose()?,
        ])?;
        Ok(Self {
            checksum_hasher: algorithm.map(|algorithm| (algorithm, algorithm.create_hasher())),
            expected_md5: parse_content_md5(headers)?,
            header_checksum,
            expects_trailer: trailer_algorithm.is_some(),
        })
    }

    /// Ignores the checksum of an empty body if it came from the query string of `uri`. The AWS SDK
    /// for JavaScript presigns that value for a body that it has not seen.
    pub(crate) fn ignore_presigned_placeholder(&mut self, uri: &Uri) {
        self.header_checksum.take_if(|(algorithm, value)| {
            let header_name = format!("{HEADER_PREFIX}{}", algorithm.name());
            parse_parameters(uri).any(|(name, _)| name.eq_ignore_ascii_case(&header_name))
                && *value == encode_checksum(*algorithm, &algorithm.create_hasher().finish()).value
        });
    }

    /// Returns the checksum of the observed bytes, if an algorithm was chosen.
    pub(crate) fn take_checksum(&mut self) -> Option<Checksum> {
        let (algorithm, hasher) = self.checksum_hasher.take()?;
        Some(encode_checksum(algorithm, &hasher.finish()))
    }

    pub(crate) fn verify(
        mut self,
        md5: [u8; MD5_LENGTH],
        trailers: &HeaderMap,
    ) -> S3Result<BodyDigests> {
        let checksum = self.take_checksum();
        if let Some(expected) = self.expected_md5.filter(|expected| *expected != md5) {
            let computed = encode_checksum(Algorithm::Md5, &md5);
            return Err(create_mismatch_error(
                &BASE64_STANDARD.encode(expected),
                &computed,
            ));
        }
        let trailer_checksum = find_checksum(trailers)?;
        if self.expects_trailer && trailer_checksum.is_none() {
            return Err(s3_error!(
                IncompleteBody,
                "the trailer that x-amz-trailer declares is missing"
            ));
        }
        for (algorithm, expected) in self.header_checksum.into_iter().chain(trailer_checksum) {
            let name = algorithm.name();
            let Some(computed) = checksum
                .as_ref()
                .filter(|computed| computed.algorithm == name)
            else {
                return Err(s3_error!(
                    InvalidRequest,
                    "x-amz-trailer does not declare the {name} trailer"
                ));
            };
            if computed.value != expected {
                return Err(create_mismatch_error(&expected, computed));
            }
        }
        Ok(BodyDigests {
            etag: hex::encode(md5),
            checksum,
        })
    }
}

impl ContentObserver for ChecksumVerifier {
    fn observe(&mut self, bytes: &[u8]) {
        if let Some((_, hasher)) = &mut self.checksum_hasher {
            hasher.update(bytes);
        }
    }
}

/// Returns the algorithm on which all `declarations` agree.
fn select_algorithm(declarations: [Option<Algorithm>; 4]) -> S3Result<Option<Algorithm>> {
    let mut algorithms = declarations.into_iter().flatten();
    let Some(expected) = algorithms.next() else {
        return Ok(None);
    };
    match algorithms.find(|&algorithm| algorithm != expected) {
        Some(other) => Err(s3_error!(
            InvalidRequest,
            "expected a {} checksum, but the request names {}",
            expected.name(),
            other.name()
        )),
        None => Ok(Some(expected)),
    }
}

fn parse_trailer_algorithm(headers: &HeaderMap) -> S3Result<Option<Algorithm>> {
    get_header(headers, "x-amz-trailer")
        .map(|name| Algorithm::parse(name.to_ascii_lowercase().trim_start_matches(HEADER_PREFIX)))
        .transpose()
}

fn parse_content_md5(headers: &HeaderMap) -> S3Result<Option<Vec<u8>>> {
    let Some(value) = headers.get(CONTENT_MD5) else {
        return Ok(None);
    };
    match BASE64_STANDARD.decode(value) {
        Ok(digest) if digest.len() == MD5_LENGTH => Ok(Some(digest)),
        _ => Err(s3_error!(
            InvalidDigest,
            "Content-MD5 {value:?} is not {MD5_LENGTH} bytes in base64"
        )),
    }
}
