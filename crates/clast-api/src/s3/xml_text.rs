//! Keeps XML responses well-formed and exact, whatever text a key or a parameter has.
//!
//! s3s escapes only markup. A parser would turn a literal carriage return into a line feed, and
//! reject a document with a character that XML 1.0 excludes. New keys cannot have such a character.
//! In other text it is sent as a *substitute*: one of the 32 Unicode noncharacters from U+FDD0.

use clast_gateway::Gateway;
use http::header::CONTENT_TYPE;
use s3s::{HttpResponse, S3Result, s3_error};

use super::error::MapS3Error;
use super::lookup::check_not_withdrawn;

/// The characters that XML 1.0 excludes, in the order of their substitutes.
const EXCLUDED_CHARACTERS: [char; 31] = [
    '\0', '\x01', '\x02', '\x03', '\x04', '\x05', '\x06', '\x07', '\x08', '\u{fffe}', '\u{ffff}',
    '\x0b', '\x0c', '\x0e', '\x0f', '\x10', '\x11', '\x12', '\x13', '\x14', '\x15', '\x16', '\x17',
    '\x18', '\x19', '\x1a', '\x1b', '\x1c', '\x1d', '\x1e', '\x1f',
];

const FIRST_SUBSTITUTE: char = '\u{fdd0}';
const CARRIAGE_RETURN_REFERENCE: &str = "&#13;";

/// Returns each excluded character with its substitute.
fn list_substitutions() -> impl Iterator<Item = (char, char)> {
    EXCLUDED_CHARACTERS.into_iter().zip(FIRST_SUBSTITUTE..)
}

fn needs_escape(character: char) -> bool {
    matches!(character, '\0'..='\x08' | '\x0b'..='\x1f' | '\u{fffe}' | '\u{ffff}')
}

/// Returns the length of `text`, a part of a document, after [`escape_document`].
pub(super) fn compute_escaped_length(text: &[u8]) -> usize {
    let get_length = |&byte: &u8| match byte {
        b'\r' => CARRIAGE_RETURN_REFERENCE.len(),
        _ if needs_escape(byte.into()) => FIRST_SUBSTITUTE.len_utf8(),
        _ => 1,
    };
    text.iter().map(get_length).sum()
}

/// Escapes the body of `response` if s3s serialized it. The body of an object is a stream.
pub(super) fn escape_document(response: &mut HttpResponse) {
    let content_type = response.headers().get(CONTENT_TYPE);
    if content_type.is_some_and(|value| value == "application/xml")
        && let Some(bytes) = response.body().bytes()
        && let Ok(document) = str::from_utf8(&bytes)
        && document.contains(needs_escape)
    {
        let substitute = |character| {
            let substitution = list_substitutions().find(|&(excluded, _)| excluded == character);
            substitution.map_or(character, |(_, substitute)| substitute)
        };
        let document: String = document.chars().map(substitute).collect();
        *response.body_mut() = document.replace('\r', CARRIAGE_RETURN_REFERENCE).into();
    }
}

/// Returns the key that a listing showed as `marker`, so that the next page omits no key.
pub(super) fn restore_marker(marker: &str) -> String {
    marker.chars().map(restore_character).collect()
}

fn restore_character(character: char) -> char {
    let substitution = list_substitutions().find(|&(_, substitute)| substitute == character);
    substitution.map_or(character, |(excluded, _)| excluded)
}

/// Returns whether `character` is neither excluded from XML nor a substitute.
pub(super) fn is_representable(character: char) -> bool {
    !EXCLUDED_CHARACTERS.contains(&restore_character(character))
}

/// Fails if `key` is withdrawn, or if it does not exist and a listing could not show it exactly.
pub(super) async fn check_new_key(gateway: &Gateway, bucket: &str, key: &str) -> S3Result<()> {
    check_not_withdrawn(gateway, bucket, key)?;
    let Some(character) = key.chars().find(|&character| !is_representable(character)) else {
        return Ok(());
    };
    let manifest = gateway.objects().get_manifest(bucket, key).await;
    match manifest.map_s3_error()? {
        Some(_) => Ok(()),
        None => Err(s3_error!(
            InvalidArgument,
            "the key {key:?} has the character U+{:04X}, which an XML listing cannot represent",
            u32::from(character)
        )),
    }
}
