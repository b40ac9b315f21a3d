//! Reads and damages slot files without their nodes.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use clast_codec::Profile;
use clast_metadata::ClusterView;
use clast_node::forgery::Forgery;
use clast_node::slot_header::{HEADER_LENGTH, format_file_name};
use clast_planner::{ChunkAddress, SlotIndex, Volume, VolumeId};
use clast_protocol::record::{RECORD_ALIGNMENT, Record, get_record_length};

use crate::cluster::get_data_directory;
use crate::random::choose_items;

/// The paths and contents of a node's slot files.
pub type DiskImage = Vec<(PathBuf, Bytes)>;

pub fn get_record_range(profile: Profile, address: ChunkAddress) -> Range<u64> {
    address.offset..address.offset + get_record_length(&profile, address.length as usize) as u64
}

pub fn get_holder(view: &ClusterView, volume: &Volume, index: SlotIndex) -> String {
    let node = view
        .topology()
        .get_node(volume.slots[index.as_usize()].node);
    node.map(|node| node.name.clone()).unwrap_or_default()
}

pub fn list_holders(view: &ClusterView, volume: &Volume) -> Vec<String> {
    volume
        .iter_slots()
        .map(|(index, _)| get_holder(view, volume, index))
        .collect()
}

pub fn get_slot_path(view: &ClusterView, volume: &Volume, index: SlotIndex) -> PathBuf {
    get_volume_directory(&get_holder(view, volume, index))
        .join(format_file_name(volume.get_slot_file(index)))
}

fn get_volume_directory(name: &str) -> PathBuf {
    get_data_directory(name).join("volumes")
}

/// Returns the record at `offset` of the slot file with `content`, if its CRC is valid.
pub fn parse_record(profile: Profile, content: &Bytes, offset: u64) -> Option<Record> {
    let bytes = content.slice_ref(content.get((HEADER_LENGTH + offset) as usize..)?);
    (Record::parse(&profile, &bytes).ok()).filter(|record| record.verify_crc().is_ok())
}

pub fn read_image(name: &str) -> io::Result<DiskImage> {
    let mut image = DiskImage::new();
    for entry in fs::read_dir(get_volume_directory(name))? {
        let path = entry?.path();
        image.push((path.clone(), fs::read(path)?.into()));
    }
    image.sort();
    Ok(image)
}

/// Returns the slot index and the length of each file of `volume` on the node `name`.
pub fn list_file_lengths(name: &str, volume: VolumeId) -> Vec<(usize, u64)> {
    let parse_entry = |entry: fs::DirEntry| {
        let file_name = entry.file_name().into_string().ok()?;
        let (slot, _) = (file_name.strip_prefix(&format!("{}-", volume.0))?).split_once('-')?;
        let length = entry.metadata().ok()?.len().saturating_sub(HEADER_LENGTH);
        Some((slot.parse().ok()?, length))
    };
    let entries = fs::read_dir(get_volume_directory(name))
        .into_iter()
        .flatten();
    Vec::from_iter(entries.flatten().filter_map(parse_entry))
}

/// Replaces the slot files of the stopped node `name`.
pub fn restore_image(name: &str, image: DiskImage) -> io::Result<()> {
    fs::remove_dir_all(get_volume_directory(name))?;
    fs::create_dir(get_volume_directory(name))?;
    image
        .into_iter()
        .try_for_each(|(path, content)| fs::write(path, content))
}

/// Flips one bit in `range` of record space.
pub fn flip_bit(path: &Path, range: Range<u64>) -> io::Result<()> {
    tracing::info!(?path, ?range, "flipping a bit");
    let file = File::options().read(true).write(true).open(path)?;
    let (mut byte, offset) = ([0], HEADER_LENGTH + rand::random_range(range));
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << rand::random_range(0..8))], offset)
}

/// Changes a few records in every slot file of the node `name`, by `forgery` or else by a flipped bit.
pub fn corrupt_records(profile: Profile, name: &str, forgery: Option<Forgery>) -> io::Result<()> {
    for (path, content) in read_image(name)? {
        let offsets = (0..content.len() as u64).step_by(RECORD_ALIGNMENT);
        let records = offsets.filter_map(|offset| parse_record(profile, &content, offset));
        for record in choose_items(records, rand::random_range(1..12)) {
            let range = get_record_range(profile, record.identity().address);
            let Some(forgery) = forgery else {
                flip_bit(&path, range)?;
                continue;
            };
            if let Some(bytes) =
                forgery.forge_records(profile, &content.slice_ref(record.as_bytes()))
            {
                tracing::info!(?path, ?range, ?forgery, "forging a record");
                File::options()
                    .write(true)
                    .open(&path)?
                    .write_all_at(&bytes, HEADER_LENGTH + range.start)?;
            }
        }
    }
    Ok(())
}
