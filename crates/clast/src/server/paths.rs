//! Refuses paths that are mistakes in the syntax of a setting, and would put data on the wrong disk.

use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};

/// Returns a parser that applies [`check_path`] to a flag or variable.
pub fn create_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| check_path(&path, Path::new("")).map(|()| path))
}

/// Fails if `path` is empty, starts with `~`, or starts or ends with whitespace.
///
/// It is not corrected, because a node of an earlier release may have stored slot files at the
/// literal path, relative to `base_directory`, and would take them for lost.
pub fn check_path(path: &Path, base_directory: &Path) -> anyhow::Result<()> {
    let text = path.to_string_lossy();
    let defect = if text.is_empty() {
        "is empty"
    } else if text.trim() != text {
        "starts or ends with whitespace"
    } else if text.starts_with('~') {
        "starts with `~`, which is not expanded"
    } else {
        return Ok(());
    };
    let literal_path = base_directory.join(path);
    let literal_path = std::path::absolute(&literal_path).unwrap_or(literal_path);
    bail!(
        "the path {text:?} {defect}. If an earlier run has stored files in {literal_path:?}, \
         move them to the intended path before you correct the setting"
    )
}

/// Checks the items after the first of a comma-separated `text` in a configuration file, which the
/// parser would resolve against the working directory.
pub fn check_later_items(text: &str) -> anyhow::Result<()> {
    for path in text.split(',').skip(1).map(Path::new) {
        check_path(path, Path::new(""))?;
        ensure!(
            path.is_absolute(),
            "the path {path:?} follows a comma, so it would start at the working directory; \
             use absolute paths or a TOML array"
        );
    }
    Ok(())
}
