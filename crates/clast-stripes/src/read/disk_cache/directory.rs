//! The files of the cache, at `DIRECTORY/runs-v1/XX/KEY`. Only the gateway's user can read them.

use std::fs::{self, DirBuilder, DirEntry, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use super::run_file::get_allocated_size;
use crate::read::run::RunKey;

/// Has the version of the file format.
const ROOT_NAME: &str = "runs-v1";
const DIRECTORY_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;

pub(super) struct CacheDirectory {
    path: PathBuf,
    root: PathBuf,
}

impl CacheDirectory {
    pub fn new(path: &Path) -> Self {
        Self {
            path: path.to_owned(),
            root: path.join(ROOT_NAME),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Creates the root and makes it private. A missing parent of `path` is an error, because its
    /// disk is probably not mounted.
    pub fn prepare_root(&self) -> io::Result<()> {
        create_directory(&self.path)?;
        create_directory(&self.root)?;
        let metadata = fs::symlink_metadata(&self.root)?;
        if !metadata.is_dir() || metadata.uid() != rustix::process::geteuid().as_raw() {
            let message = format!("{ROOT_NAME} is not a directory that the gateway's user owns");
            return Err(io::Error::other(message));
        }
        fs::set_permissions(&self.root, Permissions::from_mode(DIRECTORY_MODE))
    }

    fn get_subdirectory(&self, index: u8) -> PathBuf {
        self.root.join(format!("{index:02x}"))
    }

    fn get_file_path(&self, key: RunKey) -> PathBuf {
        self.get_subdirectory(key as u8).join(format!("{key:016x}"))
    }

    pub fn open_file(&self, key: RunKey) -> io::Result<File> {
        build_options().read(true).open(self.get_file_path(key))
    }

    /// Opens the file of `key` for writing, and keeps its records if it exists.
    pub fn create_file(&self, key: RunKey) -> io::Result<File> {
        let (path, mut options) = (self.get_file_path(key), build_options());
        options.write(true).create(true).truncate(false);
        if let Some(file) = ignore_absence(options.open(&path))? {
            return Ok(file);
        }
        self.prepare_root()?;
        create_directory(&self.get_subdirectory(key as u8))?;
        options.open(path)
    }

    pub fn remove_file(&self, key: RunKey) -> io::Result<()> {
        ignore_absence(fs::remove_file(self.get_file_path(key))).map(drop)
    }

    /// Iterates over the key and allocated size of each file. Files with other names are skipped.
    pub fn iter_files(&self) -> impl Iterator<Item = io::Result<(RunKey, u64)>> {
        (0..=u8::MAX).flat_map(|index| {
            match ignore_absence(fs::read_dir(self.get_subdirectory(index))) {
                Ok(entries) => (entries.into_iter().flatten())
                    .filter_map(|entry| self.measure_entry(entry).transpose())
                    .collect(),
                Err(error) => vec![Err(error)],
            }
        })
    }

    fn measure_entry(&self, entry: io::Result<DirEntry>) -> io::Result<Option<(RunKey, u64)>> {
        let entry = entry?;
        match RunKey::from_str_radix(&entry.file_name().to_string_lossy(), 16) {
            Ok(key) if entry.path() == self.get_file_path(key) => {
                let metadata = ignore_absence(entry.metadata())?;
                Ok(metadata.map(|metadata| (key, get_allocated_size(&metadata))))
            }
            _ => Ok(None),
        }
    }
}

fn build_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    // On a damaged file system, a name can refer to a symbolic link or a FIFO.
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
    options.mode(FILE_MODE).custom_flags(flags.bits() as i32);
    options
}

fn create_directory(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(DIRECTORY_MODE).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
