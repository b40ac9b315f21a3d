//! Scalar arithmetic in GF(2^8) with the polynomial x^8 + x^4 + x^3 + x + 1 (0x11B).
//!
//! The polynomial is part of the stored format. Addition is XOR.

/// `PRODUCTS[a][b]` is `a * b`.
static PRODUCTS: [[u8; 256]; 256] = build_products();
static INVERSES: [u8; 256] = build_inverses();

/// `POWERS[i]` is 3^i. The element 3 generates the multiplicative group.
const POWERS: [u8; 255] = {
    let mut powers = [1u8; 255];
    let mut exponent = 1;
    while exponent < 255 {
        let previous = powers[exponent - 1];
        powers[exponent] = previous ^ (previous << 1) ^ ((previous >> 7) * 0x1B);
        exponent += 1;
    }
    powers
};

const fn build_products() -> [[u8; 256]; 256] {
    let mut products = [[0; 256]; 256];
    let mut index = 0;
    while index < 255 * 255 {
        let (left, right) = (index / 255, index % 255);
        products[POWERS[left] as usize][POWERS[right] as usize] = POWERS[(left + right) % 255];
        index += 1;
    }
    products
}

const fn build_inverses() -> [u8; 256] {
    let mut inverses = [0; 256];
    let mut exponent = 0;
    while exponent < 255 {
        inverses[POWERS[exponent] as usize] = POWERS[(255 - exponent) % 255];
        exponent += 1;
    }
    inverses
}

#[inline(always)]
pub(crate) const fn multiply(left: u8, right: u8) -> u8 {
    PRODUCTS[left as usize][right as usize]
}

/// Returns the multiplicative inverse, or 0 for 0 as the GFNI instruction does.
#[inline(always)]
pub(crate) fn invert(element: u8) -> u8 {
    INVERSES[usize::from(element)]
}

/// Computes `row *= factor`.
pub(crate) fn scale_row(row: &mut [u8], factor: u8) {
    for element in row {
        *element = multiply(factor, *element);
    }
}

/// Computes `target += factor * source` over the shorter of the two lengths.
pub(crate) fn add_scaled_row(target: &mut [u8], factor: u8, source: &[u8]) {
    if factor != 0 {
        for (target, &source) in target.iter_mut().zip(source) {
            *target ^= multiply(factor, source);
        }
    }
}
