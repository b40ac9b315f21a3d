//! Configuration files. Their values become the defaults of the command-line parser, so each option is declared,
//! documented and validated in one place.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::{Arg, ArgAction, Command, ValueHint};
use toml::{Table, Value};

use super::paths::{check_later_items, check_path};

const CONFIG_OPTION: &str = "config";

/// Returns `parser` with defaults from the file that the command line names in `--config`, if any.
pub fn apply_config_file(parser: Command) -> anyhow::Result<Command> {
    let Ok(matches) = parser.clone().ignore_errors(true).try_get_matches() else {
        return Ok(parser);
    };
    let Some((name, Ok(Some(path)))) = matches
        .subcommand()
        .map(|(name, options)| (name, options.try_get_one::<PathBuf>(CONFIG_OPTION)))
    else {
        return Ok(parser);
    };
    let subcommand = parser
        .find_subcommand(name)
        .expect("the parser matched this subcommand")
        .clone();
    let subcommand = load_defaults(subcommand, path)
        .with_context(|| format!("configuration file {}", path.display()))?;
    Ok(parser.mut_subcommand(name, |_| subcommand))
}

fn load_defaults(mut command: Command, path: &Path) -> anyhow::Result<Command> {
    let table: Table = std::fs::read_to_string(path)?.parse()?;
    let options: Vec<Arg> = command
        .get_arguments()
        .filter(|option| option.get_id() != CONFIG_OPTION)
        .cloned()
        .collect();
    let mut seen_ids = Vec::new();
    for (key, value) in table {
        let id = key.to_ascii_lowercase().replace('-', "_");
        let Some(option) = options.iter().find(|option| option.get_id() == &id) else {
            let keys: Vec<_> = options
                .iter()
                .map(|option| option.get_id().as_str())
                .collect();
            ensure!(
                !id.contains("secret") && id != "private_key",
                "`{key}` belongs in a credential file, not in a configuration file"
            );
            bail!(
                "unknown key in `{key} = {value}`; the keys are {}",
                keys.join(", ")
            );
        };
        ensure!(
            !seen_ids.contains(&id),
            "key `{id}` is set twice, once as `{key}`"
        );
        let defaults = convert_value(option, &value, path.parent().unwrap_or(path))
            .with_context(|| format!("invalid value in `{key} = {value}`"))?;
        command = command.mut_arg(&id, |option| {
            option.required(false).default_values(defaults)
        });
        seen_ids.push(id);
    }
    Ok(command)
}

/// Converts `value` to validated command-line values. Relative paths are resolved against `base_directory`.
fn convert_value(
    option: &Arg,
    value: &Value,
    base_directory: &Path,
) -> anyhow::Result<Vec<String>> {
    let items = match value {
        Value::Array(items) if matches!(option.get_action(), ArgAction::Append) => items.as_slice(),
        value => std::slice::from_ref(value),
    };
    ensure!(!items.is_empty(), "the list is empty");
    let convert_item = |item: &Value| {
        let text = match item {
            Value::Array(_) | Value::Table(_) => bail!("expected a single value"),
            Value::String(text) if option.get_value_hint() == ValueHint::AnyPath => {
                check_path(Path::new(text), base_directory)?;
                if option.get_value_delimiter().is_some() {
                    check_later_items(text)?;
                }
                base_directory.join(text).to_string_lossy().into_owned()
            }
            Value::String(text) => text.trim().to_owned(),
            item => item.to_string(),
        };
        validate_value(option, &text)?;
        Ok(text)
    };
    items.iter().map(convert_item).collect()
}

fn validate_value(option: &Arg, text: &str) -> anyhow::Result<()> {
    let argument = Arg::new("value")
        .value_parser(option.get_value_parser().clone())
        .ignore_case(option.is_ignore_case_set());
    let Err(error) = Command::new("")
        .arg(argument)
        .try_get_matches_from(["", "--", text])
    else {
        return Ok(());
    };
    let names: Vec<_> = option
        .get_value_parser()
        .possible_values()
        .into_iter()
        .flatten()
        .map(|value| value.get_name().to_owned())
        .collect();
    Err(match std::error::Error::source(&error) {
        Some(cause) => anyhow!("{cause}"),
        None => anyhow!("expected one of {}", names.join(", ")),
    })
}
