//! S3 listings of objects and uploads.
//!
//! Keys are hashed over the shards, so every shard produces the first entries of the same listing
//! and the client merges them. A shard seeks past each common prefix, so a page costs the same
//! however many keys it rolls up.

use std::collections::BTreeSet;

use clast_raft::ReadView;
use clast_rpc::Identity;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::schema::{OPEN_UPLOADS, SUMMARIES};
use super::secondary::get_exclusion;
use crate::error::Outcome;
use crate::request::Query;
use crate::table::{Key, StringPrefix, Table};
use crate::{ListRequest, Listing, MAX_PAGE_LENGTH, ObjectSummary, UniqueId, Upload};

/// A row whose stored key starts with a bucket and an object key.
pub(crate) trait ListItem: Serialize + DeserializeOwned {
    fn get_key(&self) -> &str;
}

impl ListItem for ObjectSummary {
    fn get_key(&self) -> &str {
        &self.key
    }
}

impl ListItem for Upload {
    fn get_key(&self) -> &str {
        &self.key
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ListEntry<T> {
    Item(T),
    CommonPrefix(String),
}

impl<T: ListItem> ListEntry<T> {
    fn get_name(&self) -> &str {
        match self {
            Self::Item(item) => item.get_key(),
            Self::CommonPrefix(prefix) => prefix,
        }
    }
}

impl ListRequest {
    fn get_page_length(&self) -> usize {
        self.limit.min(MAX_PAGE_LENGTH)
    }

    /// Returns the request for a shard's expected share of the page plus four standard deviations.
    pub(crate) fn divide_page(&self, shard_count: u32) -> Self {
        let share = self.get_page_length().div_ceil(shard_count as usize);
        Self {
            limit: (share + 4 * share.isqrt()).min(self.get_page_length()),
            ..self.clone()
        }
    }

    /// Returns the common prefix that `key`, which starts with `self.prefix`, is rolled up into.
    fn find_common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let delimiter = self
            .delimiter
            .as_deref()
            .filter(|delimiter| !delimiter.is_empty())?;
        let offset = key.get(self.prefix.len()..)?.find(delimiter)?;
        key.get(..self.prefix.len() + offset + delimiter.len())
    }

    /// Returns the stored key that follows every row of the object key `start_after`.
    fn encode_start(&self) -> Vec<u8> {
        let encode_successor = |key| (&self.bucket, (StringPrefix(key), 1_u8)).to_key_bytes();
        self.start_after
            .as_deref()
            .map(encode_successor)
            .unwrap_or_default()
    }
}

/// Lists from the stored key `start`. One entry more than a page shows that it is truncated.
fn list_entries<T: ListItem>(
    view: &ReadView,
    table: &Table<T>,
    request: &ListRequest,
    start: Vec<u8>,
    is_hidden: impl Fn(&T) -> Outcome<bool>,
) -> Outcome<Vec<ListEntry<T>>> {
    let prefix = (&request.bucket, StringPrefix(&request.prefix));
    let entry_limit = request.get_page_length() + 1;
    let mut entries = Vec::new();
    let mut next_start = Some(start);
    while let Some(start) = next_start.take() {
        let mut items = table.scan_prefix(view, &prefix, &start[..])?;
        while entries.len() < entry_limit
            && let Some(item) = items.next()
        {
            let item = item?;
            if is_hidden(&item)? {
                continue;
            }
            let Some(common_prefix) = request.find_common_prefix(item.get_key()) else {
                entries.push(ListEntry::Item(item));
                continue;
            };
            if Some(common_prefix) > request.start_after.as_deref() {
                entries.push(ListEntry::CommonPrefix(common_prefix.to_owned()));
            }
            next_start =
                Some((&request.bucket, (StringPrefix(common_prefix), u8::MAX)).to_key_bytes());
            break;
        }
    }
    Ok(entries)
}

/// Returns the indices of the `responses` to `share` that end before the page of `request` does.
pub(crate) fn find_short_responses<T: ListItem>(
    request: &ListRequest,
    share: &ListRequest,
    responses: &[Vec<ListEntry<T>>],
) -> Vec<usize> {
    let names = BTreeSet::from_iter(responses.iter().flatten().map(ListEntry::get_name));
    let next_page_start = names.into_iter().nth(request.get_page_length());
    let is_short = |&index: &usize| {
        let extra_entry = responses[index].get(share.limit);
        extra_entry.is_some_and(|entry| next_page_start.is_none_or(|name| entry.get_name() < name))
    };
    (0..responses.len()).filter(is_short).collect()
}

/// Merges the responses of all shards into one page.
pub(crate) fn merge_entries<T: ListItem>(
    request: &ListRequest,
    mut entries: Vec<ListEntry<T>>,
) -> Listing<T> {
    // The sort is stable, and the uploads of one key come from one shard in ID order.
    entries.sort_by(|left, right| left.get_name().cmp(right.get_name()));
    entries.dedup_by(|entry, previous| {
        matches!(entry, ListEntry::CommonPrefix(prefix) if prefix == previous.get_name())
    });
    let is_truncated = entries.len() > request.get_page_length();
    entries.truncate(request.get_page_length());
    let last_entry = entries.last().filter(|_| is_truncated);
    let mut listing = Listing {
        items: Vec::new(),
        common_prefixes: Vec::new(),
        next_marker: last_entry.map(|entry| entry.get_name().to_owned()),
    };
    for entry in entries {
        match entry {
            ListEntry::Item(item) => listing.items.push(item),
            ListEntry::CommonPrefix(prefix) => listing.common_prefixes.push(prefix),
        }
    }
    listing
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListObjects {
    pub request: ListRequest,
}

impl Query for ListObjects {
    type Response = Vec<ListEntry<ObjectSummary>>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Self::Response> {
        let is_withdrawn = |item: &ObjectSummary| {
            Ok(get_exclusion(view, &self.request.bucket, &item.key)?.is_withdrawn())
        };
        list_entries(
            view,
            &SUMMARIES,
            &self.request,
            self.request.encode_start(),
            is_withdrawn,
        )
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListUploads {
    pub request: ListRequest,
    /// Also lists the uploads of the key `request.start_after` that have a higher ID.
    pub upload_id_marker: Option<UniqueId>,
}

impl Query for ListUploads {
    type Response = Vec<ListEntry<Upload>>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Self::Response> {
        let request = &self.request;
        let start = match (&request.start_after, self.upload_id_marker) {
            (Some(key), Some(id)) => ((&request.bucket, key), (id, 0_u8)).to_key_bytes(),
            _ => request.encode_start(),
        };
        list_entries(view, &OPEN_UPLOADS, request, start, |_| Ok(false))
    }
}
