//! `clast key export` and `clast key import`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use clast_gateway::security::{ImportOutcome, ImportedKey, KeyExport, check_time};
use clast_metadata::AccessKey;
use clast_planner::Timestamp;
use serde::Serialize;

use crate::output::{Report, ReportArguments, escape_controls};
use crate::private_file::write_private_file;

/// Keeps a request below the admin API's limit of 1 MiB, with several hundred grants per key.
const KEYS_PER_REQUEST: usize = 16;

#[derive(Args)]
pub struct KeyFileArguments {
    /// The JSON file with the keys
    file: PathBuf,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Serialize)]
struct ExportReport {
    key_count: usize,
    path: PathBuf,
}

#[derive(Serialize)]
struct ImportReport {
    exported_at: Timestamp,
    keys: Vec<ImportedKey>,
}

impl KeyFileArguments {
    pub async fn export_keys(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let export: KeyExport = client.get_report("keys/export", &[]).await?;
        // A scheduled export after a disaster must not replace the only record of a change.
        if self
            .file
            .metadata()
            .is_ok_and(|metadata| metadata.len() > 0)
        {
            for earlier in self.read_export()?.keys {
                let current = export.keys.iter().find(|key| key.id == earlier.id);
                if let Some(change) = describe_missing_change(&earlier, current) {
                    anyhow::bail!(
                        "{} has {change} {:?}, which the cluster lacks; import that file, or export to another",
                        self.file.display(),
                        earlier.id
                    );
                }
            }
        }
        write_private_file(&self.file, &serde_json::to_vec(&export)?)?;
        self.report.output.print_report(&ExportReport {
            key_count: export.keys.len(),
            path: self.file,
        })
    }

    pub async fn import_keys(self) -> anyhow::Result<()> {
        let KeyExport { exported_at, keys } = self.read_export()?;
        check_time("exported_at", Some(exported_at))?;
        let client = self.report.connection.create_client()?;
        let mut report = ImportReport {
            exported_at,
            keys: Vec::new(),
        };
        for keys in keys.chunks(KEYS_PER_REQUEST).map(Vec::from) {
            let command = KeyExport { exported_at, keys };
            let result = client.post_command("keys/import", &command).await;
            let imported_keys: Vec<ImportedKey> = result
                .with_context(|| format!("the import stopped after {} keys", report.keys.len()))?;
            report.keys.extend(imported_keys);
        }
        self.report.output.print_report(&report)
    }

    fn read_export(&self) -> anyhow::Result<KeyExport> {
        let path = self.file.display();
        let bytes = std::fs::read(&self.file).with_context(|| format!("cannot read {path}"))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{path} is not an export of keys"))
    }
}

/// Keys are never deleted, revocations are permanent and revisions increase. Returns what `current`
/// lacks of `earlier` in spite of that.
fn describe_missing_change(
    earlier: &AccessKey,
    current: Option<&AccessKey>,
) -> Option<&'static str> {
    match current {
        None => Some("the key"),
        Some(key) if key.is_permanently_revoked() => None,
        Some(_) if earlier.is_permanently_revoked() => Some("a revocation of"),
        Some(key) => (earlier.revision > key.revision).then_some("a change of"),
    }
}

impl Report for ExportReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "Exported {} keys to {}.",
            self.key_count,
            self.path.display()
        )
    }
}

impl Report for ImportReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        for key in &self.keys {
            let outcome = match key.outcome {
                ImportOutcome::Suspended => "suspended",
                ImportOutcome::Revoked => "revoked",
                ImportOutcome::Unchanged => "unchanged",
                ImportOutcome::Differs => "in use and unchanged, but the file has later settings",
                ImportOutcome::LastAdministrator => {
                    "revoked in the file, but kept as the last administrator key"
                }
            };
            let [id, description] =
                [&key.access_key, &key.description].map(|text| escape_controls(text));
            writeln!(output, "{id}\t{outcome}\t{description}")?;
        }
        if self
            .keys
            .iter()
            .any(|key| key.outcome == ImportOutcome::Suspended)
        {
            writeln!(
                output,
                "\nThe file lacks every change after {}. Revoke the keys that were revoked or rotated since, \
                 repeat the removals of grants, and then run `clast key resume --all`.",
                humantime::format_rfc3339_seconds(self.exported_at.into())
            )?;
        }
        Ok(())
    }
}
