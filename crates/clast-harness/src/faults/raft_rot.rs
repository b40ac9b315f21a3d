//! Bit flips and zeroed sectors in the files under a node's `raft` directory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rustix::fs::{SeekFrom, seek};
use tokio::time::{sleep, timeout};
use walkdir::WalkDir;

use super::inject::exclude_names;
use super::testbed::Testbed;

const SECTOR_LENGTHS: [usize; 2] = [512, 4096];
/// The start of a loopback address, as text and as a MessagePack array.
const ADDRESS_PREFIXES: [&[u8]; 2] = [b"127.", &[0x94, 127]];
const MAX_ADDRESS_LENGTH: usize = "127.255.255.255:65535".len();
const ELECTION_TIMEOUT: Duration = Duration::from_secs(25);

/// Paths by the kind of file.
type FileSet = BTreeMap<String, Vec<PathBuf>>;

impl Testbed {
    /// Damages one file of each replica of `victims`, and on half of them one file outside the replicas.
    pub fn corrupt_raft_files(&mut self, victims: &[String], rng: &mut StdRng) -> io::Result<()> {
        for name in victims {
            for (replica, files) in list_raft_files(&self.get_machine(name).get_raft_directory()) {
                if replica.is_none() && rng.random() {
                    continue;
                }
                let kinds = Vec::from_iter(files);
                let (kind, paths) = kinds
                    .choose_weighted(rng, |(kind, _)| get_weight(kind))
                    .expect("a file set is not empty");
                let path = paths.choose(rng).expect("each kind has a file");
                let Some(damage) = corrupt_file(path, rng)? else {
                    continue;
                };
                self.workload
                    .history
                    .record_note(format!("{damage} of the {kind} {}", path.display()));
                self.counts
                    .add_observations(&format!("damaged Raft files: {kind}"), 1);
                let is_leader = self.raft_groups.iter().any(|group| {
                    group.leader.as_ref() == Some(name)
                        && replica.as_ref().is_some_and(|path| group.has_replica(path))
                });
                self.counts
                    .add_observations("damaged replicas of leaders", is_leader.into());
            }
        }
        self.nodes_with_raft_rot.extend_from_slice(victims);
        Ok(())
    }

    /// Lets only `candidates` reach a quorum until they lead their groups, and then lists every key.
    /// Only a leader answers, so the state of a follower would otherwise stay unchecked.
    pub async fn query_as_leaders(&mut self, candidates: &[String]) {
        let mut eligible = candidates.to_vec();
        let groups = self.get_raft_groups().await;
        for group in &groups {
            if group.count_voters(&eligible) == 0 {
                eligible.extend(group.leader.clone());
            }
        }
        let leaders = Vec::from_iter(groups.into_iter().filter_map(|group| group.leader));
        let others = exclude_names(&self.nodes, &eligible);
        let rules = [
            self.block_links(&others, &others),
            self.block_links(&exclude_names(&leaders, &eligible), &eligible),
        ];
        let list_after_elections = async {
            loop {
                let groups = self.get_raft_groups().await;
                let count_groups = |names: &[String]| {
                    let leaders = groups.iter().filter_map(|group| group.leader.as_ref());
                    leaders.filter(|name| names.contains(name)).count()
                };
                if count_groups(&eligible) == groups.len() && self.workload.list_files(0, "").await
                {
                    return count_groups(candidates);
                }
                sleep(Duration::from_millis(250)).await;
            }
        };
        let group_count = timeout(ELECTION_TIMEOUT, list_after_elections).await;
        self.counts.add_observations(
            "groups led by a node after its Raft rot",
            group_count.unwrap_or(0),
        );
        rules.into_iter().for_each(|id| self.remove_link_rule(id));
    }
}

/// Returns the non-empty files of each replica directory, and those outside the replicas.
fn list_raft_files(raft_directory: &Path) -> BTreeMap<Option<PathBuf>, FileSet> {
    let replicas_directory = raft_directory.join("replicas");
    let mut sets = BTreeMap::<_, FileSet>::new();
    // A running node removes files during the walk.
    for entry in WalkDir::new(raft_directory)
        .sort_by_file_name()
        .into_iter()
        .flatten()
    {
        // Nothing reads the ballast, which only occupies space.
        if entry.file_name() != "ballast"
            && (entry.metadata()).is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
        {
            let replica = (entry.path().ancestors())
                .find(|path| path.parent() == Some(&replicas_directory))
                .map(Path::to_owned);
            let files = sets.entry(replica).or_default();
            let paths = files.entry(classify_file(entry.path())).or_default();
            paths.push(entry.into_path());
        }
    }
    sets
}

/// Returns the kind of a file. That of an unknown one is its name, so a new kind is damaged too.
fn classify_file(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let journal_number = (name.strip_suffix(".jnl")).and_then(|stem| stem.parse::<u64>().ok());
    let has_journal = |number| path.with_file_name(format!("{number}.jnl")).exists();
    match (journal_number, name.trim_end_matches(char::is_numeric)) {
        (Some(number), _) if has_journal(number + 1) => "sealed journal".to_owned(),
        (Some(_), _) => "active journal".to_owned(),
        (_, "") => "table".to_owned(),
        (_, "v") => "tree version".to_owned(),
        (_, stem) if stem.starts_with(".tmp") => "temporary file".to_owned(),
        (_, stem) => format!("file `{stem}`"),
    }
}

/// Favours the kinds of file that hold nearly all bytes of a real store.
fn get_weight(kind: &str) -> u32 {
    match kind {
        // A store has one only between the flushes of its two keyspaces.
        "sealed journal" => 12,
        "active journal" | "table" => 3,
        _ => 1,
    }
}

/// Flips a bit or zeroes a sector, and describes that. Returns `None` if the file or its data is gone.
fn corrupt_file(path: &Path, rng: &mut StdRng) -> io::Result<Option<String>> {
    let file = match File::options().read(true).write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    // Most of a journal is a preallocated hole.
    let mut bytes = vec![0; seek(&file, SeekFrom::Hole(0)).unwrap_or(0) as usize];
    let read_length = file.read_at(&mut bytes, 0)?;
    let Some(last_offset) = bytes[..read_length].iter().rposition(|&byte| byte != 0) else {
        return Ok(None);
    };
    // Damage at the end hits a table's trailer, or resembles a torn write of a journal.
    let min_offset = if rng.random_ratio(1, 4) {
        last_offset.saturating_sub(200)
    } else {
        0
    };
    let offset = rng.random_range(min_offset..=last_offset);
    if rng.random_ratio(2, 3) && !is_in_address(&bytes, offset) {
        let bit = rng.random_range(0..8);
        file.write_all_at(&[bytes[offset] ^ (1 << bit)], offset as u64)?;
        return Ok(Some(format!("flipped bit {bit} at offset {offset}")));
    }
    let sector_length = SECTOR_LENGTHS[rng.random_range(0..SECTOR_LENGTHS.len())];
    let start = offset - offset % sector_length;
    let range = start..(start + sector_length).min(last_offset + 1);
    file.write_all_at(&vec![0; range.len()], start as u64)?;
    Ok(Some(format!("zeroed offsets {range:?}")))
}

/// An undetected flip in a stored address would make the node connect to a socket outside the test.
fn is_in_address(bytes: &[u8], offset: usize) -> bool {
    (offset.saturating_sub(MAX_ADDRESS_LENGTH)..=offset)
        .any(|start| (ADDRESS_PREFIXES.iter()).any(|prefix| bytes[start..].starts_with(prefix)))
}
