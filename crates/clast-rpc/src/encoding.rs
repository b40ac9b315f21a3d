//! The serialization of wire messages and stored values: MessagePack with field names.
//!
//! A decoder ignores unknown fields, and `#[serde(default)]` fills in absent ones, so a structure
//! can gain fields between releases. Hash or sign the stored bytes, never a re-encoding.

use rmp_serde::{Deserializer, decode::ReadRefReader};
use serde::{Serialize, de::DeserializeOwned};

/// Bounds the decoder's recursion.
const MAX_NESTING_DEPTH: usize = 64;

/// The bytes are not an encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("invalid MessagePack: {0}")]
pub struct DecodeError(rmp_serde::decode::Error);

/// Encodes `value`.
///
/// # Panics
///
/// If the `Serialize` implementation of `T` returns an error.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    rmp_serde::encode::write_named(&mut bytes, value).expect("value is serializable");
    bytes
}

/// Decodes the value at the start of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    T::deserialize(&mut create_deserializer(bytes)).map_err(DecodeError)
}

/// Like [`decode`], and also returns the path of the first field, at any depth, that `T` lacks.
///
/// It cannot see into an untagged enum, which needs `#[serde(deny_unknown_fields)]`.
pub fn decode_and_find_unknown_field<T: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, Option<String>), DecodeError> {
    let mut unknown_field = None;
    let value = serde_ignored::deserialize(&mut create_deserializer(bytes), |path| {
        unknown_field.get_or_insert_with(|| path.to_string());
    });
    Ok((value.map_err(DecodeError)?, unknown_field))
}

fn create_deserializer(bytes: &[u8]) -> Deserializer<ReadRefReader<'_, [u8]>> {
    let mut deserializer = Deserializer::from_read_ref(bytes);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    deserializer
}

#[cfg(test)]
mod tests {
    use serde::de::IgnoredAny;

    use super::*;

    #[test]
    fn nesting_beyond_the_limit_is_refused() {
        let build_nested_arrays = |depth| [vec![0x91; depth], vec![0]].concat();
        assert!(decode::<IgnoredAny>(&build_nested_arrays(MAX_NESTING_DEPTH / 2)).is_ok());
        assert!(decode::<IgnoredAny>(&build_nested_arrays(MAX_NESTING_DEPTH * 2)).is_err());
    }
}
