use std::fs;

use bytes::BufMut;
use clast_codec::draw_certified_matrix;

use super::super::reports::Slot;
use super::*;

const PROFILE: Profile = Profile::SMALL;

fn create_volume() -> Volume {
    let matrix = draw_certified_matrix(PROFILE.group_layout(), &mut rand::rng());
    let create_slot = |index| Slot {
        node: format!("node-{index}"),
        site: String::new(),
        state: "active".into(),
        damaged_bytes: 0,
        generation: 1,
        coefficients: matrix.row(index).to_vec(),
    };
    Volume {
        layout: Default::default(),
        id: 1,
        epoch: 1,
        committed_length: 512,
        released: Vec::new(),
        unreferenced: Vec::new(),
        is_unreconciled: false,
        is_finalized: false,
        owner: None,
        slots: (0..PROFILE.group_layout().slot_count())
            .map(create_slot)
            .collect(),
        transfers: Vec::new(),
    }
}

fn write_file(root: &Path, index: usize, disk: usize, write_epoch: u32, records: &[u8]) -> PathBuf {
    let machine = Machine::new(root, &format!("node-{index}"));
    let directory = machine.get_disk_directory(disk).join("volumes");
    fs::create_dir_all(&directory).unwrap();
    let mut bytes = vec![0; HEADER_WRITE_EPOCH_OFFSET];
    bytes.put_u32_le(write_epoch);
    bytes.resize(SLOT_HEADER_LENGTH, 0);
    bytes.extend(records);
    let path = directory.join(format!("1-{index}-1.slot"));
    fs::write(&path, bytes).unwrap();
    path
}

#[test]
fn path_of_a_slot_is_not_that_of_an_outdated_file_on_another_disk() {
    for [outdated_disk, disk] in [[1, 2], [2, 1]] {
        let root = tempfile::tempdir().unwrap();
        write_file(root.path(), 0, outdated_disk, 1, &[1; 1024]);
        let expected = write_file(root.path(), 0, disk, 2, &[1; 512]);
        assert_eq!(create_volume().get_slot_path(root.path(), 0), expected);
    }
}

#[test]
fn zeroed_record_needs_no_release_only_if_a_finalized_volume_has_marked_it() {
    let root = tempfile::tempdir().unwrap();
    let mut volume = create_volume();
    volume.epoch = FIRST_RECOVERED_EPOCH;
    for index in 0..volume.slots.len() {
        write_file(root.path(), index, 0, 1, &[0; 512]);
    }
    for (is_finalized, mark, is_valid) in [
        (true, 0..512, true),
        (false, 0..512, false),
        (true, 512..1024, false),
    ] {
        (volume.is_finalized, volume.unreferenced) = (is_finalized, vec![mark]);
        let result = volume.check_slot_files(root.path(), PROFILE, &mut ManifestCopies::default());
        let is_missed_release = result.map_err(|error| error.is::<MissedRelease>()).err();
        assert_eq!(is_missed_release, (!is_valid).then_some(true));
    }
}
