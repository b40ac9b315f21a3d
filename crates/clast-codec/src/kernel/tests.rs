//! Every supported kernel against a bitwise oracle that shares no table with it.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

fn multiply_bitwise(left: u8, right: u8) -> u8 {
    let mut product = 0u16;
    for bit in 0..8 {
        product ^= u16::from(right >> bit & 1) * (u16::from(left) << bit);
    }
    for bit in (8..15).rev() {
        product ^= (product >> bit & 1) * (0x11B << (bit - 8));
    }
    product as u8
}

fn draw_bytes(length: usize, rng: &mut impl Rng) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill(&mut bytes[..]);
    bytes
}

/// Checks a product at random alignments, and that the bytes around each output are unchanged.
fn check_product(input_count: usize, output_count: usize, length: usize, rng: &mut impl Rng) {
    const MARGIN: usize = 128;
    let (offset, accumulate) = (rng.random_range(0..MARGIN / 2), rng.random());
    let coefficients = draw_bytes(input_count * output_count, rng);
    let [input_buffers, initial] = [input_count, output_count]
        .map(|count| Vec::from_iter((0..count).map(|_| draw_bytes(length + MARGIN, rng))));
    let inputs = Vec::from_iter(
        input_buffers
            .iter()
            .map(|buffer| &buffer[rng.random_range(0..=MARGIN)..][..length]),
    );

    let mut expected = initial.clone();
    for (row, output) in expected.iter_mut().enumerate() {
        for (position, sum) in output[offset..][..length].iter_mut().enumerate() {
            *sum *= u8::from(accumulate);
            for (column, input) in inputs.iter().enumerate() {
                *sum ^= multiply_bitwise(coefficients[row * input_count + column], input[position]);
            }
        }
    }
    for kernel in Kernel::detect_supported() {
        let mut actual = initial.clone();
        let mut outputs = Vec::from_iter(
            actual
                .iter_mut()
                .map(|buffer| &mut buffer[offset..][..length]),
        );
        let product = Product::new(&coefficients, &inputs, &mut outputs);
        kernel.execute(if accumulate {
            product.with_accumulation()
        } else {
            product
        });
        assert!(
            actual == expected,
            "{kernel:?}: {input_count} inputs, {output_count} outputs, length {length}, accumulate {accumulate}"
        );
    }
}

#[test]
fn oracle_matches_the_aes_field() {
    assert_eq!(multiply_bitwise(0x57, 0x83), 0xC1);
    assert_eq!(multiply_bitwise(0x53, 0xCA), 0x01);
}

#[test]
fn every_pair_of_elements_matches_the_oracle() {
    let elements = Vec::from_iter(0..=u8::MAX);
    for kernel in Kernel::detect_supported() {
        println!("checking {}", kernel.name());
        for &factor in &elements {
            let mut actual = [0; 256];
            kernel.execute(Product::new(&[factor], &[&elements], &mut [&mut actual]));
            let expected: [u8; 256] =
                std::array::from_fn(|index| multiply_bitwise(factor, index as u8));
            assert_eq!(actual, expected, "{kernel:?}, factor {factor}");
        }
    }
}

#[test]
fn products_of_every_block_shape_match_the_oracle() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for input_count in [0, 1, 2, 3, 6, 7, 8, 9, 32, 33, 64, 65] {
        for output_count in (0..=13).chain([16, 17, 21, 32]) {
            for length in [0, 1, 15, 16, 63, 64, 255, 256, 257, 512, 1023] {
                check_product(input_count, output_count, length, &mut rng);
            }
        }
        // Several strips and blocks, and a remainder for every step length.
        check_product(input_count, 13, 4096 + 256 + 64 + 1, &mut rng);
    }
}

fn combine_bitwise(weights: &[u8], rows: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut sums = vec![0; rows[0].as_ref().len()];
    for (&weight, row) in weights.iter().zip(rows) {
        for (sum, &element) in sums.iter_mut().zip(row.as_ref()) {
            *sum ^= multiply_bitwise(weight, element);
        }
    }
    sums
}

#[test]
fn sparse_rows_match_the_oracle() {
    const LENGTH: usize = 2048 + 256 + 64 + 1;
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    for (input_count, dense_count) in [(1, 0), (7, 0), (4, 2), (32, 10), (13, 23)] {
        let column_count = input_count + dense_count;
        let coefficients = draw_bytes(input_count * dense_count, &mut rng);
        let mut sparse_coefficients = vec![0; 4 * column_count];
        for (row, term_count) in sparse_coefficients
            .chunks_mut(column_count)
            .zip([0, 1, 7, 99])
        {
            (0..term_count).for_each(|_| row[rng.random_range(0..column_count)] = rng.random());
        }
        let mut rows = Vec::from_iter((0..input_count).map(|_| draw_bytes(LENGTH, &mut rng)));
        for weights in coefficients
            .chunks(input_count)
            .chain(sparse_coefficients.chunks(column_count))
        {
            rows.push(combine_bitwise(weights, &rows));
        }
        let (inputs, expected) = rows.split_at(input_count);
        let inputs = Vec::from_iter(inputs.iter().map(Vec::as_slice));
        for kernel in Kernel::detect_supported() {
            let mut actual = vec![vec![0xA5; LENGTH]; expected.len()];
            let mut outputs = Vec::from_iter(actual.iter_mut().map(Vec::as_mut_slice));
            let (dense, sparse) = outputs.split_at_mut(dense_count);
            kernel.execute(Product::with_sparse_rows(
                &coefficients,
                &sparse_coefficients,
                &inputs,
                dense,
                sparse,
            ));
            assert!(actual == expected, "{kernel:?}: {input_count} inputs");
        }
    }
}

#[test]
fn compressions_match_the_oracle() {
    fn check_compression<const LENGTH: usize>(input_count: usize, rng: &mut impl Rng) {
        const STRIDE: usize = 64;
        let weights = draw_bytes(16 * STRIDE, rng);
        let inputs: Vec<[u8; LENGTH]> = (0..input_count).map(|_| rng.random()).collect();
        for kernel in Kernel::detect_supported() {
            let mut outputs = [[0xA5; LENGTH]; 16];
            kernel.execute(Compression {
                weights: &weights,
                stride: STRIDE,
                inputs: &inputs,
                outputs: &mut outputs,
            });
            for (output, weights) in outputs.iter().zip(weights.chunks(STRIDE)) {
                let expected = combine_bitwise(weights, &inputs);
                assert_eq!(output.map(|sum| sum ^ 0xA5)[..], expected, "{kernel:?}");
            }
        }
    }
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    for input_count in (1..=7).chain([64]) {
        check_compression::<64>(input_count, &mut rng);
        check_compression::<256>(input_count, &mut rng);
    }
}

#[test]
fn elimination_and_ratios_match_the_oracle() {
    const LINE_COUNT: usize = 32;
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let lines: [[Line; LINE_COUNT]; 3] =
        [(); 3].map(|()| std::array::from_fn(|_| Aligned(rng.random())));
    let factors: [u8; 2] = rng.random();
    for kernel in Kernel::detect_supported() {
        let mut outputs = [lines[0]; 2];
        kernel.execute(Elimination {
            pivot_row: &lines[0],
            factors: &factors,
            rows: lines[1..].as_flattened(),
            outputs: outputs.as_flattened_mut(),
        });
        let mut keys = [[0; LINE_LENGTH]; LINE_COUNT];
        kernel.execute(Ratios {
            rows: lines.each_ref().map(|row| &row[..]),
            keys: &mut keys,
        });
        for (index, key) in keys.as_flattened().iter().enumerate() {
            let get_element = |row: &[Line]| row[index / LINE_LENGTH].0[index % LINE_LENGTH];
            let pivot = get_element(&lines[0]);
            for (row, ratio) in key.to_le_bytes().into_iter().enumerate() {
                let element = get_element(&lines[row + 1]);
                assert_eq!(
                    get_element(&outputs[row]),
                    element ^ multiply_bitwise(factors[row], pivot),
                    "{kernel:?}"
                );
                match pivot {
                    0 => assert_eq!(ratio, 0, "{kernel:?}"),
                    _ => assert_eq!(multiply_bitwise(ratio, pivot), element, "{kernel:?}"),
                }
            }
        }
    }
}

#[test]
#[should_panic(expected = "every input and output must have length 256")]
fn short_input_panics() {
    multiply(&[1, 1], &[&[0; 256], &[0; 255]], &mut [&mut [0; 256]]);
}

#[test]
#[should_panic(expected = "one coefficient per output and input")]
fn missing_coefficient_panics() {
    multiply(&[1], &[&[0; 256], &[0; 256]], &mut [&mut [0; 256]]);
}

#[test]
fn override_selects_by_name() {
    assert_eq!(
        Kernel::find_by_name(" Portable\r\n").unwrap().name(),
        "portable"
    );
    assert_eq!(
        Kernel::find_by_name("").unwrap().name(),
        Kernel::detect_supported()[0].name()
    );
    let message = Kernel::find_by_name("sse9").unwrap_err().to_string();
    assert!(
        message.contains("sse9") && message.contains("portable"),
        "{message}"
    );
}
