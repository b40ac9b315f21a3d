//! Decides which directory holds the Raft store. Every function blocks.
//!
//! While the store is outside the data directories, each of them has a record of where it is, so
//! that it is found when `--metadata-directory` is changed or removed. A copy beside the disk list
//! identifies the empty mount point of the metadata disk while no data disk is mounted either.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clast_raft::SpaceUsage;
use serde::{Deserialize, Serialize};

use super::relocation::{
    PendingMove, move_store, remove_obsolete_sources, report_partial_copies, set_store_aside,
};
use crate::store::disk;
use crate::store::mount::find_mount_point;

pub(super) const STORE_NAME: &str = "raft";
const WRITE_CHECK_FILE_NAME: &str = "write-check";
pub(super) const RECORD_FILE_NAME: &str = "metadata-directory.toml";
/// Ends a loop of symbolic links, like the kernel's limit.
const MAX_LINK_COUNT: usize = 40;

/// Why the Raft store has no directory.
#[derive(Debug, thiserror::Error)]
pub enum LocationError {
    #[error("metadata directory {} is locked by another process; each node needs its own", .0.display())]
    Locked(PathBuf),
    #[error("cannot use metadata directory {}: {}", .0.display(), .1)]
    Unusable(PathBuf, io::Error),
    #[error("cannot read {}, which locates the metadata store: {}", .0.display(), .1)]
    UnreadableRecord(PathBuf, io::Error),
    #[error("the metadata disk did not answer within {0:?}")]
    Timeout(Duration),
    #[error(
        "{} is not mounted; mount it, or restart the node with another --metadata-directory",
        .0.display()
    )]
    Unmounted(PathBuf),
    #[error(
        "found two metadata stores, {} and {}; keep the one that this node last used{}, move the \
         other out of its directory, and start the node again; if only the other has a replica of \
         some group in `replicas`, move that replica into the kept store first",
        first.display(),
        second.display(),
        recorded.as_ref().map(|path| format!(" (in {})", path.display())).unwrap_or_default()
    )]
    TwoStores {
        first: PathBuf,
        second: PathBuf,
        recorded: Option<PathBuf>,
    },
    #[error(
        "{} is inside the metadata store {}; choose a directory outside it",
        directory.display(),
        store.display()
    )]
    InsideStore { directory: PathBuf, store: PathBuf },
    #[error("the metadata store may be on a disk that is not in use; restore that disk")]
    AbsentDirectory,
    #[error("cannot move the metadata store from {} to {}: {error}", from.display(), to.display())]
    Move {
        from: PathBuf,
        to: PathBuf,
        error: io::Error,
    },
}

impl LocationError {
    /// Whether the disk is at fault, and not the configuration.
    pub(super) fn is_disk_failure(&self) -> bool {
        use io::ErrorKind::{AlreadyExists, InvalidInput, NotADirectory, PermissionDenied};
        match self {
            Self::Locked(_)
            | Self::TwoStores { .. }
            | Self::InsideStore { .. }
            | Self::Move { .. } => false,
            Self::Unusable(_, error) => !matches!(
                error.kind(),
                AlreadyExists | InvalidInput | NotADirectory | PermissionDenied
            ),
            Self::UnreadableRecord(..)
            | Self::Timeout(_)
            | Self::Unmounted(_)
            | Self::AbsentDirectory => true,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Record {
    directory: PathBuf,
    mount_point: PathBuf,
    /// The directory from which the store is being moved.
    move_source: Option<PathBuf>,
}

/// What else decides whether a directory may be used.
#[derive(Clone, Default)]
pub(super) struct SearchOptions {
    /// The copy of the record that is on none of the node's disks.
    pub record_path: Option<PathBuf>,
    /// Whether a data directory is missing, hung or failed.
    pub has_closed_directory: bool,
    /// The absolute paths of such directories.
    pub closed_directories: Vec<PathBuf>,
    /// Whether this process has had a store. It then creates none, and uses none that an unmount has revealed.
    pub has_had_store: bool,
}

pub(super) struct Location {
    /// The directory that has, or gets, the subdirectory `STORE_NAME`.
    pub parent: PathBuf,
    /// The directory from which the store has to be moved first.
    source: Option<PathBuf>,
    data_directories: Vec<PathBuf>,
    record_path: Option<PathBuf>,
    _locks: Vec<File>,
}

impl Location {
    /// Chooses `configured`, or else one of `data_directories`, which the caller has locked.
    pub fn choose(
        configured: Option<&Path>,
        data_directories: Vec<PathBuf>,
        options: &SearchOptions,
    ) -> Result<Self, LocationError> {
        let data_directories =
            Vec::from_iter(data_directories.iter().map(|path| resolve_path(path)));
        // A closed directory may hang, so its path is not resolved.
        let is_closed = |path: &Path| {
            let paths = [
                std::path::absolute(path).unwrap_or_default(),
                resolve_path(path),
            ];
            (options.closed_directories.iter())
                .any(|closed| paths.iter().any(|path| path.starts_with(closed)))
        };
        let is_on_closed_disk = configured.is_some_and(is_closed);
        let configured = configured.map(resolve_path);
        let (mut records, mut read_error) = (Vec::new(), None);
        for path in &data_directories {
            match read_record(&path.join(RECORD_FILE_NAME)) {
                Ok(record) => records.extend(record),
                Err(error) => read_error = Some(error),
            }
        }
        // Only that record may name the store, and a new store would then be a second one.
        if let Some(error) = read_error
            && records.is_empty()
            && !configured.as_deref().is_some_and(has_store)
        {
            return Err(error);
        }
        // An unreadable mount point hides no store while its disk is not mounted.
        let is_unmounted = |record: &Record| {
            !find_mount_point(&record.directory).starts_with(&record.mount_point)
                && (options.has_had_store || !has_visible_store(&record.directory))
        };
        let recorded = (records.iter())
            .filter(|record| record.move_source.is_some() || !is_unmounted(record))
            .flat_map(|record| std::iter::once(&record.directory).chain(&record.move_source));
        let mut candidates = Vec::new();
        for path in configured.iter().chain(recorded).chain(&data_directories) {
            if !candidates.contains(path) {
                candidates.push(path.clone());
            }
        }
        check_nesting(&candidates)?;
        if let Some(path) = &configured {
            // The state directory need not be accessible.
            let copy = (options.record_path.as_deref()).and_then(|path| read_record(path).ok()?);
            let record = (records.iter().chain(&copy)).find(|record| record.directory == *path);
            let may_create = !options.has_had_store
                && !is_on_closed_disk
                && (record.is_some() || !data_directories.is_empty());
            if let Some(record) = record.filter(|record| is_unmounted(record)) {
                return Err(LocationError::Unmounted(record.mount_point.clone()));
            }
            if !may_create && !has_store(path) {
                return Err(LocationError::AbsentDirectory);
            }
            disk::create_directory(path)
                .map_err(|error| LocationError::Unusable(path.clone(), error))?;
        }
        let locks = (candidates.iter())
            .filter(|path| !data_directories.contains(path) && path.is_dir())
            .map(|path| lock_directory(path))
            .collect::<Result<_, _>>()?;
        let current = find_only_store(&candidates, &records)?;
        // A new store would be a second one once a missing, hung or failed disk works again.
        let may_be_elsewhere =
            options.has_had_store || (configured.is_none() && options.has_closed_directory);
        if current.is_none() && may_be_elsewhere {
            return Err(LocationError::AbsentDirectory);
        }
        remove_obsolete_sources(&candidates);
        report_partial_copies(&candidates);
        if let (None, Some(record)) = (&current, records.first()) {
            tracing::error!(directory = %record.directory.display(),
                "the metadata store is gone from its directory; this node rejoins with an empty one");
        }
        let parent = configured
            .or_else(|| choose_data_directory(&data_directories, current.as_ref()))
            .ok_or_else(|| {
                LocationError::Unusable(STORE_NAME.into(), io::ErrorKind::NotFound.into())
            })?;
        Ok(Self {
            source: current.filter(|current| *current != parent),
            parent,
            data_directories,
            record_path: options.record_path.clone(),
            _locks: locks,
        })
    }

    /// Fails unless a synced write to `parent` succeeds.
    pub fn check_writable(&self) -> Result<(), LocationError> {
        let path = self.parent.join(WRITE_CHECK_FILE_NAME);
        (disk::create_file(&path, &[0]).and_then(|()| disk::remove_file(&path)))
            .map_err(|error| LocationError::Unusable(self.parent.clone(), error))
    }

    /// Returns the index of `parent` among the data directories. Does not block.
    pub fn find_data_directory(&self) -> Option<usize> {
        (self.data_directories.iter()).position(|path| *path == self.parent)
    }

    /// Moves the store to `parent` if it is elsewhere.
    pub fn move_store(&self) -> Result<(), LocationError> {
        self.source.iter().try_for_each(|source| {
            // After a crash, the setting may name neither of the two directories.
            self.store_records(Some(source));
            move_store(source, &self.parent).map_err(|error| LocationError::Move {
                from: source.clone(),
                to: self.parent.clone(),
                error,
            })
        })
    }

    /// Brings each record up to date. The next start repeats a failed write.
    pub fn write_records(&self) {
        self.store_records(None);
    }

    fn store_records(&self, move_source: Option<&PathBuf>) {
        let is_outside = |path: &PathBuf| !self.data_directories.contains(path);
        let record =
            (is_outside(&self.parent) || move_source.is_some_and(is_outside)).then(|| Record {
                directory: self.parent.clone(),
                mount_point: find_mount_point(&self.parent).to_owned(),
                move_source: move_source.filter(|path| is_outside(path)).cloned(),
            });
        let paths = (self.data_directories.iter()).map(|path| path.join(RECORD_FILE_NAME));
        for path in paths.chain(self.record_path.clone()) {
            let result = match &record {
                _ if read_record(&path).is_ok_and(|stored| stored == record) => Ok(()),
                Some(record) => (toml::to_string(record).map_err(io::Error::other))
                    .and_then(|text| disk::create_file(&path, text.as_bytes())),
                None => disk::remove_file(&path),
            };
            if let Err(error) = result {
                tracing::warn!(path = %path.display(), %error, "cannot record the metadata directory");
            }
        }
    }
}

/// A directory that only has the name of a store, such as an empty one, is not a store.
fn has_store(parent: &Path) -> bool {
    clast_raft::is_host_directory(&parent.join(STORE_NAME))
}

/// Unlike [`has_store`], this is false if `parent` cannot be read.
fn has_visible_store(parent: &Path) -> bool {
    parent.join(STORE_NAME).is_dir() && has_store(parent)
}

/// Fails if one of `candidates` is inside a store, because a move would copy and delete it.
fn check_nesting(candidates: &[PathBuf]) -> Result<(), LocationError> {
    let moves = PendingMove::list_moves(candidates);
    let sources = moves.iter().map(|pending| &pending.source_parent);
    for parent in (candidates.iter().filter(|path| has_store(path))).chain(sources) {
        let store = resolve_path(&parent.join(STORE_NAME));
        if let Some(directory) = candidates.iter().find(|path| path.starts_with(&store)) {
            let directory = directory.clone();
            return Err(LocationError::InsideStore { directory, store });
        }
    }
    Ok(())
}

/// Completes or undoes an interrupted move, and returns the one of `candidates` that has the store.
/// Nothing proves which of two used stores is current, so they are an error.
fn find_only_store(
    candidates: &[PathBuf],
    records: &[Record],
) -> Result<Option<PathBuf>, LocationError> {
    let moves = PendingMove::list_moves(candidates);
    set_unused_stores_aside(candidates, &moves)?;
    let parents = Vec::from_iter(candidates.iter().filter(|path| has_store(path)));
    let current = parents.first().copied();
    let uncommitted_moves =
        (moves.iter()).filter(|pending| !parents.iter().any(|path| pending.is_committed_in(path)));
    let mut stores = (parents.iter().map(|parent| parent.join(STORE_NAME)))
        .chain(uncommitted_moves.map(PendingMove::get_source_path));
    if let Some(first) = stores.next()
        && let Some(second) = stores.find(|path| resolve_path(path) != resolve_path(&first))
    {
        return Err(LocationError::TwoStores {
            first,
            second,
            recorded: (records
                .first()
                .filter(|record| record.move_source.is_none()))
            .map(|record| record.directory.clone()),
        });
    }
    for pending in &moves {
        match current {
            Some(parent) if pending.is_committed_in(parent) => pending.delete_source(parent),
            _ => pending.undo_move(candidates),
        }
        .map_err(|error| LocationError::Unusable(pending.get_source_path(), error))?;
    }
    let restored = moves.first().map(|pending| &pending.source_parent);
    Ok(current.or(restored).cloned())
}

/// Renames each store that has never had a replica, if another one remains. A node creates such a
/// store when it is started without the directory of its real one.
fn set_unused_stores_aside(
    candidates: &[PathBuf],
    moves: &[PendingMove],
) -> Result<(), LocationError> {
    let get_store = |parent: &Path| resolve_path(&parent.join(STORE_NAME));
    let is_unused = |parent: &Path| {
        clast_raft::is_unused_host_directory(&get_store(parent))
            && !moves.iter().any(|pending| pending.is_committed_in(parent))
    };
    let parents = candidates.iter().filter(|path| has_store(path));
    let Some(kept) = parents.clone().min_by_key(|parent| is_unused(parent)) else {
        return Ok(());
    };
    for parent in parents.filter(|parent| is_unused(parent) && get_store(parent) != get_store(kept))
    {
        set_store_aside(parent).map_err(|error| LocationError::Unusable(parent.clone(), error))?;
    }
    Ok(())
}

/// Returns the canonical form of `path`, which need not exist, and neither need the target of a link.
fn resolve_path(path: &Path) -> PathBuf {
    let mut path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
    for _ in 0..MAX_LINK_COUNT {
        let follow_link = |prefix: &Path| {
            let target = prefix.read_link().ok().filter(|_| !prefix.exists())?;
            let mut resolved = prefix.parent()?.join(target);
            resolved.extend(path.strip_prefix(prefix).ok()?);
            Some(resolved)
        };
        match path.ancestors().find_map(follow_link) {
            Some(resolved) => path = resolved,
            None => break,
        }
    }
    let resolve_prefix = |prefix: &Path| {
        let mut resolved = prefix.canonicalize().ok()?;
        resolved.extend(path.strip_prefix(prefix).ok()?);
        Some(resolved)
    };
    path.ancestors()
        .find_map(resolve_prefix)
        .unwrap_or_else(|| path.clone())
}

/// Returns `None` if the file at `path` is absent or damaged.
fn read_record(path: &Path) -> Result<Option<Record>, LocationError> {
    let text = match fs::read_to_string(path) {
        Ok(text) => text,
        Err(error) if disk::classify_error(&error) == disk::FaultKind::Failure => return Ok(None),
        Err(error) => return Err(LocationError::UnreadableRecord(path.to_owned(), error)),
    };
    let record = toml::from_str(&text).inspect_err(
        |error| tracing::error!(path = %path.display(), %error, "ignoring a damaged file"),
    );
    Ok(record.ok())
}

fn lock_directory(path: &Path) -> Result<File, LocationError> {
    let to_error = |error| LocationError::Unusable(path.to_owned(), error);
    let handle = File::open(path).map_err(to_error)?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => Err(LocationError::Locked(path.to_owned())),
        Err(TryLockError::Error(error)) => Err(to_error(error)),
    }
}

/// The store stays in its `current` data directory, unless that disk is full and another has room.
fn choose_data_directory(directories: &[PathBuf], current: Option<&PathBuf>) -> Option<PathBuf> {
    let measure_directory = |path: &Path| SpaceUsage::measure_directory(path).ok();
    let usage = current.and_then(|parent| measure_directory(&parent.join(STORE_NAME)));
    let current = current.filter(|parent| directories.contains(parent));
    let has_room = |path: &&PathBuf| {
        measure_directory(path).is_some_and(|disk| disk.can_hold(&usage.unwrap_or_default()))
    };
    (current.filter(|_| !usage.is_some_and(|usage| usage.is_full())))
        .or_else(|| directories.iter().find(has_room))
        .or(current)
        .or(directories.first())
        .cloned()
}
