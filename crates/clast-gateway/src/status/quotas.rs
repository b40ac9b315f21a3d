//! The buckets that approach their quotas.

use bytesize::ByteSize;
use clast_runtime::names::format_names;

use super::Notice;
use crate::usage::BucketSizeReport;

const WARNING_PERCENT: u64 = 80;

/// Names the buckets that have used [`WARNING_PERCENT`] of their quotas, the fullest first.
pub(super) fn describe_full_buckets(reports: &[BucketSizeReport]) -> Option<Notice> {
    let mut buckets = Vec::from_iter(reports.iter().filter_map(|report| {
        let percent =
            (report.compute_quota_percent()).filter(|&percent| percent >= WARNING_PERCENT)?;
        Some((percent, &report.bucket, ByteSize(report.quota?)))
    }));
    buckets.sort_by_key(|&(percent, ..)| std::cmp::Reverse(percent));
    let entries = Vec::from_iter(
        (buckets.iter()).map(|(percent, name, quota)| format!("{name} ({percent}% of {quota})")),
    );
    Some(Notice {
        kind: "quotas".to_owned(),
        message: format!(
            "Near or at the quota, beyond which uploads are refused: {}. Run \
             `clast bucket quota BUCKET SIZE` to raise it.",
            format_names(&entries)?
        ),
    })
}
