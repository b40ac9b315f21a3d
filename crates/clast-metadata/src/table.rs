//! Typed tables inside a Raft group's ordered key-value store.
//!
//! A stored key is the table's prefix byte followed by an order-preserving encoding of the row's
//! key. A stored value is a format version followed by MessagePack.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use clast_codec::Hash;
use clast_planner::{ChunkAddress, GatewayId, NodeId, VolumeId};
use clast_raft::{ReadView, StoreError, Transaction};
use clast_rpc::encoding;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::UniqueId;
use crate::error::{Outcome, ensure_argument};

const FORMAT_VERSION: u8 = 1;

/// Keeps every request below the storage engine's own limit.
const MAX_ENCODED_KEY_LENGTH: usize = 8192;

/// A value whose encoding sorts as the value does. A tuple encodes as the concatenation of its
/// fields, so its leading fields are a prefix of it.
pub(crate) trait Key {
    fn append_to(&self, bytes: &mut Vec<u8>);

    fn to_key_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.append_to(&mut bytes);
        bytes
    }
}

macro_rules! implement_key {
    ($($type:ty => |$value:ident| $encoded:expr;)+) => {
        $(impl Key for $type {
            fn append_to(&self, bytes: &mut Vec<u8>) {
                let $value = self;
                bytes.extend($encoded);
            }
        })+
    };
}

/// The encoding of a string without its terminator: a prefix of every string that starts with it.
///
/// An S3 key may contain NUL, but UTF-8 has no byte above 0xF4. Adding 1 to every byte frees 0 for
/// the terminator and still leaves 0xFF above any continuation.
pub(crate) struct StringPrefix<'a>(pub &'a str);

implement_key! {
    u8 => |value| [*value];
    u32 => |value| value.to_be_bytes();
    u64 => |value| value.to_be_bytes();
    i64 => |value| (value ^ i64::MIN).to_be_bytes();
    [u8] => |value| value;
    Vec<u8> => |value| value;
    NodeId => |id| id.0.to_be_bytes();
    GatewayId => |id| id.0.to_be_bytes();
    VolumeId => |id| id.0.to_be_bytes();
    UniqueId => |id| id.as_bytes();
    Hash => |hash| hash.0;
    ChunkAddress => |address| address.to_bytes();
    StringPrefix<'_> => |prefix| prefix.0.bytes().map(|byte| byte + 1);
}

impl Key for str {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        (StringPrefix(self), 0_u8).append_to(bytes);
    }
}

/// Decodes the string that is the first field of an encoded `key`.
pub(crate) fn decode_leading_string(key: &[u8]) -> String {
    let bytes = Vec::from_iter(key.iter().map_while(|byte| byte.checked_sub(1)));
    String::from_utf8_lossy(&bytes).into_owned()
}

impl Key for String {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        self.as_str().append_to(bytes);
    }
}

impl Key for () {
    fn append_to(&self, _: &mut Vec<u8>) {}
}

impl<K: Key + ?Sized> Key for &K {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        K::append_to(self, bytes);
    }
}

impl<First: Key, Second: Key> Key for (First, Second) {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        self.0.append_to(bytes);
        self.1.append_to(bytes);
    }
}

/// The rows of type `V` under one prefix byte.
pub(crate) struct Table<V> {
    prefix: u8,
    value_type: PhantomData<V>,
}

impl<V: Serialize + DeserializeOwned> Table<V> {
    pub(crate) const fn new(prefix: u8) -> Self {
        Self {
            prefix,
            value_type: PhantomData,
        }
    }

    pub(crate) fn get(&self, view: &ReadView, key: impl Key) -> Outcome<Option<V>> {
        let value = view.get(&self.encode_key(key)?)?;
        value.map(|value| self.decode_value(&value)).transpose()
    }

    pub(crate) fn contains(&self, view: &ReadView, key: impl Key) -> Outcome<bool> {
        Ok(view.get(&self.encode_key(key)?)?.is_some())
    }

    /// Gets a row that another row refers to, so that its absence is corruption.
    pub(crate) fn get_referenced(&self, view: &ReadView, key: impl Key) -> Outcome<V> {
        let value = self.get(view, &key)?.ok_or_else(|| {
            self.describe_corruption(format!(
                "row {} is missing",
                hex::encode(key.to_key_bytes())
            ))
        });
        Ok(value?)
    }

    pub(crate) fn put(
        &self,
        transaction: &mut Transaction,
        key: impl Key,
        value: &V,
    ) -> Outcome<()> {
        let value = [&[FORMAT_VERSION], encoding::encode(value).as_slice()].concat();
        transaction.put(&self.encode_key(key)?, &value);
        Ok(())
    }

    pub(crate) fn delete(&self, transaction: &mut Transaction, key: impl Key) -> Outcome<()> {
        transaction.delete(&self.encode_key(key)?);
        Ok(())
    }

    /// Reads every row whose key starts with `prefix`.
    pub(crate) fn scan_all(&self, view: &ReadView, prefix: impl Key) -> Outcome<Vec<V>> {
        self.scan_page(view, prefix, (), usize::MAX)
    }

    /// Reads the first `limit` rows under `prefix` whose remaining key is at least `start`.
    pub(crate) fn scan_page(
        &self,
        view: &ReadView,
        prefix: impl Key,
        start: impl Key,
        limit: usize,
    ) -> Outcome<Vec<V>> {
        self.scan_prefix(view, &prefix, (&prefix, start))?
            .take(limit)
            .collect()
    }

    /// Iterates over the rows whose key starts with `prefix` and is at least `start`.
    pub(crate) fn scan_prefix(
        &self,
        view: &ReadView,
        prefix: impl Key,
        start: impl Key,
    ) -> Outcome<impl Iterator<Item = Outcome<V>>> {
        let prefix = self.encode_key(prefix)?;
        let end = compute_prefix_end(&prefix);
        Ok(self.scan_encoded(view, self.encode_key(start)?.max(prefix), end))
    }

    /// Iterates over the keys and rows from `start` to the end of the table.
    pub(crate) fn scan_entries(
        &self,
        view: &ReadView,
        start: impl Key,
    ) -> Outcome<impl Iterator<Item = Outcome<(Vec<u8>, V)>>> {
        let rows = view.scan_range(&self.encode_key(start)?, Some(&[self.prefix + 1]));
        Ok(rows.map(|row| {
            let (key, value) = row?;
            Ok((key[1..].to_vec(), self.decode_value(&value)?))
        }))
    }

    /// Reads the row of `name`, or else every row, from a table whose keys are strings.
    pub(crate) fn load_by_name(
        &self,
        view: &ReadView,
        name: Option<&str>,
    ) -> Outcome<BTreeMap<String, V>> {
        if let Some(name) = name {
            let row = self.get(view, name)?;
            return Ok(row.map(|row| (name.to_owned(), row)).into_iter().collect());
        }
        (self.scan_entries(view, ())?)
            .map(|entry| entry.map(|(key, row)| (decode_leading_string(&key), row)))
            .collect()
    }

    /// Iterates over the rows from `start` to before `end`.
    pub(crate) fn scan_range(
        &self,
        view: &ReadView,
        start: impl Key,
        end: impl Key,
    ) -> Outcome<impl Iterator<Item = Outcome<V>>> {
        Ok(self.scan_encoded(view, self.encode_key(start)?, self.encode_key(end)?))
    }

    /// Iterates over the keys from `start` to before `end`.
    pub(crate) fn scan_keys(
        &self,
        view: &ReadView,
        start: impl Key,
        end: impl Key,
    ) -> Outcome<impl Iterator<Item = Outcome<Vec<u8>>>> {
        let rows = view.scan_range(&self.encode_key(start)?, Some(&self.encode_key(end)?));
        Ok(rows.map(|row| Ok(row?.0[1..].to_vec())))
    }

    fn scan_encoded(
        &self,
        view: &ReadView,
        start: Vec<u8>,
        end: Vec<u8>,
    ) -> impl Iterator<Item = Outcome<V>> {
        let rows = (start < end).then(|| view.scan_range(&start, Some(&end)));
        rows.into_iter()
            .flatten()
            .map(|row| self.decode_value(&row?.1))
    }

    fn encode_key(&self, key: impl Key) -> Outcome<Vec<u8>> {
        let bytes = (self.prefix, key).to_key_bytes();
        ensure_argument!(
            bytes.len() <= MAX_ENCODED_KEY_LENGTH,
            "a key of {} bytes exceeds the limit of {MAX_ENCODED_KEY_LENGTH}",
            bytes.len()
        );
        Ok(bytes)
    }

    fn decode_value(&self, bytes: &[u8]) -> Outcome<V> {
        let value = match bytes {
            [FORMAT_VERSION, value @ ..] => {
                encoding::decode(value).map_err(|error| error.to_string())
            }
            _ => Err(format!("unsupported format version {:?}", bytes.first())),
        };
        Ok(value.map_err(|cause| self.describe_corruption(cause))?)
    }

    fn describe_corruption(&self, cause: String) -> StoreError {
        StoreError::Corrupt(format!("table {}: {cause}", self.prefix))
    }
}

/// Returns the smallest key above all keys that start with `prefix`, which is not all 0xFF.
fn compute_prefix_end(prefix: &[u8]) -> Vec<u8> {
    let mut end = prefix.to_vec();
    while end.pop_if(|byte| *byte == u8::MAX).is_some() {}
    if let Some(last) = end.last_mut() {
        *last += 1;
    }
    end
}
