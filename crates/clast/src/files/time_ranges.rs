//! The time ranges that `clast put` states for its files.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use clast_waveform::time_ranges::{METADATA_NAMES, parse_range};

use super::transfer::{FileTransfer, StatedRange};

#[derive(Args)]
#[command(next_help_heading = "Time ranges for `clast find`")]
pub struct TimeRangeArguments {
    /// What recorded the file, such as DAS.fibre1
    #[arg(long = "source", value_name = "SOURCE", requires_all = ["start", "end"])]
    range_source: Option<String>,
    /// The file's first time, such as 2026-03-01T12:00:00
    #[arg(long, value_name = "TIME", requires = "range_source")]
    start: Option<String>,
    /// Its last time
    #[arg(long, value_name = "TIME", requires = "range_source")]
    end: Option<String>,
    /// For a directory: a file with lines of SOURCE START END PATH, where PATH is relative to the directory
    #[arg(
        long = "time-ranges",
        value_name = "LIST",
        conflicts_with = "range_source"
    )]
    list_path: Option<PathBuf>,
}

impl StatedRange {
    fn parse(values: [&str; 3]) -> anyhow::Result<Self> {
        Ok(Self {
            range: parse_range(values)?,
            metadata: std::array::from_fn(|index| {
                (METADATA_NAMES[index], values[index].trim().to_owned())
            }),
        })
    }
}

impl TimeRangeArguments {
    /// Sets the range of each of `files`, which are at or under `source`, for which one is stated.
    pub fn assign_ranges<'a>(
        &self,
        source: &Path,
        files: impl Iterator<Item = &'a mut FileTransfer>,
    ) -> anyhow::Result<()> {
        let mut ranges = HashMap::new();
        if let [Some(name), Some(start), Some(end)] = [&self.range_source, &self.start, &self.end] {
            ensure!(
                !source.is_dir(),
                "--source describes one file; for the directory {source:?}, use --time-ranges"
            );
            ranges.insert(source.to_owned(), StatedRange::parse([name, start, end])?);
        } else if let Some(path) = &self.list_path {
            ensure!(
                source.is_dir(),
                "--time-ranges needs a directory; for the file {source:?}, use --source"
            );
            let list =
                std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
            let lines = (1..).zip(list.trim_start_matches('\u{feff}').lines());
            for (number, line) in lines.filter(|(_, line)| !line.trim().is_empty()) {
                add_line(&mut ranges, source, line)
                    .with_context(|| format!("line {number} of {path:?}"))?;
            }
        }
        for file in files {
            file.stated_range = ranges.remove(&file.path);
        }
        // A range cannot be added after the upload, so a misspelled path must stop it.
        match ranges.keys().min() {
            Some(path) => {
                anyhow::bail!("{path:?} has a time range, but is not among the files to upload")
            }
            None => Ok(()),
        }
    }
}

fn add_line(
    ranges: &mut HashMap<PathBuf, StatedRange>,
    directory: &Path,
    line: &str,
) -> anyhow::Result<()> {
    let (mut values, mut remainder) = ([""; 3], line.trim_start());
    for value in &mut values {
        let fields = remainder.split_once([' ', '\t']);
        (*value, remainder) = fields.context("expected SOURCE START END PATH")?;
        remainder = remainder.trim_start();
    }
    let previous = ranges.insert(directory.join(remainder), StatedRange::parse(values)?);
    ensure!(previous.is_none(), "{remainder:?} is listed twice");
    Ok(())
}
