//! The codes that name a channel.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Header, IndexVersion, legacy};

const IDENTIFIER_PREFIX: &[u8] = b"FDSN:";
const MAX_IDENTIFIER_LENGTH: usize = 63;

/// Sorts before every character of a code, so that channels sort code by code.
const CODE_SEPARATOR: char = '\0';

/// The network, station, location and channel codes, in upper case and without padding.
///
/// They share one string, because a part can have thousands of channels to create and compare.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Channel(String);

impl Channel {
    /// Normalizes `codes`. Control characters and invalid UTF-8 become U+FFFD.
    pub fn from_codes(codes: [impl AsRef<[u8]>; 4]) -> Self {
        let mut text =
            String::with_capacity(codes.iter().map(|code| code.as_ref().len() + 1).sum());
        for code in &codes {
            let code = String::from_utf8_lossy(code.as_ref());
            text.extend(code.chars().filter_map(normalize_character));
            text.push(CODE_SEPARATOR);
        }
        Self(text)
    }

    /// Returns the four codes.
    pub fn get_codes(&self) -> [&str; 4] {
        let mut codes = self.0.split([CODE_SEPARATOR]);
        [(); 4].map(|()| codes.next().unwrap_or_default())
    }

    /// Returns whether no code has more bytes than its field in a version 2 header.
    pub fn fits_version2(&self) -> bool {
        let mut fields = self.get_codes().into_iter().zip([2, 5, 2, 3]);
        fields.all(|(code, length)| code.len() <= length)
    }
}

impl fmt::Display for Channel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.get_codes().join("."))
    }
}

impl Serialize for Channel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get_codes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Channel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <[&str; 4]>::deserialize(deserializer).map(Self::from_codes)
    }
}

impl Header<'_> {
    /// Decodes the codes.
    pub fn get_channel(&self) -> Channel {
        if self.version == 3 {
            return Channel::from_codes(self.split_identifier());
        }
        let fields = [10..12, 0..5, 5..7, 7..10].map(|range| &self.source[range]);
        if self.rules == IndexVersion::V1 {
            return Channel::from_codes(fields.map(legacy::decode_code));
        }
        // libmseed ends each code at a NUL, and all but the channel at invalid UTF-8.
        let mut codes = fields.map(truncate_at_nul);
        for code in &mut codes[..3] {
            *code = truncate_to_utf8(code);
        }
        Channel::from_codes(codes)
    }

    /// Returns the codes of a version 3 record in their stored letter case. A band, source and
    /// subsource of one character each are joined.
    pub(crate) fn split_identifier(&self) -> [Vec<u8>; 4] {
        let mut fields = self.source.splitn(4, |&byte| byte == b'_');
        let fields = [(); 4].map(|()| fields.next().unwrap_or_default());
        let mut codes = match self.rules {
            IndexVersion::V1 => fields.map(legacy::decode_code),
            IndexVersion::V2 => fields.map(<[u8]>::to_vec),
        };
        if let [band, b'_', source, b'_', subsource] = codes[3][..] {
            codes[3] = vec![band, source, subsource];
        }
        codes
    }
}

/// Returns the `NET_STA_LOC_B_S_SS` of a version 3 source `identifier`.
pub(crate) fn find_codes(identifier: &[u8], rules: IndexVersion) -> Option<&[u8]> {
    let suffix = identifier.strip_prefix(IDENTIFIER_PREFIX)?;
    let (codes, max_length) = match rules {
        IndexVersion::V1 => (suffix, legacy::MAX_IDENTIFIER_LENGTH),
        // Further namespaces may precede the codes.
        IndexVersion::V2 => (
            truncate_at_nul(suffix)
                .rsplit(|&byte| byte == b':')
                .next()?,
            MAX_IDENTIFIER_LENGTH,
        ),
    };
    let separator_count = codes.iter().filter(|&&byte| byte == b'_').count();
    (separator_count == 5 && identifier.len() <= max_length).then_some(codes)
}

/// Returns the longest prefix of `bytes` that is valid UTF-8.
pub(crate) fn truncate_to_utf8(bytes: &[u8]) -> &[u8] {
    let first_chunk = bytes.utf8_chunks().next();
    first_chunk.map_or(bytes, |chunk| chunk.valid().as_bytes())
}

fn truncate_at_nul(bytes: &[u8]) -> &[u8] {
    bytes.split(|&byte| byte == 0).next().unwrap_or_default()
}

fn normalize_character(character: char) -> Option<char> {
    match character {
        '!'..='~' => Some(character.to_ascii_uppercase()),
        ' ' => None,
        // These would separate the fields or lines of a request or an answer.
        _ if character.is_control() || character.is_whitespace() => {
            Some(char::REPLACEMENT_CHARACTER)
        }
        _ => Some(character),
    }
}
