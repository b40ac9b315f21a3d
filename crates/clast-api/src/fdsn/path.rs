//! Splits a request path into the base path of a bucket and the path of a service.

use clast_waveform::{BUCKET_PATH_PREFIX, format_base_path};

use super::PATH_PREFIX;
use super::service::Service;

/// A path of the form `[/fdsnws/buckets/BUCKET]/fdsnws/SERVICE/1/RESOURCE`.
pub(super) struct ServicePath<'a> {
    /// The path of the client's base URL, which is empty unless it names a bucket. It has no
    /// character that XML must escape.
    pub base_path: &'a str,
    /// The segments from `SERVICE` on.
    pub segments: Vec<&'a str>,
}

impl<'a> ServicePath<'a> {
    pub(super) fn parse(path: &'a str) -> Self {
        let ends_name =
            |character: char| !character.is_ascii_alphanumeric() && !".-".contains(character);
        let base_length = path.strip_prefix(BUCKET_PATH_PREFIX).map_or(0, |rest| {
            BUCKET_PATH_PREFIX.len() + rest.find(ends_name).unwrap_or(rest.len())
        });
        let (base_path, rest) = path.split_at(base_length);
        let rest = rest.strip_prefix(PATH_PREFIX).unwrap_or_default();
        Self {
            base_path,
            segments: rest.split_terminator('/').collect(),
        }
    }

    pub(super) fn get_bucket(&self) -> Option<String> {
        let segment = self.base_path.strip_prefix(BUCKET_PATH_PREFIX);
        segment.map(str::to_ascii_lowercase)
    }

    pub(super) fn get_service(&self) -> Option<Service> {
        Service::from_name(self.segments.first()?)
    }

    /// Returns the spelling of the base path that ObsPy's service discovery needs, if it differs.
    pub(super) fn find_corrected_base_path(&self) -> Option<String> {
        let corrected = format_base_path(self.base_path.strip_prefix(BUCKET_PATH_PREFIX)?);
        (corrected != self.base_path).then_some(corrected)
    }
}
