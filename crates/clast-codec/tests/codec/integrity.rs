use clast_codec::{
    AuditProver, AuditSeed, Encoder, Matrix, Profile, RankTracker, Tag, TagKey, combine_rows,
    combine_tags, draw_matrix, split_chunk,
};
use rand::Rng;

use crate::{create_rng, draw_chunk};

const PROFILE: Profile = Profile::SMALL;
/// A slot with a dense row.
const SLOT: usize = 5;
const CHUNK_LENGTHS: [usize; 7] = [1, 256 << 10, 256 << 10, 70_001, 0, 300, 300];

#[derive(Clone)]
struct Record {
    context: Vec<u8>,
    payload: Vec<u8>,
    tag: Tag,
}

struct Fixture {
    key: TagKey,
    matrix: Matrix,
}

impl Fixture {
    fn new() -> Self {
        Self {
            key: TagKey::new(PROFILE, &[1; 32]),
            matrix: draw_matrix(PROFILE.group_layout(), &mut create_rng(0)),
        }
    }

    fn create_record(&self, chunk_index: usize, length: usize, slot: usize) -> Record {
        let symbols = split_chunk(
            PROFILE,
            &draw_chunk(length, &mut create_rng(chunk_index as u64)),
        );
        let context = format!("chunk {chunk_index}").into_bytes();
        Record {
            payload: Encoder::new(PROFILE.group_layout(), &self.matrix).encode(&symbols)[slot]
                .to_vec(),
            tag: self.key.tag_fragments(&context, &self.matrix, &symbols)[slot],
            context,
        }
    }

    fn create_batch(&self, chunk_lengths: &[usize]) -> Vec<Record> {
        chunk_lengths
            .iter()
            .enumerate()
            .map(|(index, &length)| self.create_record(index, length, SLOT))
            .collect()
    }

    fn create_forgeries(&self, chunk_index: usize, length: usize) -> Vec<(&'static str, Record)> {
        let record = self.create_record(chunk_index, length, SLOT);
        let modify_record = |modify: fn(&mut Record)| {
            let mut forgery = record.clone();
            modify(&mut forgery);
            forgery
        };
        vec![
            (
                "flipped first byte",
                modify_record(|record| record.payload[0] ^= 1),
            ),
            (
                "flipped last byte",
                modify_record(|record| *record.payload.last_mut().unwrap() ^= 0x80),
            ),
            ("flipped tag", modify_record(|record| record.tag.0[15] ^= 1)),
            (
                "zero-extended",
                modify_record(|record| record.payload.extend([0; 64])),
            ),
            (
                "truncated",
                modify_record(|record| record.payload.truncate(32)),
            ),
            (
                "other context",
                modify_record(|record| record.context.push(0)),
            ),
            (
                "zeroed",
                Record {
                    payload: vec![0; record.payload.len()],
                    tag: Tag::default(),
                    ..record.clone()
                },
            ),
            (
                "scaled",
                Record {
                    payload: combine_rows(&[2], &[&record.payload]),
                    tag: combine_tags(&[2], &[record.tag]),
                    ..record.clone()
                },
            ),
            (
                "other row",
                self.create_record(chunk_index, length, SLOT - 1),
            ),
            (
                "other chunk",
                Record {
                    context: record.context.clone(),
                    ..self.create_record(99, length, SLOT)
                },
            ),
        ]
    }

    fn verify_record(&self, row: &[u8], record: &Record) -> bool {
        self.key
            .verify_fragment(&record.context, row, &record.payload, record.tag)
    }

    fn verify_proof(&self, seed: &AuditSeed, records: &[Record], proof: &[u8]) -> bool {
        let claims = records
            .iter()
            .map(|record| (&record.context, record.payload.len()));
        self.key
            .verify_audit(seed, self.matrix.row(SLOT), claims, proof)
    }
}

fn create_proof(seed: &AuditSeed, records: &[Record]) -> Vec<u8> {
    let mut prover = AuditProver::new(seed);
    prover.add_records(&Vec::from_iter(
        records
            .iter()
            .map(|record| (&record.payload[..], record.tag)),
    ));
    prover.finish()
}

#[test]
fn recoded_fragments_verify_without_retagging() {
    let fixture = Fixture::new();
    let (slots, weights) = ([0, 4, 8], [3, 200, 77]);
    for length in CHUNK_LENGTHS {
        let helpers = slots.map(|slot| fixture.create_record(0, length, slot));
        let recoded = Record {
            context: helpers[0].context.clone(),
            payload: combine_rows(
                &weights,
                &helpers.each_ref().map(|helper| &helper.payload[..]),
            ),
            tag: combine_tags(&weights, &helpers.each_ref().map(|helper| helper.tag)),
        };
        let row = combine_rows(&weights, &slots.map(|slot| fixture.matrix.row(slot)));
        assert!(fixture.verify_record(&row, &recoded), "length {length}");
    }
}

#[test]
fn forgeries_fail_alone_and_in_an_audit() {
    let (fixture, mut rng) = (Fixture::new(), create_rng(1));
    let records = fixture.create_batch(&CHUNK_LENGTHS);
    for (index, length) in CHUNK_LENGTHS
        .into_iter()
        .enumerate()
        .filter(|&(_, length)| length > 0)
    {
        assert!(fixture.verify_record(fixture.matrix.row(SLOT), &records[index]));
        for (name, forgery) in fixture.create_forgeries(index, length) {
            assert!(
                !fixture.verify_record(fixture.matrix.row(SLOT), &forgery),
                "{name}, length {length}"
            );
            let mut polluted = records.clone();
            polluted[index] = forgery;
            let seed = AuditSeed(rng.random());
            assert!(
                !fixture.verify_proof(&seed, &polluted, &create_proof(&seed, &polluted)),
                "{name}, length {length}"
            );
        }
    }
}

#[test]
fn wrong_keys_and_malformed_rows_are_rejected() {
    let fixture = Fixture::new();
    let record = fixture.create_record(0, 1000, SLOT);
    let row = fixture.matrix.row(SLOT);
    assert!(!TagKey::new(PROFILE, &[2; 32]).verify_fragment(
        &record.context,
        row,
        &record.payload,
        record.tag
    ));
    assert!(!fixture.verify_record(&row[..3], &record));
    assert!(
        !fixture
            .key
            .verify_fragment(b"any", &[0; 4], &[0; 64], Tag::default())
    );
    assert!(
        !fixture
            .key
            .verify_audit(&AuditSeed([0; 32]), row, [(b"any", usize::MAX)], &[])
    );
}

/// Detects ignored positions, reused key material and tag bytes that depend on each other.
#[test]
fn every_payload_position_has_its_own_tag_difference() {
    const LENGTH: usize = 17_000;
    let key = TagKey::new(Profile::new(1, 1, 2, 1, 32 << 10).unwrap(), &[1; 32]);
    let matrix = Matrix::from_rows(1, [[1]]);
    let compute_tag = |payload: &[u8]| key.tag_fragments(b"context", &matrix, &[payload])[0];
    let mut payload = vec![0; LENGTH];
    let zero_tag = compute_tag(&payload);
    let mut differences = std::collections::HashSet::from([Tag::default().0]);
    let mut tracker = RankTracker::new(Tag::LENGTH);
    for position in 0..LENGTH {
        payload[position] = 1;
        let difference = combine_tags(&[1, 1], &[compute_tag(&payload), zero_tag]);
        payload[position] = 0;
        assert!(differences.insert(difference.0), "position {position}");
        tracker.insert(&difference.0);
    }
    assert_eq!(tracker.rank(), Tag::LENGTH);
}

#[test]
fn valid_batches_pass_however_they_are_added() {
    let (fixture, seed) = (Fixture::new(), AuditSeed::generate());
    for lengths in [&CHUNK_LENGTHS[..], &[3000; 70], &[]] {
        let records = fixture.create_batch(lengths);
        let mut prover = AuditProver::new(&seed);
        records
            .iter()
            .for_each(|record| prover.add_record(&record.payload, record.tag));
        let proof = prover.finish();
        assert!(proof == create_proof(&seed, &records));
        assert!(fixture.verify_proof(&seed, &records, &proof));
    }
}

#[test]
fn altered_replayed_and_incomplete_proofs_fail() {
    let (fixture, seed) = (Fixture::new(), AuditSeed([3; 32]));
    let records = fixture.create_batch(&CHUNK_LENGTHS);
    let proof = create_proof(&seed, &records);
    let fold_length = proof.len() / 8;
    let mut invalid_proofs = vec![
        create_proof(&AuditSeed([4; 32]), &records),
        create_proof(&seed, &records[..records.len() - 1]),
        create_proof(&seed, &Vec::from_iter(records.iter().rev().cloned())),
        proof[..fold_length].repeat(8),
        proof[..7 * fold_length].to_vec(),
        [&proof[..], &[0]].concat(),
        vec![0; proof.len()],
        Vec::new(),
    ];
    for position in (0..8).flat_map(|fold| [fold * fold_length, (fold + 1) * fold_length - 1]) {
        let mut altered = proof.clone();
        altered[position] ^= 1;
        invalid_proofs.push(altered);
    }
    for (index, invalid) in invalid_proofs.iter().enumerate() {
        assert!(
            !fixture.verify_proof(&seed, &records, invalid),
            "proof {index}"
        );
    }
}

/// Equal errors cancel in one fold for 1 seed in 256, so this fails if the folds are not independent.
#[test]
fn cancelling_errors_fail_for_every_seed() {
    let (fixture, mut rng) = (Fixture::new(), create_rng(2));
    let mut records = fixture.create_batch(&[100, 100]);
    records
        .iter_mut()
        .for_each(|record| record.payload[3] ^= 0x55);
    for _ in 0..3000 {
        let seed = AuditSeed(rng.random());
        assert!(!fixture.verify_proof(&seed, &records, &create_proof(&seed, &records)));
    }
}
