//! `clast cluster init`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::ensure;
use clap::{Args, value_parser};
use clast_authority::Authority;
use clast_codec::{LayoutKind, Profile};
use clast_gateway::AccessKeyPair;
use serde::Serialize;

use crate::output::{OutputArguments, Report};
use crate::private_file::{create_private_directory, write_private_file};
use crate::profile::{parse_profile, select_layout};

pub(super) const AUTHORITY_FILE: &str = "authority.toml";
const ADMIN_KEY_FILE: &str = "admin-key.toml";

#[derive(Args)]
pub struct InitArguments {
    /// Directory for authority.toml and admin-key.toml; it is created if absent
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// default (48 nodes or more), small (9 or more), or SYMBOLS,GROUPS,GROUP_SIZE,TOLERANCE,CHUNK_SIZE
    #[arg(long, default_value = "default", value_parser = parse_profile)]
    profile: Profile,
    /// Layout of new volumes: grid, with checks across sites, or groups [default: grid, if the profile has one]
    #[arg(long)]
    layout: Option<LayoutKind>,
    /// Number of Raft groups over which manifests are hashed, about one per 100 million files; it cannot be changed later
    #[arg(long, value_name = "COUNT", default_value_t = 32, value_parser = value_parser!(u32).range(1..=1024))]
    catalog_shards: u32,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct InitReport {
    cluster_id: String,
    authority_file: PathBuf,
    admin_key_file: PathBuf,
}

impl InitArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let layout = select_layout(self.profile, self.layout)?;
        let authority = Authority::generate(layout, self.catalog_shards)?;
        let report = InitReport {
            cluster_id: authority.parameters().cluster_id.to_string(),
            authority_file: self.directory.join(AUTHORITY_FILE),
            admin_key_file: self.directory.join(ADMIN_KEY_FILE),
        };
        for path in [&report.authority_file, &report.admin_key_file] {
            ensure!(
                !path.exists(),
                "{} exists; a new cluster needs another --dir",
                path.display()
            );
        }
        create_private_directory(&self.directory)?;
        let admin_key = toml::to_string(&AccessKeyPair::generate())?;
        write_private_file(&report.admin_key_file, &admin_key)?;
        authority.save(&report.authority_file)?;
        self.output.print_report(&report)
    }
}

impl Report for InitReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "Cluster\t{}", self.cluster_id)?;
        writeln!(output, "Authority\t{}", self.authority_file.display())?;
        writeln!(
            output,
            "Administrator key\t{}",
            self.admin_key_file.display()
        )?;
        writeln!(
            output,
            "\nBack up both files. Next, run `clast cluster issue` for each site."
        )
    }
}
