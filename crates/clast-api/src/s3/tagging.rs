//! Object tags, which are set by the first write of a key and never change.

use std::collections::BTreeMap;

use clast_gateway::Gateway;
use http::HeaderMap;
use s3s::header::{X_AMZ_TAGGING, X_AMZ_TAGGING_COUNT, X_AMZ_TAGGING_DIRECTIVE};
use s3s::{S3Result, dto, s3_error};

use super::attributes::insert_header;
use super::error::ErrorDetails;
use super::get_header;
use super::lookup::{check_version, require_manifest};
use super::xml_text::is_representable;

/// These are the limits of AWS. Lengths are in characters.
const MAX_TAG_COUNT: usize = 10;
const MAX_TAG_KEY_LENGTH: usize = 128;
const MAX_TAG_VALUE_LENGTH: usize = 256;

/// Returns the tags in `x-amz-tagging`.
pub(super) fn parse_tags(headers: &HeaderMap) -> S3Result<BTreeMap<String, String>> {
    let header = get_header(headers, X_AMZ_TAGGING).unwrap_or_default();
    let mut tags = BTreeMap::new();
    for (key, value) in form_urlencoded::parse(header.as_bytes()).into_owned() {
        if let Some(violation) = find_violation(&tags, &key, &value) {
            return Err(
                s3_error!(InvalidTag, "the tag {key:?} {violation}").with_field("TagKey", key)
            );
        }
        tags.insert(key, value);
    }
    Ok(tags)
}

/// Returns why the tag `key` cannot be added to `tags`.
fn find_violation(tags: &BTreeMap<String, String>, key: &str, value: &str) -> Option<String> {
    // The decoder turns invalid UTF-8 into the replacement character.
    let is_valid =
        |character| is_representable(character) && character != char::REPLACEMENT_CHARACTER;
    if tags.contains_key(key) {
        Some("is repeated".into())
    } else if tags.len() == MAX_TAG_COUNT {
        Some(format!("exceeds the limit of {MAX_TAG_COUNT} tags"))
    } else if !(1..=MAX_TAG_KEY_LENGTH).contains(&key.chars().count()) {
        Some(format!(
            "needs a key of 1 to {MAX_TAG_KEY_LENGTH} characters"
        ))
    } else if value.chars().count() > MAX_TAG_VALUE_LENGTH {
        Some(format!(
            "has a value of more than {MAX_TAG_VALUE_LENGTH} characters"
        ))
    } else if !key.chars().chain(value.chars()).all(is_valid) {
        Some("is not UTF-8, or has a character that XML cannot represent".into())
    } else {
        None
    }
}

/// Adds the number of `tags` to the response `headers` of a read. `mc` also asks for the tags
/// themselves, with an extension of MinIO.
pub(super) fn insert_tag_headers(
    headers: &mut HeaderMap,
    tags: &BTreeMap<String, String>,
    request_headers: &HeaderMap,
) -> S3Result<()> {
    if tags.is_empty() {
        return Ok(());
    }
    headers.insert(X_AMZ_TAGGING_COUNT, tags.len().into());
    if get_header(request_headers, X_AMZ_TAGGING_DIRECTIVE) == Some("ACCESS") {
        let mut encoder = form_urlencoded::Serializer::new(String::new());
        insert_header(headers, X_AMZ_TAGGING, &encoder.extend_pairs(tags).finish())?;
    }
    Ok(())
}

pub(super) async fn get_object_tagging(
    gateway: &Gateway,
    input: dto::GetObjectTaggingInput,
) -> S3Result<dto::GetObjectTaggingOutput> {
    check_version(input.version_id.as_deref())?;
    let manifest = require_manifest(gateway, &input.bucket, &input.key).await?;
    let tags = manifest
        .attributes
        .tags
        .iter()
        .map(|(key, value)| dto::Tag {
            key: Some(key.clone()),
            value: Some(value.clone()),
        });
    Ok(dto::GetObjectTaggingOutput {
        tag_set: tags.collect(),
        version_id: None,
    })
}
