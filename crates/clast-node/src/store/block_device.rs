//! Finds the block device of a file system, and the serial number of its drive, in sysfs.

use std::fs;
use std::path::Path;

use clast_planner::BlockDevice;
use rustix::fs::{major, minor};

/// The attributes with the serial number of a SCSI or SATA, an NVMe and a virtio drive, each with the
/// length of its header.
const SERIAL_ATTRIBUTES: [(&str, usize); 3] =
    [("device/vpd_pg80", 4), ("device/serial", 0), ("serial", 0)];
const MAX_SERIAL_LENGTH: usize = 128;

/// Returns `None` if the file system `device_number` has no block device, like tmpfs or ZFS. Blocks.
pub(super) fn find_block_device(device_number: u64) -> Option<BlockDevice> {
    let (major, minor) = (major(device_number), minor(device_number));
    describe_device(Path::new(&format!("/sys/dev/block/{major}:{minor}")))
}

fn describe_device(link: &Path) -> Option<BlockDevice> {
    let directory = link.canonicalize().ok()?;
    Some(BlockDevice {
        path: format!("/dev/{}", directory.file_name()?.to_str()?),
        serial_number: find_serial_number(&directory),
    })
}

/// Follows a partition to its drive, and a mapped device, such as an encrypted one, to its only source.
fn find_serial_number(directory: &Path) -> Option<String> {
    if directory.join("partition").exists() {
        return find_serial_number(directory.parent()?);
    }
    let sources = fs::read_dir(directory.join("slaves")).into_iter().flatten();
    if let [source] = &Vec::from_iter(sources.flatten())[..] {
        return find_serial_number(&source.path().canonicalize().ok()?);
    }
    SERIAL_ATTRIBUTES.iter().find_map(|&(name, header_length)| {
        let bytes = fs::read(directory.join(name)).ok()?;
        let bytes = bytes
            .get(header_length..)?
            .split(|&byte| byte == 0)
            .next()?;
        let text = str::from_utf8(bytes).ok()?.trim();
        (1..=MAX_SERIAL_LENGTH)
            .contains(&text.len())
            .then(|| text.to_owned())
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn serial_number_is_that_of_the_only_drive_below_the_device() {
        let root = tempfile::tempdir().unwrap();
        let create_parent = |name: &str| {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            path
        };
        for (name, content) in [
            ("sda/device/vpd_pg80", &b"\0\x80\0\x0c    ZL2ABC12"[..]),
            ("sda/sda1/partition", b"1\n"),
            ("nvme0n1/device/serial", b"S4EWNX0R   \n"),
            ("vda/serial", b"virtual"),
            ("vdb/serial", b""),
        ] {
            fs::write(create_parent(name), content).unwrap();
        }
        for (link, target) in [
            ("dm-0/slaves/sda1", "sda/sda1"),
            ("md0/slaves/sda", "sda"),
            ("md0/slaves/vda", "vda"),
            ("8:1", "sda/sda1"),
        ] {
            symlink(root.path().join(target), create_parent(link)).unwrap();
        }
        for (link, expected_path, expected_serial_number) in [
            ("8:1", "/dev/sda1", Some("ZL2ABC12")),
            ("dm-0", "/dev/dm-0", Some("ZL2ABC12")),
            ("nvme0n1", "/dev/nvme0n1", Some("S4EWNX0R")),
            ("vda", "/dev/vda", Some("virtual")),
            ("vdb", "/dev/vdb", None),
            ("md0", "/dev/md0", None),
        ] {
            let device = describe_device(&root.path().join(link)).unwrap();
            assert_eq!(device.path, expected_path);
            assert_eq!(device.serial_number.as_deref(), expected_serial_number);
        }
        assert_eq!(describe_device(&root.path().join("0:25")), None);
    }
}
