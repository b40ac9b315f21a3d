//! RPC frames, and the messages in them whose decoding runs code of ours.

use std::fmt::Debug;

use clast_codec::{Hash, Matrix, Profile};
use clast_planner::{Generation, NodeId, Slot, Volume, VolumeId};
use clast_protocol::AuditReport;
use clast_rpc::FrameReader;
use clast_rpc::encoding::{decode, encode};
use futures::executor::block_on;
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::AsyncReadExt;

use crate::Target;

/// Frames tile a prefix of the input, wherever the boundary between two reads falls.
pub const FRAMES: Target = Target {
    name: "frames",
    build_examples: || {
        vec![
            [(1, 30, 0), (2, 0, 0), (3, 5, 2000)]
                .map(build_frame)
                .concat(),
        ]
    },
    check_input: |input| {
        let frames = read_frames(input, 0);
        let boundary = crc_fast::crc32_iscsi(input) as usize % (input.len() + 1);
        assert_eq!(read_frames(input, boundary), frames);
        assert!(input.starts_with(&frames.concat()));
        !frames.is_empty()
    },
};

/// A decoded value survives a round trip.
pub const MESSAGES: Target = Target {
    name: "messages",
    build_examples: || {
        let slots = vec![Slot::new(NodeId(1), Generation(2)); 2];
        let mut volume = Volume::new(VolumeId(1), Matrix::zero(2, 1), slots);
        volume.released.insert(512..1024);
        let report = AuditReport {
            end: 1024,
            records: Vec::new(),
            damaged: volume.released.iter().collect(),
            has_read_errors: true,
        };
        vec![
            encode(&Profile::DEFAULT),
            encode(&Hash([1; 32])),
            encode(&volume),
            encode(&report),
        ]
    },
    check_input: |input| {
        check_round_trip::<Profile>(input)
            | check_round_trip::<Hash>(input)
            | check_round_trip::<Volume<Matrix>>(input)
            | check_round_trip::<AuditReport>(input)
    },
};

pub(crate) fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(
    input: &[u8],
) -> bool {
    decode::<T>(input)
        .map(|value| assert_eq!(decode::<T>(&encode(&value)).unwrap(), value))
        .is_ok()
}

fn build_frame((kind, message_length, payload_length): (u8, usize, usize)) -> Vec<u8> {
    encode_frame(
        kind,
        300,
        7,
        [&vec![1; message_length], &vec![2; payload_length]],
    )
}

fn encode_frame(kind: u8, method_id: u16, call_id: u64, bodies: [&[u8]; 2]) -> Vec<u8> {
    let lengths = bodies.map(|body| (body.len() as u32).to_be_bytes());
    let header = [
        &[kind][..],
        &method_id.to_be_bytes(),
        &call_id.to_be_bytes(),
        lengths.as_flattened(),
    ];
    [header.concat(), bodies.concat()].concat()
}

/// Returns the re-encoded frames before the first error.
fn read_frames(input: &[u8], boundary: usize) -> Vec<Vec<u8>> {
    let (first, second) = input.split_at(boundary);
    let mut reader = FrameReader::new(first.chain(second));
    std::iter::from_fn(|| block_on(reader.read_frame()).ok())
        .map(|frame| {
            encode_frame(
                frame.kind as u8,
                frame.method_id,
                frame.call_id,
                [&frame.message, frame.payload.get_bytes()],
            )
        })
        .collect()
}
