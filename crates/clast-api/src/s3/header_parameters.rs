//! Query parameters that stand for headers, which is how a presigned URL carries them.
//!
//! They become headers before s3s checks the signature, so no later step distinguishes the two
//! forms. Both signature versions cover them: SigV4 signs the whole query string, and SigV2 signs
//! exactly these headers.

use http::{HeaderMap, HeaderName, HeaderValue, Uri};
use s3s::{S3Result, s3_error};

use crate::query::parse_parameters;

const SIGNATURE_V4_PARAMETERS: [&str; 6] = [
    "X-Amz-Algorithm",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-Signature",
    "X-Amz-SignedHeaders",
];

/// Returns whether the query parameter `name` stands for the header of that name.
pub(super) fn is_header_parameter(name: &str) -> bool {
    let header_name = name.to_ascii_lowercase();
    matches!(&*header_name, "content-md5" | "content-type")
        || header_name.starts_with("x-amz-") && !SIGNATURE_V4_PARAMETERS.contains(&name)
}

/// Returns the headers that the query string of `uri` carries.
pub(super) fn parse_header_parameters(uri: &Uri) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for (name, value) in parse_parameters(uri).filter(|(name, _)| is_header_parameter(name)) {
        let (Ok(header_name), Ok(header_value)) = (
            HeaderName::try_from(&*name),
            HeaderValue::try_from(value.trim_matches([' ', '\t'])),
        ) else {
            return Err(s3_error!(
                InvalidArgument,
                "the query parameter {name:?} with the value {value:?} is not a valid header"
            ));
        };
        merge_header(&mut headers, &header_name, &header_value)?;
    }
    Ok(headers)
}

/// Adds the query parameter `name` to `headers`. Fails if they have another value for it.
pub(super) fn merge_header(
    headers: &mut HeaderMap,
    name: &HeaderName,
    value: &HeaderValue,
) -> S3Result<()> {
    if let Some(other) = headers.get_all(name).iter().find(|&other| other != value) {
        return Err(s3_error!(
            InvalidArgument,
            "the query parameter {name} is {value:?}, but a header or another parameter of that \
             name is {other:?}"
        ));
    }
    match headers.try_insert(name, value.clone()) {
        Ok(_) => Ok(()),
        Err(_) => Err(s3_error!(
            RequestHeaderSectionTooLarge,
            "the query string has too many x-amz-* parameters"
        )),
    }
}
