//! What a block device transfers for a node, with both sector sizes. Mounting needs root.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use clast_planner::WriteEpoch;
use clast_protocol::{Append, IoClass};
use tempfile::TempDir;

use crate::chains::TestChain;
use crate::support::{TestNetwork, TestVolume, call_peer, create_slot_id};

const RECORD_COUNT: usize = 128;
/// About 1 MiB, as in a stripe of the default profile, and not a multiple of 4,096 bytes.
const RECORDS_PER_REQUEST: usize = 15;

/// An ext4 file system on a loop device that reads far ahead.
struct LoopDisk {
    directory: TempDir,
    device: PathBuf,
}

/// The bytes that a device has transferred.
struct Traffic {
    read_bytes: u64,
    written_bytes: u64,
}

fn run_script(directory: &Path, script: &str) -> Result<String, String> {
    let mut command = Command::new("sh");
    let output = (command
        .args(["-ec", script])
        .current_dir(directory)
        .output())
    .unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

impl LoopDisk {
    fn create(sector_length: usize) -> Self {
        let directory = TempDir::new().unwrap();
        // After `losetup --detach`, the device exists until its file system is unmounted.
        let script = format!(
            "mkdir disk
            mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 image 128M >&2
            device=$(losetup --find --show --sector-size {sector_length} image)
            trap 'losetup --detach $device' EXIT
            blockdev --setra 16384 $device
            mount $device disk
            basename $device"
        );
        let name = run_script(directory.path(), &script)
            .expect("cannot mount a loop device; run as root, or pass `--skip devices::`");
        let device = Path::new("/sys/block").join(name.trim());
        Self { directory, device }
    }

    fn run_script(&self, script: &str) -> String {
        run_script(self.directory.path(), script).unwrap()
    }

    fn read_counters(&self) -> Traffic {
        let text = fs::read_to_string(self.device.join("stat")).unwrap();
        let fields = Vec::from_iter(text.split_whitespace());
        let [read_bytes, written_bytes] =
            [2, 6].map(|index| 512 * fields[index].parse::<u64>().unwrap());
        Traffic {
            read_bytes,
            written_bytes,
        }
    }

    /// Runs `work` with no slot file in the page cache. Returns the traffic that it causes, and
    /// the bytes of slot files that it leaves in the cache.
    async fn measure_work(&self, work: impl Future<Output = ()>) -> (Traffic, u64) {
        self.run_script(
            "sync --file-system disk
            find disk -name '*.slot' -exec dd if={} iflag=nocache count=0 status=none ';'",
        );
        let start = self.read_counters();
        work.await;
        let end = self.read_counters();
        let traffic = Traffic {
            read_bytes: end.read_bytes - start.read_bytes,
            written_bytes: end.written_bytes - start.written_bytes,
        };
        let script =
            "find disk -name '*.slot' -exec fincore --bytes --noheadings --output RES {} +";
        let sizes = self.run_script(script);
        (
            traffic,
            sizes
                .split_whitespace()
                .map(|size| size.parse::<u64>().unwrap())
                .sum(),
        )
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        run_script(self.directory.path(), "umount --lazy disk").ok();
    }
}

fn check_amplification(operation: &str, device_bytes: u64, requested_bytes: u64) {
    let ratio = device_bytes as f64 / requested_bytes as f64;
    assert!(
        (1.0..=1.1).contains(&ratio),
        "{operation}: the device transferred {ratio:.2} times the requested bytes"
    );
}

async fn check_device(sector_length: usize) {
    let disk = LoopDisk::create(sector_length);
    let network = TestNetwork::new_in(&disk.directory.path().join("disk"));
    let mut chain =
        TestChain::start_local_in(network, TestVolume::new(&[262_144; RECORD_COUNT])).await;
    chain.convert_to_source(0);
    let (node, volume, slot_file) = (&chain.helpers[0], &chain.volume, create_slot_id(5, 1));
    let (row, length) = (volume.matrix.row(5), volume.get_length());
    let records = volume.encode_row(row);
    let request_length = volume.offsets[RECORDS_PER_REQUEST] as usize;

    node.open_slot(slot_file, 1, 0).await.unwrap();
    let (traffic, cached_bytes) = (disk.measure_work(async {
        for (offset, payload) in (0..)
            .step_by(request_length)
            .zip(records.chunks(request_length))
        {
            let request = Append {
                slot_file,
                write_epoch: WriteEpoch(1),
                offset,
                class: IoClass::Append,
            };
            call_peer(&chain.network.client, &node.peer, request, payload.to_vec())
                .await
                .unwrap();
        }
    }))
    .await;
    check_amplification("append", traffic.read_bytes + traffic.written_bytes, length);
    assert!(
        cached_bytes < length / 10,
        "appends cached {cached_bytes} bytes"
    );

    // Consecutive reads, as of a download, start the kernel's read-ahead.
    let (traffic, _) = (disk.measure_work(async {
        for start in (0..3).map(|index| index * request_length) {
            let range = start as u64..(start + request_length) as u64;
            let bytes = node.read_range(slot_file, range).await.unwrap();
            assert!(bytes == records[start..][..request_length]);
        }
    }))
    .await;
    check_amplification("read", traffic.read_bytes, 3 * request_length as u64);

    let mut span = volume.get_span();
    span.range = volume.offsets[3]..length;
    let audited_length = length - span.range.start;
    let audit = async {
        let (report, is_valid) = node
            .audit_span(slot_file, volume, row, span.clone())
            .await
            .unwrap();
        assert!(is_valid && report.records.len() == RECORD_COUNT - 3);
    };
    let (traffic, cached_bytes) = disk.measure_work(audit).await;
    check_amplification("audit", traffic.read_bytes, audited_length);
    assert!(
        cached_bytes < length / 10,
        "the audit cached {cached_bytes} bytes"
    );

    let (traffic, cached_bytes) = disk
        .measure_work(async { assert_eq!(chain.run_plan().await.unwrap().end, length) })
        .await;
    check_amplification("repair read", traffic.read_bytes, 2 * length);
    check_amplification("repair write", traffic.written_bytes, length);
    assert!(
        cached_bytes < length / 10,
        "the repair cached {cached_bytes} bytes"
    );
    chain.assert_restored().await;
}

#[tokio::test]
async fn device_with_512_byte_sectors_transfers_only_what_is_requested() {
    check_device(512).await;
}

#[tokio::test]
async fn device_with_4096_byte_sectors_transfers_only_what_is_requested() {
    check_device(4096).await;
}
