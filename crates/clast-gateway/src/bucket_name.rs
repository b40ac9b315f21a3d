//! The rules for the name of a new bucket: those of AWS for general purpose buckets, and those of
//! minio-go, which refuses every request for a bucket whose name breaks one.

use std::ops::RangeInclusive;

const LENGTH_RANGE: RangeInclusive<usize> = 3..=63;
/// First path segments that the admin API and the FDSN services use on the S3 endpoint.
const RESERVED_NAMES: [&str; 2] = ["clast-admin", "fdsnws"];
const RESERVED_PREFIXES: [&str; 3] = ["xn--", "sthree-", "amzn-s3-demo-"];
const RESERVED_SUFFIXES: [&str; 6] = [
    "-s3alias",
    "--ol-s3",
    ".mrap",
    "--x-s3",
    "--table-s3",
    "-an",
];
/// AWS documents only the first.
const FORBIDDEN_SEQUENCES: [&str; 3] = ["..", ".-", "-."];

/// A name that a new bucket cannot have.
#[derive(Debug, thiserror::Error)]
#[error("the bucket name {name:?} {broken_rule}")]
pub struct BucketNameError {
    name: String,
    broken_rule: String,
}

/// Checks that a new bucket may be called `name`.
pub fn check_bucket_name(name: &str) -> Result<(), BucketNameError> {
    find_broken_rule(name).map_or(Ok(()), |broken_rule| {
        let name = name.to_owned();
        Err(BucketNameError { name, broken_rule })
    })
}

fn find_broken_rule(name: &str) -> Option<String> {
    let is_forbidden = |character: &char| !matches!(character, 'a'..='z' | '0'..='9' | '.' | '-');
    let is_number = |label: &str| label.bytes().all(|byte| byte.is_ascii_digit());
    Some(if let Some(character) = name.chars().find(is_forbidden) {
        format!(
            "must have only lowercase letters, digits, periods and hyphens, but has {character:?}"
        )
    } else if !LENGTH_RANGE.contains(&name.len()) {
        let (min_length, max_length) = LENGTH_RANGE.into_inner();
        format!(
            "must have {min_length} to {max_length} characters, but has {}",
            name.len()
        )
    } else if name.trim_matches(['.', '-']) != name {
        "must begin and end with a letter or digit".to_owned()
    } else if let Some(sequence) = FORBIDDEN_SEQUENCES.iter().find(|&text| name.contains(text)) {
        format!("must not contain {sequence:?}")
    } else if name.split('.').count() == 4 && name.split('.').all(is_number) {
        "must not have the form of an IP address".to_owned()
    } else if let Some(prefix) = RESERVED_PREFIXES
        .iter()
        .find(|&text| name.starts_with(text))
    {
        format!("must not begin with {prefix:?}, which S3 reserves")
    } else if let Some(suffix) = RESERVED_SUFFIXES.iter().find(|&text| name.ends_with(text)) {
        format!("must not end with {suffix:?}, which S3 reserves")
    } else if RESERVED_NAMES.contains(&name) {
        "is reserved".to_owned()
    } else {
        return None;
    })
}
