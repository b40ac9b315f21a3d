//! Where the miniSEED of each bucket is served: at the bucket's own base URL, and at `/fdsnws/` if
//! the bucket is marked.

use std::collections::BTreeMap;

use clast_metadata::{ClusterView, MetadataError, WaveformMark};
use clast_runtime::names::format_names;
use serde::{Deserialize, Serialize};

use crate::Waveforms;

/// The start of every bucket's base path. No bucket can be called `fdsnws`, so this hides no key.
pub const BUCKET_PATH_PREFIX: &str = "/fdsnws/buckets/";

/// The command that marks a bucket, or removes its mark.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarkCommand {
    /// The name of the bucket.
    pub bucket: String,
    /// Whether the bucket is served at `/fdsnws/`.
    pub waveforms: bool,
}

/// Where the miniSEED of a bucket is served.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkReport {
    /// The name of the bucket.
    pub bucket: String,
    /// Whether the bucket is served at `/fdsnws/`.
    pub waveforms: bool,
    /// The reason for `waveforms`.
    pub mark: WaveformMark,
}

impl MarkReport {
    /// Describes `bucket`, which has `mark`.
    pub fn new(bucket: String, mark: WaveformMark) -> Self {
        Self {
            bucket,
            waveforms: mark.is_served(),
            mark,
        }
    }
}

impl Waveforms {
    /// Commits `command`. Every query that starts afterwards obeys it, on every gateway.
    pub async fn set_waveform_mark(
        &self,
        MarkCommand { bucket, waveforms }: MarkCommand,
    ) -> Result<MarkReport, MetadataError> {
        let metadata = &self.cluster.metadata;
        let mark = metadata.set_waveform_mark(&bucket, waveforms).await?;
        tracing::info!(bucket, waveforms, "set a bucket's waveform mark");
        Ok(MarkReport::new(bucket, mark))
    }
}

/// Returns the path of the FDSN base URL of `bucket`.
///
/// ObsPy assigns a WADL to the dataselect or event service if that word occurs anywhere in its URL,
/// and accepts no percent-encoding. These words are therefore capitalized; gateways ignore the case.
pub fn format_base_path(bucket: &str) -> String {
    let segment = bucket
        .replace("dataselect", "Dataselect")
        .replace("event", "Event");
    format!("{BUCKET_PATH_PREFIX}{segment}")
}

/// Returns the buckets whose marks a recovery left to an administrator.
pub fn list_undecided_marks(view: &ClusterView) -> BTreeMap<String, WaveformMark> {
    view.buckets()
        .filter(|bucket| bucket.waveform_mark.is_undecided())
        .map(|bucket| (bucket.name.clone(), bucket.waveform_mark))
        .collect()
}

/// Asks for a review while several buckets are served, and one of them without a decision.
pub fn describe_unreviewed_marks(view: &ClusterView) -> Option<String> {
    let served = Vec::from_iter(
        view.buckets()
            .filter(|bucket| bucket.waveform_mark.is_served()),
    );
    let unreviewed = served
        .iter()
        .filter(|bucket| bucket.waveform_mark == WaveformMark::Unreviewed);
    let names = format_names(unreviewed.map(|bucket| &bucket.name))?;
    (served.len() > 1).then(|| {
        format!(
            "Review the {} buckets that are served at /fdsnws/, because a writer in one can override \
             the records of the others: run `clast bucket waveforms BUCKET on|off` for {names}.",
            served.len()
        )
    })
}

/// Asks for a decision on each mark that a recovery left undecided.
pub fn describe_undecided_marks(view: &ClusterView) -> Option<String> {
    let names = format_names(list_undecided_marks(view).keys())?;
    Some(format!(
        "Since a recovery, /fdsnws/ does not serve {names}. Run \
         `clast bucket waveforms BUCKET on|off` for each."
    ))
}
