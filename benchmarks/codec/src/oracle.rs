//! Field arithmetic that shares no code with the libraries.

/// Panics unless `outputs = coefficients * inputs` in the GF(2^8) of `polynomial`.
pub fn verify_product(
    polynomial: u16,
    coefficients: &[u8],
    inputs: &[impl AsRef<[u8]>],
    outputs: &[impl AsRef<[u8]>],
) {
    assert_eq!(coefficients.len(), inputs.len() * outputs.len());
    for (row, weights) in coefficients.chunks(inputs.len()).enumerate() {
        let mut expected = vec![0; crate::SYMBOL_LENGTH];
        for (&weight, input) in weights.iter().zip(inputs) {
            let products: [u8; 256] = std::array::from_fn(|element| {
                (0..8).rev().fold(0, |product, bit| {
                    (product << 1)
                        ^ ((product >> 7) * polynomial as u8)
                        ^ (((weight >> bit) & 1) * element as u8)
                })
            });
            for (sum, &element) in expected.iter_mut().zip(input.as_ref()) {
                *sum ^= products[usize::from(element)];
            }
        }
        assert!(outputs[row].as_ref() == expected, "output {row} is wrong");
    }
}
