//! The command-line syntax of a coding profile.

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use clast_codec::{Layout, LayoutKind, Profile};
use clast_protocol::MAX_READ_LENGTH;
use clast_protocol::record::get_record_length;

/// Parses `default`, `small` or `SYMBOLS,GROUPS,GROUP_SIZE,TOLERANCE,CHUNK_SIZE`.
pub fn parse_profile(text: &str) -> anyhow::Result<Profile> {
    let text = text.to_ascii_lowercase();
    let parse_count = |field: &str| {
        field
            .parse()
            .with_context(|| format!("{field:?} is not a count"))
    };
    match text.split(',').map(str::trim).collect::<Vec<_>>()[..] {
        ["default"] => Ok(Profile::DEFAULT),
        ["small"] => Ok(Profile::SMALL),
        [symbol_count, group_count, group_size, tolerance, chunk_size] => {
            check_record_length(Profile::new(
                parse_count(symbol_count)?,
                parse_count(group_count)?,
                parse_count(group_size)?,
                parse_count(tolerance)?,
                chunk_size
                    .parse::<ByteSize>()
                    .map_err(anyhow::Error::msg)?
                    .0
                    .try_into()?,
            )?)
        }
        _ => bail!(
            "expected default, small or SYMBOLS,GROUPS,GROUP_SIZE,TOLERANCE,CHUNK_SIZE such as 32,6,8,10,4MiB"
        ),
    }
}

/// Returns the layout that `--layout` names. The default is the grid, if `profile` has one.
pub fn select_layout(profile: Profile, kind: Option<LayoutKind>) -> anyhow::Result<Layout> {
    match kind {
        Some(kind) => profile.get_layout(kind).with_context(|| {
            format!("--layout is {kind}, which only the default and the small profile have")
        }),
        None => Ok((profile.get_layout(LayoutKind::Grid)).unwrap_or(profile.group_layout())),
    }
}

/// A record is read in one request.
fn check_record_length(profile: Profile) -> anyhow::Result<Profile> {
    let length = get_record_length(&profile, profile.chunk_size());
    ensure!(
        length as u64 <= MAX_READ_LENGTH,
        "a fragment would take {length} bytes, but the limit is {MAX_READ_LENGTH}; choose a smaller CHUNK_SIZE"
    );
    Ok(profile)
}
