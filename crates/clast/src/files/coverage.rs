//! The channels and times of a stored or local miniSEED file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::Context;
use clast_mseed::{Indexer, Interval};
use clast_waveform::IndexReport;

/// The times of the first and last sample of each channel.
#[derive(Default)]
pub(super) struct Coverage(BTreeMap<String, Interval>);

impl Coverage {
    pub fn from_report(report: &IndexReport) -> anyhow::Result<Self> {
        let mut coverage = Self::default();
        for entry in &report.channels {
            let (start, end) = (entry.start.parse()?, entry.end.parse()?);
            coverage.add_interval(entry.channel.clone(), Interval { start, end });
        }
        Ok(coverage)
    }

    pub async fn read_file(path: &Path) -> anyhow::Result<Self> {
        let owned_path = path.to_owned();
        let job = tokio::task::spawn_blocking(move || {
            let (mut reader, mut indexer) =
                (BufReader::new(File::open(owned_path)?), Indexer::default());
            while let bytes @ [_, ..] = reader.fill_buf()? {
                let length = bytes.len();
                indexer.push(bytes);
                reader.consume(length);
            }
            anyhow::Ok(indexer.finish()?)
        });
        let index = job
            .await?
            .with_context(|| format!("cannot index {path:?}"))?;
        let mut coverage = Self::default();
        for (id, series) in index.series {
            for span in series.spans {
                coverage.add_interval(id.channel.to_string(), span.interval);
            }
        }
        Ok(coverage)
    }

    fn add_interval(&mut self, channel: String, interval: Interval) {
        let total = self.0.entry(channel).or_insert(interval);
        *total = total.extend_to(interval);
    }

    /// Returns whether both have a channel in common for more than a shared boundary sample.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().any(|(channel, left)| {
            // A report rounds its times to microseconds.
            let overlap = other
                .0
                .get(channel)
                .and_then(|&right| left.intersect(right));
            overlap.is_some_and(|overlap| overlap.get_duration() > 1e-6)
        })
    }
}
