//! `clast cluster recover`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use clast_recovery::{
    ObjectName, QuorumState, Recovery, RecoveryConfig, RecoveryOptions, RecoveryPlan,
    RecoveryReport,
};
use clast_rpc::{Bundle, TransportConfig};

use crate::dev::DevCluster;
use crate::output::{OutputArguments, Report, escape_controls};
use crate::server::resolve_address;
use crate::waveform_service::describe_mark;

const CLUSTER_RECOVERY_STEPS: &str = "
The lost history may have withdrawn access, so only the keys in the gateways' admin_key_file work now.
  1. Run `clast key import FILE` if you have an export. Run `clast key list`, revoke every key that must not work, and run `clast key resume --all`.
  2. Run `clast bucket anonymous-read BUCKET on` for each bucket that should be public.
  3. Run `clast bucket waveforms BUCKET on` for each bucket that /fdsnws/ should serve, and `off` for the others above.
  4. Repeat recent drains, quarantines and `clast cluster set`.";

#[derive(Args)]
pub struct RecoverArguments {
    /// Carry out the recovery. Without this option, the command only shows what it would do
    #[arg(long)]
    apply: bool,
    /// Resume service even if some data cannot be recovered from the reachable nodes, or only the absent ones may know of it. Nothing of it is deleted, and it becomes readable if its holders return
    #[arg(long, requires = "apply")]
    accept_data_loss: bool,
    /// Resume service even if only the absent nodes may know that a file is withdrawn. Such a file is readable until one of them returns
    #[arg(long, requires = "apply")]
    accept_lost_withdrawals: bool,
    /// If only the `cluster` group is lost, do not read 1/48 of all data to find space that was released after the survivor's state. The volumes that differ from that state are still read. Has no effect once a catalog shard has been recovered
    #[arg(long, requires = "apply")]
    skip_release_scan: bool,
    /// Read the manifest copies of all shards from the volumes, even where a checkpoint has them. This also compares them with the shards that have a quorum
    #[arg(long, requires = "apply")]
    ignore_checkpoints: bool,
    /// Credential bundle of any gateway, running or not; overrides --cluster
    #[arg(long, env = "CLAST_BUNDLE", value_name = "FILE", requires = "seeds")]
    bundle: Option<PathBuf>,
    /// Addresses of surviving nodes. Include those that joined shortly before the failure
    #[arg(long, alias = "seed", env = "CLAST_SEEDS", value_name = "HOST:PORT", value_delimiter = ',', requires = "bundle", value_parser = resolve_address)]
    seeds: Vec<SocketAddr>,
    /// Encrypt connections between loopback addresses too
    #[arg(long, env = "CLAST_ENCRYPT_LOOPBACK")]
    encrypt_loopback: bool,
    /// The cluster.json of a development cluster
    #[arg(long, env = "CLAST_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

impl RecoverArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let report_step = |step: &str| eprintln!("{step}");
        let recovery = Recovery::survey_cluster(self.load_config()?, report_step).await?;
        let plan = recovery.plan_recovery().await?;
        if !self.apply {
            return self.output.print_report(&plan);
        }
        let options = RecoveryOptions {
            accept_data_loss: self.accept_data_loss,
            accept_lost_withdrawals: self.accept_lost_withdrawals,
            skip_release_scan: self.skip_release_scan,
            ignore_checkpoints: self.ignore_checkpoints,
        };
        let report = recovery
            .run(options, report_step)
            .await
            .context("the recovery is unfinished; run the command again to continue it")?;
        self.output.print_report(&report)?;
        let (mut causes, mut flags) = (Vec::new(), Vec::new());
        if (report.may_lack_volumes || !report.losses.is_empty()) && !self.accept_data_loss {
            causes.push(match report.losses.is_empty() {
                true => "the absent nodes may hold volumes of which no other node has a trace",
                false => "some data cannot be recovered",
            });
            flags.push("--accept-data-loss");
        }
        if report.may_lack_withdrawals && !self.accept_lost_withdrawals {
            causes.push("only the absent nodes may know that a file is withdrawn");
            flags.push("--accept-lost-withdrawals");
        }
        ensure!(
            report.is_complete,
            "{}, so the groups stay closed; start more nodes and run the command again, or add {}",
            causes.join(", and "),
            flags.join(" ")
        );
        Ok(())
    }

    fn load_config(&self) -> anyhow::Result<RecoveryConfig> {
        let (bundle_path, seeds) = match &self.bundle {
            Some(path) => (path.clone(), self.seeds.clone()),
            None => {
                let path = self.cluster.as_deref().context(
                    "pass --bundle FILE and --seeds HOST:PORT, or --cluster FILE for a development cluster",
                )?;
                let path = std::path::absolute(path)?;
                DevCluster::open(path.parent().unwrap_or(Path::new("/")))
                    .context(
                        "--cluster works only for a development cluster; pass --bundle and --seeds",
                    )?
                    .get_gateway_access()?
            }
        };
        Ok(RecoveryConfig {
            bundle: Bundle::load(&bundle_path)?,
            seeds,
            transport: TransportConfig {
                encrypt_loopback: self.encrypt_loopback,
            },
        })
    }
}

impl Report for RecoveryPlan {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "{} nodes answered.\n", self.reachable_nodes.len())?;
        if let Some(proof) = &self.lost_history {
            writeln!(
                output,
                "The metadata is older than the slot files: {proof}.\n"
            )?;
        }
        writeln!(output, "GROUP\tVOTERS LEFT\tACTION")?;
        for group in &self.groups {
            let assessment = &group.assessment;
            let source = assessment.source.as_ref().zip(assessment.last_log_index);
            let is_lost = assessment.quorum == QuorumState::Lost || self.lost_history.is_some();
            let action = match (is_lost, source) {
                _ if group.is_unfinished => "continue the unfinished recovery".to_owned(),
                (true, Some((node, index))) => {
                    format!("restore from {node}, whose log ends at index {index}")
                }
                (true, None) => "rebuild from the slot files alone".to_owned(),
                _ => "none: it has a quorum".to_owned(),
            };
            let voters = match assessment.voters.len() {
                0 => "none".to_owned(),
                voter_count => format!("{} of {voter_count}", assessment.survivors.len()),
            };
            writeln!(output, "{}\t{voters}\t{action}", group.name)?;
        }
        for group in &self.groups {
            let (name, former_voters) = (&group.name, group.assessment.former_voters.join(", "));
            if !former_voters.is_empty() {
                writeln!(
                    output,
                    "\nEvery replica of {name} that answered is older than the removal of these voters: {former_voters}."
                )?;
            }
        }
        let groups = self.groups.iter();
        let errors = BTreeMap::from_iter(groups.flat_map(|group| &group.assessment.storage_errors));
        if !errors.is_empty() {
            writeln!(
                output,
                "\nThese nodes serve their slots, but cannot use their metadata disks:"
            )?;
        }
        for (node, cause) in errors {
            writeln!(output, "{node}\t{}", escape_controls(cause))?;
        }
        writeln!(
            output,
            "\nNothing was changed. If the missing voters can return, start them instead."
        )?;
        writeln!(
            output,
            "Otherwise add --apply, which discards their replicas permanently."
        )
    }
}

impl Report for RecoveryReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let state = if self.is_complete {
            "open"
        } else {
            "still closed"
        };
        writeln!(
            output,
            "Groups\t{} ({state})",
            self.recovered_groups.join(", ")
        )?;
        if let Some(proof) = &self.lost_history {
            writeln!(output, "Old metadata\t{proof}")?;
        }
        for (label, count) in [
            ("Nodes absent", self.absent_node_count as u64),
            ("Slot files audited", self.audited_file_count),
            ("Volumes corrected", self.updated_volumes.len() as u64),
            ("Volumes added", self.added_volumes.len() as u64),
            ("Buckets added", self.added_buckets.len() as u64),
            ("Checkpoints used", self.used_checkpoint_count),
            ("Checkpoints unusable", self.unusable_checkpoint_count),
            ("Copies scanned", self.scanned_copy_count),
            ("Manifests restored", self.restored_manifest_count),
            ("Objects checked", self.object_count),
        ] {
            writeln!(output, "{label}\t{count}")?;
        }
        if !self.unreachable_nodes.is_empty() {
            writeln!(
                output,
                "Unreachable nodes\t{}",
                self.unreachable_nodes.join(", ")
            )?;
        }
        let losses = &self.losses;
        write_names(output, "Aborted upload", &self.aborted_uploads)?;
        write_names(output, "Unreadable object", &losses.unreadable_objects)?;
        write_names(output, "Unreadable index", &losses.unindexed_objects)?;
        write_names(output, "Conflicting copies", &losses.conflicting_objects)?;
        for volume in &losses.unreadable_volumes {
            writeln!(output, "Unreadable volume\t{volume}")?;
        }
        for range in &losses.unreadable_ranges {
            let (volume, start, end) = (range.volume, range.start, range.end);
            let end = match end {
                u64::MAX => String::new(),
                end => end.to_string(),
            };
            writeln!(
                output,
                "Unreadable range\tvolume {volume}, offsets {start}..{end}; it may hold manifests"
            )?;
        }
        for volume in &self.unreconciled_volumes {
            writeln!(
                output,
                "Unreconciled volume\t{volume}; it is kept as it is until its holders return"
            )?;
        }
        if self.may_lack_volumes {
            writeln!(
                output,
                "Volumes\tmay be missing; their keys are absent until the holders return"
            )?;
        }
        if self.may_lack_withdrawals {
            writeln!(
                output,
                "Withdrawals\tmay be missing; repeat the recent ones before you resume any access"
            )?;
        }
        if losses.is_empty() {
            writeln!(output, "Losses found\tnone")?;
        }
        for key in &self.suspended.access_keys {
            writeln!(output, "Suspended key\t{}", escape_controls(key))?;
        }
        for bucket in &self.suspended.public_buckets {
            writeln!(output, "No longer public\ts3://{bucket}")?;
        }
        for (bucket, &time) in &self.suspended.scheduled_buckets {
            let time = humantime::format_rfc3339_seconds(time.into());
            writeln!(output, "Date to confirm\ts3://{bucket}: public from {time}")?;
        }
        for (bucket, &mark) in &self.waveform_marks {
            writeln!(
                output,
                "Mark to confirm\ts3://{bucket}: {}",
                describe_mark(mark)
            )?;
        }
        if self.is_complete && self.recovered_groups.iter().any(|group| group == "cluster") {
            writeln!(output, "{CLUSTER_RECOVERY_STEPS}")?;
        }
        Ok(())
    }
}

fn write_names<'a>(
    output: &mut dyn Write,
    label: &str,
    names: impl IntoIterator<Item = &'a ObjectName>,
) -> io::Result<()> {
    names
        .into_iter()
        .try_for_each(|ObjectName { bucket, key }| {
            writeln!(output, "{label}\ts3://{bucket}/{}", escape_controls(key))
        })
}
