//! The state from which `clast waveform reindex` resumes. The cluster records nothing about a file whose
//! index needs no change, so only this state keeps a later run from reading it again.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, ensure};
use clast_client::Client;
use clast_waveform::ReindexOutcome;
use serde::{Deserialize, Serialize};

use crate::files::OutputFile;
use crate::object_url::ObjectUrl;

/// The outcomes of a run and of those that it has resumed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct ReindexReport {
    pub corrected_count: u64,
    pub unchanged_count: u64,
    pub current_count: u64,
    pub failed_count: u64,
}

impl ReindexReport {
    pub fn count_files(&self) -> u64 {
        self.corrected_count + self.unchanged_count + self.current_count + self.failed_count
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    url: String,
    /// Every key up to this one is finished or in `failed_keys`.
    pub last_key: String,
    pub failed_keys: BTreeSet<String>,
    report: ReindexReport,
}

impl Checkpoint {
    pub fn new(url: &ObjectUrl) -> Self {
        Self {
            url: url.to_string(),
            ..Self::default()
        }
    }

    /// The access key identifies the cluster, so a run can resume at another gateway.
    pub fn get_default_path(client: &Client, url: &ObjectUrl) -> anyhow::Result<PathBuf> {
        let directory = (env::var_os("XDG_STATE_HOME").map(PathBuf::from))
            .filter(|directory| directory.is_absolute())
            .or_else(|| Some(env::home_dir()?.join(".local/state")))
            .context("there is no home directory; pass --checkpoint FILE")?;
        let identity = format!("{} {url}", client.config().access_key);
        let hash = clast_codec::hash_symbol(identity.as_bytes());
        Ok(directory.join(format!("clast/reindex-{}.json", hex::encode(&hash.0[..8]))))
    }

    /// Returns the checkpoint in `path`, or a new one if that file is absent or empty.
    pub fn load(path: &Path, url: &ObjectUrl) -> anyhow::Result<Self> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read the checkpoint {path:?}"))?,
        };
        if bytes.is_empty() {
            return Ok(Self::new(url));
        }
        let checkpoint: Self = serde_json::from_slice(&bytes).with_context(|| {
            format!("{path:?} is not a checkpoint; delete it or pass another --checkpoint")
        })?;
        ensure!(
            checkpoint.url == url.to_string(),
            "the checkpoint {path:?} is for {}, not for {url}",
            checkpoint.url
        );
        Ok(checkpoint)
    }

    /// Replaces the file `path` atomically.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let write_file = || {
            let file = OutputFile::create(path)?;
            file.as_file().write_all(&serde_json::to_vec(self)?)?;
            anyhow::Ok(file.persist()?)
        };
        write_file().with_context(|| format!("cannot write {path:?}; pass another --checkpoint"))
    }

    pub fn get_report(&self) -> ReindexReport {
        self.report
    }

    /// Records the `outcome` of `key`, which is `None` for a failure. New keys must ascend.
    pub fn record_outcome(&mut self, key: String, outcome: Option<ReindexOutcome>) {
        self.failed_keys.remove(&key);
        match outcome {
            Some(ReindexOutcome::Current) => self.report.current_count += 1,
            Some(ReindexOutcome::Unchanged) => self.report.unchanged_count += 1,
            Some(ReindexOutcome::Corrected) => self.report.corrected_count += 1,
            None => drop(self.failed_keys.insert(key.clone())),
        }
        self.report.failed_count = self.failed_keys.len() as u64;
        if key > self.last_key {
            self.last_key = key;
        }
    }
}
