//! Every parser on seeded mutations of valid inputs.

use clast_properties::{TARGETS, Target};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{RngSeed, TestRunner};

const HEADER_LENGTH: usize = 80;

#[derive(Clone, Debug)]
enum Mutation {
    Overwrite(Index, Vec<u8>),
    OverwriteHeader(Index, Vec<u8>),
    Insert(Index, Vec<u8>),
    Truncate(Index),
}

fn generate_mutation() -> impl Strategy<Value = Mutation> {
    let byte = prop_oneof![any::<u8>(), select(&[0, 1, 2, 0x7f, 0x80, 0xff])];
    let edit = (any::<Index>(), vec(byte, 1..9));
    prop_oneof![
        3 => edit.clone().prop_map(|(index, bytes)| Mutation::Overwrite(index, bytes)),
        3 => edit.clone().prop_map(|(index, bytes)| Mutation::OverwriteHeader(index, bytes)),
        1 => edit.prop_map(|(index, bytes)| Mutation::Insert(index, bytes)),
        1 => any::<Index>().prop_map(Mutation::Truncate),
    ]
}

fn apply_mutation(mut input: Vec<u8>, mutation: Mutation) -> Vec<u8> {
    let length = input.len();
    let (index, max_start, removed_length, inserted) = match mutation {
        Mutation::Overwrite(index, bytes) => (index, length, bytes.len(), bytes),
        Mutation::OverwriteHeader(index, bytes) => (index, HEADER_LENGTH, bytes.len(), bytes),
        Mutation::Insert(index, bytes) => (index, length, 0, bytes),
        Mutation::Truncate(index) => (index, length, length, Vec::new()),
    };
    let start = index.index(max_start.min(length) + 1);
    input.splice(start..length.min(start + removed_length), inserted);
    input
}

#[test]
fn properties_hold_for_mutations_of_valid_inputs() {
    for Target {
        name,
        build_examples,
        check_input,
    } in TARGETS
    {
        let examples = build_examples();
        assert!(examples.iter().all(|input| check_input(input)), "{name}");
        assert!(!check_input(&[]), "{name}");
        let inputs = (select(examples), vec(generate_mutation(), 1..4))
            .prop_map(|(input, mutations)| mutations.into_iter().fold(input, apply_mutation));
        let mut runner = TestRunner::new(ProptestConfig {
            cases: 5000,
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..ProptestConfig::default()
        });
        let result = runner.run(&inputs, |input| {
            check_input(&input);
            Ok(())
        });
        assert_eq!(result, Ok(()), "{name}");
    }
}
