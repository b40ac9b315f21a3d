use clast_planner::{RangeSet, WriteEpoch};
use clast_protocol::record::get_header_length;
use clast_protocol::{MAX_DAMAGE_SEARCH_LENGTH, RecordSpan};

use crate::support::{
    FILE_HEADER_LENGTH, PROFILE, TestNetwork, TestVolume, alter_record, create_slot_id,
};

#[tokio::test]
async fn consecutive_audits_tile_the_slot_and_expose_an_altered_payload() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let volume = TestVolume::new(&[262_144, 1, 70_000].repeat(5));
    let (slot, row) = (create_slot_id(2, 1), volume.matrix.row(2));
    node.fill_slot(slot, &volume).await;
    let altered = alter_record(volume.encode_record(row, 7), get_header_length(&PROFILE));
    node.overwrite_bytes(slot, volume.offsets[7], &altered);

    let mut span = RecordSpan {
        length_limit: volume.offsets[2] + 1,
        ..volume.get_span()
    };
    let (mut offsets, mut verdicts) = (Vec::new(), Vec::new());
    while !span.range.is_empty() {
        let (report, is_valid) = node
            .audit_span(slot, &volume, row, span.clone())
            .await
            .unwrap();
        offsets.extend(
            report
                .records
                .iter()
                .map(|identity| identity.address.offset),
        );
        verdicts.push(is_valid);
        span.range.start = report.end;
    }
    assert_eq!(offsets, volume.offsets[..15]);
    assert_eq!(verdicts, [true, true, false, true, true]);
}

#[tokio::test]
async fn damage_is_reported_by_record_and_the_rest_is_proven() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let volume = TestVolume::new(&[250_000; 20]);
    let (slot, row, offsets) = (create_slot_id(2, 1), volume.matrix.row(2), &volume.offsets);
    node.fill_slot(slot, &volume).await;

    let mut reopened = TestVolume::new(&[250_000; 10]);
    reopened.add_chunk(WriteEpoch(2), 250_000);
    let (symbol_hash_index, padding_index) = (80, offsets[1] as usize - 1);
    for (offset, bytes) in [
        (offsets[0] + 5000, b"bit rot".to_vec()),
        (offsets[3] - 100, vec![0xff; 200]),
        (offsets[6], volume.encode_record(row, 5)),
        (offsets[8], volume.encode_record(volume.matrix.row(1), 8)),
        (offsets[10], reopened.encode_record(row, 10)),
        (
            offsets[12],
            alter_record(volume.encode_record(row, 12), symbol_hash_index),
        ),
        (
            offsets[14],
            alter_record(volume.encode_record(row, 14), padding_index),
        ),
    ] {
        node.overwrite_bytes(slot, offset, &bytes);
    }
    node.open_slot_file(slot)
        .set_len(FILE_HEADER_LENGTH + offsets[18] + 999)
        .unwrap();

    let (report, is_valid) = node
        .audit_span(slot, &volume, row, volume.get_span())
        .await
        .unwrap();
    let expected = [0..1, 2..4, 6..7, 8..9, 10..11, 12..13, 14..15, 18..20];
    assert_eq!(
        report.damaged,
        expected.map(|range| offsets[range.start]..offsets[range.end])
    );
    assert_eq!(
        (report.records.len(), report.end, is_valid),
        (10, offsets[20], true)
    );
}

#[tokio::test]
async fn a_record_after_a_long_hole_or_a_long_run_of_damage_is_found() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let mut volume = TestVolume::new(&[1000]);
    let slot = create_slot_id(2, 1);
    node.fill_slot(slot, &volume).await;
    let gap = volume.get_length()..MAX_DAMAGE_SEARCH_LENGTH + (4 << 20) + 512;
    volume.offsets[1] = gap.end;
    volume.add_chunk(WriteEpoch(1), 1000);
    let row = volume.matrix.row(2);
    node.overwrite_bytes(slot, gap.end, &volume.encode_record(row, 1));
    node.shut_down().await;
    let node = network.start_node("node", &[]).await;

    for is_hole in [true, false] {
        if !is_hole {
            node.overwrite_bytes(slot, gap.start, &vec![0; (gap.end - gap.start) as usize]);
        }
        let audit = node.audit_span(slot, &volume, row, volume.get_span());
        let (report, is_valid) = audit.await.unwrap();
        assert_eq!((report.records.len(), is_valid), (2, true));
        assert_eq!(report.damaged.len(), if is_hole { 1 } else { 2 });
        assert!(RangeSet::from_iter(report.damaged).iter().eq([gap.clone()]));
    }
}
