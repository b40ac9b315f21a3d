//! The serialization of wire messages and stored values: MessagePack with field names.
//!
//! A decoder ignores unknown fields, and `#[serde(default)]` fills in absent ones, so a structure
//! can gain fields between releases. Hash or sign the stored bytes, never a re-encoding.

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
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    T::deserialize(&mut deserializer).map_err(DecodeError)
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
