//! The local files of `put` and `verify`, and their keys.

use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use walkdir::{DirEntry, WalkDir};
use wildmatch::WildMatch;

use super::output_file::is_temporary_file;
use super::transfer::FileTransfer;
use crate::object_url::ObjectUrl;

#[derive(Args)]
pub struct SelectionArguments {
    /// Omit the files and directories whose name or relative path matches; * and ? are wildcards. Repeatable
    #[arg(long = "exclude", value_name = "PATTERN", value_parser = parse_pattern)]
    exclusion_patterns: Vec<ExclusionPattern>,
}

#[derive(Clone)]
struct ExclusionPattern {
    matcher: WildMatch,
    /// Whether it began with `./`, and so matches only relative paths.
    is_anchored: bool,
    /// Whether it has a slash before its last component.
    has_directory: bool,
}

impl SelectionArguments {
    /// Pairs each file at or under `source` with its URL. An unusable entry becomes an error in the list.
    pub fn list_files(
        &self,
        source: &Path,
        destination: &ObjectUrl,
    ) -> anyhow::Result<Vec<anyhow::Result<FileTransfer>>> {
        if source.is_file() && self.is_source_file_excluded(source) {
            return Ok(Vec::new());
        }
        let is_excluded = |path: &Path| {
            path.strip_prefix(source)
                .is_ok_and(|path| self.is_excluded(path))
        };
        let walk = WalkDir::new(source).follow_links(true).sort_by_file_name();
        let mut entries = Vec::new();
        for entry in walk
            .into_iter()
            .filter_entry(|entry| !is_excluded(entry.path()))
        {
            match entry {
                Ok(entry) if entry.file_type().is_dir() => {}
                Ok(entry) => entries.push(plan_file(entry, source, destination)),
                Err(error) if error.path() == Some(source) => bail!("{error}"),
                Err(error) if error.path().is_some_and(is_excluded) => {}
                Err(error) => entries.push(Err(anyhow!("{error}"))),
            }
        }
        Ok(entries)
    }

    /// A pattern with a directory must match `source` as it was given, and any other pattern its name.
    fn is_source_file_excluded(&self, source: &Path) -> bool {
        let path = source.strip_prefix(".").unwrap_or(source).to_string_lossy();
        let name = source.file_name().unwrap_or_default().to_string_lossy();
        (self.exclusion_patterns.iter()).any(|pattern| {
            (pattern.matcher).matches(if pattern.has_directory { &path } else { &name })
        })
    }

    fn is_excluded(&self, relative_path: &Path) -> bool {
        relative_path.file_name().is_some_and(|name| {
            let (name, path) = (name.to_string_lossy(), relative_path.to_string_lossy());
            (self.exclusion_patterns.iter()).any(|pattern| {
                pattern.matcher.matches(&path)
                    || !pattern.is_anchored && pattern.matcher.matches(&name)
            })
        })
    }
}

/// Refuses the patterns that would silently match nothing, because an upload cannot be undone.
fn parse_pattern(text: &str) -> anyhow::Result<ExclusionPattern> {
    ensure!(
        !text.starts_with('/'),
        "expected a name, or a path relative to the directory"
    );
    ensure!(
        !text.contains(['[', '{']) && !text.contains("**"),
        "the only wildcards are * and ?; use ? to match [ or {{"
    );
    Ok(ExclusionPattern {
        matcher: WildMatch::new(text.trim_start_matches("./").trim_end_matches('/')),
        is_anchored: text.starts_with("./"),
        has_directory: text.trim_end_matches('/').contains('/'),
    })
}

fn plan_file(
    entry: DirEntry,
    source: &Path,
    destination: &ObjectUrl,
) -> anyhow::Result<FileTransfer> {
    ensure!(
        entry.file_type().is_file(),
        "{:?} is not a regular file",
        entry.path()
    );
    let size = entry.metadata()?.len();
    ensure!(
        entry.depth() == 0 || !is_temporary_file(entry.file_name(), size),
        "{:?} has the name of an unfinished download; delete it, exclude it, or name it by itself",
        entry.path()
    );
    let build_url = |relative_path: &Path| {
        let relative_key = relative_path
            .to_str()
            .with_context(|| format!("the name of {:?} is not UTF-8", entry.path()))?;
        anyhow::Ok(destination.join(relative_key))
    };
    let url = match entry.depth() {
        0 if destination.is_directory() => build_url(entry.file_name().as_ref())?,
        0 => destination.clone(),
        _ => build_url(entry.path().strip_prefix(source)?)?,
    };
    Ok(FileTransfer {
        url,
        range: 0..size,
        stated_range: None,
        path: entry.into_path(),
    })
}
