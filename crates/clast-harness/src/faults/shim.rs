//! The harness's side of `shim.c`: disk errors, clock offsets and power loss.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use bytes::Buf;
use rand::Rng;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use walkdir::WalkDir;

const UNDO_HEADER_LENGTH: usize = 24;
const CONTROL_LENGTH: usize = 8 * (ControlField::MountsFirstDisk as usize + 1);
/// The disks of a node that has several.
pub(super) const DISK_COUNT: usize = 3;
/// The entry that makes the library show a disk's directory as a mount point.
const MOUNT_MARKER: &str = "lost+found";
const UNMOUNTED_EXTENSION: &str = "unmounted";

/// The fields of `struct control`, in order.
#[derive(Clone, Copy)]
pub(super) enum ControlField {
    ClockOffsetSeconds,
    WriteErrno,
    SyncErrno,
    ReadErrno,
    SparesRaftStore,
    DiskCount,
    FaultyDisk,
    DiskDelayMs,
    DiskWriteErrno,
    BadInode,
    BadOffset,
    BadSectorDelayMs,
    BadSectorMask,
    DiskErrno,
    OpenErrno,
    MountsFirstDisk,
}

/// What a power loss has undone.
#[derive(Debug, Default)]
pub(super) struct LossCounts {
    pub slot_write_count: usize,
    pub raft_write_count: usize,
    pub entry_count: usize,
}

/// Compiles the library into `directory` and returns its path.
pub(super) fn compile_shim(directory: &Path) -> anyhow::Result<PathBuf> {
    let (source, library) = (directory.join("shim.c"), directory.join("shim.so"));
    fs::write(&source, include_str!("shim.c"))?;
    run_program(
        Command::new("cc")
            .args(["-O1", "-shared", "-fPIC", "-o"])
            .args([&library, &source])
            .args(["-ldl", "-pthread"]),
    )?;
    Ok(library)
}

fn run_program(command: &mut Command) -> anyhow::Result<()> {
    let output = command
        .output()
        .with_context(|| format!("cannot start {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

/// The disk and the clock of one server.
pub(super) struct Machine {
    pub data_directory: PathBuf,
    state_directory: PathBuf,
}

impl Machine {
    pub fn new(cluster_directory: &Path, name: &str) -> Self {
        Self {
            data_directory: cluster_directory.join("data").join(name),
            state_directory: cluster_directory.join("shim").join(name),
        }
    }

    /// Creates the control file, which must precede the server's first start.
    pub fn create_control_file(&self) -> io::Result<()> {
        fs::create_dir_all(&self.state_directory)?;
        fs::write(self.state_directory.join("control"), [0; CONTROL_LENGTH])
    }

    pub fn set_control(&self, field: ControlField, value: i64) -> io::Result<()> {
        let file = File::options()
            .write(true)
            .open(self.state_directory.join("control"))?;
        file.write_all_at(&value.to_ne_bytes(), 8 * field as u64)
    }

    pub fn get_control(&self, field: ControlField) -> io::Result<i64> {
        let bytes = fs::read(self.state_directory.join("control"))?;
        Ok((&bytes[8 * field as usize..]).get_i64_ne())
    }

    /// Further disks are inside the first, so that a fault of the whole machine covers them.
    pub fn get_disk_directory(&self, index: usize) -> PathBuf {
        match index {
            0 => self.data_directory.clone(),
            _ => self.data_directory.join(format!("disk-{index}")),
        }
    }

    /// Returns where the files of the disk `index` are while it is unmounted.
    pub fn get_unmounted_directory(&self, index: usize) -> PathBuf {
        self.get_disk_directory(index)
            .with_extension(UNMOUNTED_EXTENSION)
    }

    /// Leaves an empty directory in place of a disk. Open files keep working, as after a lazy unmount.
    pub fn unmount_disk(&self, index: usize) -> io::Result<()> {
        fs::create_dir(self.get_unmounted_directory(index))?;
        self.exchange_directories(index)
    }

    /// Undoes [`Self::unmount_disk`], and returns the files that were created in the mount point.
    pub fn remount_disk(&self, index: usize) -> io::Result<Vec<PathBuf>> {
        self.exchange_directories(index)?;
        self.record_entries(&self.get_disk_directory(index))?;
        let mount_point = self.get_unmounted_directory(index);
        let entries = WalkDir::new(&mount_point)
            .min_depth(1)
            .into_iter()
            .flatten();
        let paths = entries.map(walkdir::DirEntry::into_path).collect();
        fs::remove_dir_all(mount_point)?;
        Ok(paths)
    }

    /// Mounts an empty disk in place of a further disk, whose files are deleted.
    pub fn replace_disk(&self, index: usize) -> io::Result<()> {
        let directory = self.get_unmounted_directory(index);
        fs::create_dir_all(directory.join(MOUNT_MARKER))?;
        self.exchange_directories(index)?;
        fs::remove_dir_all(directory)
    }

    fn exchange_directories(&self, index: usize) -> io::Result<()> {
        let (mounted, unmounted) = (
            self.get_disk_directory(index),
            self.get_unmounted_directory(index),
        );
        Ok(renameat_with(
            CWD,
            mounted,
            CWD,
            unmounted,
            RenameFlags::EXCHANGE,
        )?)
    }

    /// Copies the data directory of a stopped or paused server.
    pub fn save_image(&self) -> anyhow::Result<()> {
        run_program(
            Command::new("cp")
                .args(["-aT", "--sparse=auto"])
                .arg(&self.data_directory)
                .arg(self.get_image_path()),
        )
    }

    /// Replaces the data directory of a stopped server with the saved image, which counts as synced.
    pub fn restore_image(&self) -> io::Result<()> {
        self.wipe_disk()?;
        fs::rename(self.get_image_path(), &self.data_directory)?;
        self.record_entries(&self.data_directory)
    }

    /// Like [`Self::restore_image`], but keeps the current slot files.
    pub fn restore_raft_directory(&self) -> io::Result<()> {
        let directory = self.get_raft_directory();
        fs::remove_dir_all(&directory)?;
        fs::rename(self.get_image_path().join("raft"), &directory)?;
        fs::remove_dir_all(self.get_image_path())?;
        self.record_entries(&directory)
    }

    /// Replaces the replicas of a stopped server that `is_selected` with those of the saved image.
    pub fn restore_replicas(&self, is_selected: impl Fn(&Path) -> bool) -> io::Result<()> {
        let directory = self.get_raft_directory().join("replicas");
        let list_replicas = |directory: &Path| {
            let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
            let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
            paths.retain(|path| is_selected(path));
            io::Result::Ok(paths)
        };
        list_replicas(&directory)?
            .iter()
            .try_for_each(fs::remove_dir_all)?;
        for path in list_replicas(&self.get_image_path().join("raft/replicas"))? {
            fs::rename(&path, directory.join(path.file_name().unwrap_or_default()))?;
        }
        fs::remove_dir_all(self.get_image_path())?;
        self.record_entries(&directory)
    }

    pub fn get_raft_directory(&self) -> PathBuf {
        self.data_directory.join("raft")
    }

    /// Deletes the data directory of a stopped server.
    pub fn wipe_disk(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.data_directory)?;
        self.remove_state_files("undo-")?;
        self.remove_state_files("entries-")
    }

    /// Undoes unsynced changes of a killed server: all of them, or with `is_partial` a random part,
    /// which can end in a torn write.
    pub fn drop_unsynced_writes(
        &self,
        is_partial: bool,
        rng: &mut impl Rng,
    ) -> io::Result<LossCounts> {
        let mut counts = LossCounts::default();
        let mut directories = Vec::from_iter(
            self.data_directory
                .exists()
                .then(|| self.data_directory.clone()),
        );
        while let Some(directory) = directories.pop() {
            let synced_names =
                fs::read_to_string(self.get_entries_path(&directory)).unwrap_or_default();
            for entry in fs::read_dir(&directory)? {
                let entry = entry?;
                let (path, metadata) = (entry.path(), entry.metadata()?);
                // An unmount syncs its disk, and the server did not create the mount points.
                if path.extension() == Some(UNMOUNTED_EXTENSION.as_ref()) {
                    continue;
                }
                let is_permanent = path.ends_with(MOUNT_MARKER)
                    || (1..DISK_COUNT).any(|index| path == self.get_disk_directory(index));
                let is_lost = !is_permanent
                    && synced_names.lines().all(|name| entry.file_name() != name)
                    && (!is_partial || rng.random());
                counts.entry_count += usize::from(is_lost);
                match (is_lost, metadata.is_dir()) {
                    (true, true) => fs::remove_dir_all(path)?,
                    (true, false) => fs::remove_file(path)?,
                    (false, true) => directories.push(path),
                    (false, false) => {
                        let log_path = self
                            .state_directory
                            .join(format!("undo-{}", metadata.ino()));
                        let log = fs::read(log_path).unwrap_or_default();
                        let write_count = undo_writes(&path, &log, is_partial, rng)?;
                        if directory.ends_with("volumes") {
                            counts.slot_write_count += write_count;
                        } else {
                            counts.raft_write_count += write_count;
                        }
                    }
                }
            }
        }
        self.remove_state_files("undo-")?;
        self.record_entries(&self.data_directory)?;
        Ok(counts)
    }

    /// Marks every entry below `path` as synced.
    fn record_entries(&self, path: &Path) -> io::Result<()> {
        if !path.is_dir() {
            return Ok(());
        }
        let mut names = Vec::new();
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            names.push(entry.file_name().to_string_lossy().into_owned());
            self.record_entries(&entry.path())?;
        }
        fs::write(self.get_entries_path(path), names.join("\n"))
    }

    fn remove_state_files(&self, prefix: &str) -> io::Result<()> {
        for entry in fs::read_dir(&self.state_directory)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(prefix) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    fn get_entries_path(&self, directory: &Path) -> PathBuf {
        let relative_path = &directory.to_string_lossy()[self.data_directory.as_os_str().len()..];
        self.state_directory
            .join(format!("entries-{}", relative_path.replace('/', "%")))
    }

    fn get_image_path(&self) -> PathBuf {
        self.state_directory.join("image")
    }
}

/// Applies the last records of the undo `log` to `path` in reverse, and returns their number.
fn undo_writes(
    path: &Path,
    mut log: &[u8],
    is_partial: bool,
    rng: &mut impl Rng,
) -> io::Result<usize> {
    let mut records = Vec::new();
    while log.len() >= UNDO_HEADER_LENGTH {
        let (file_length, offset, byte_count) =
            (log.get_u64_ne(), log.get_u64_ne(), log.get_u64_ne());
        // A record is incomplete only if the server was killed before the write that it describes.
        let Some(bytes) = log.split_off(..byte_count as usize) else {
            break;
        };
        records.push((file_length, offset, bytes));
    }
    let kept_count = if is_partial {
        rng.random_range(0..=records.len())
    } else {
        0
    };
    let file = File::options().write(true).open(path)?;
    for (index, &(mut file_length, offset, bytes)) in
        records.iter().enumerate().skip(kept_count).rev()
    {
        let mut kept_length = 0;
        if is_partial && index == kept_count {
            let current_length = file.metadata()?.len();
            if current_length > file_length {
                file_length = rng.random_range(file_length..current_length);
            } else if current_length == file_length {
                // A sector is written atomically.
                let end = (offset + rng.random_range(0..=bytes.len() as u64)) / 512 * 512;
                kept_length = end.saturating_sub(offset);
            }
        }
        file.write_all_at(&bytes[kept_length as usize..], offset + kept_length)?;
        file.set_len(file_length)?;
    }
    Ok(records.len() - kept_count)
}
