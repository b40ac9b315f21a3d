//! Tables for multiplication by byte shuffles: `c * x = c * (x & 0x0F) + c * (x & 0xF0)`.

use super::Aligned;
use crate::field;

static NIBBLE_PRODUCTS: Aligned<[[[u8; 16]; 2]; 256]> = {
    let mut tables = [[[0; 16]; 2]; 256];
    let mut index = 0;
    while index < 256 * 16 {
        let (element, nibble) = (index / 16, index % 16);
        tables[element][0][nibble] = field::multiply(element as u8, nibble as u8);
        tables[element][1][nibble] = field::multiply(element as u8, (nibble as u8) << 4);
        index += 1;
    }
    Aligned(tables)
};

/// Returns the products of `element` with every low nibble and with every high nibble.
#[inline(always)]
pub(super) fn get_nibble_products(element: u8) -> &'static [[u8; 16]; 2] {
    &NIBBLE_PRODUCTS.0[usize::from(element)]
}
