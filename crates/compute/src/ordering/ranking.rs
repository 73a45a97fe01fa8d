//! Numbers the distinct ones of some small integers in rising order, with a bitmap and no sort.

use firstlight_storage::simd;

/// Replaces each of `bits`, none of which is above `highest`, by how many distinct ones are below it. Returns the last
/// position of each distinct one.
pub(crate) fn rank(bits: &mut [u32], highest: u32) -> Vec<u32> {
    simd::vectorised(
        #[inline(always)]
        || rank_by_bitmap(bits, highest),
    )
}

#[inline(always)]
fn rank_by_bitmap(bits: &mut [u32], highest: u32) -> Vec<u32> {
    let mut bitmap = vec![0_u64; highest as usize / 64 + 1];
    for &bit in &*bits {
        bitmap[bit as usize / 64] |= 1 << (bit % 64);
    }
    let (mut set_before, mut count) = (vec![0; bitmap.len()], 0);
    for word in 0..bitmap.len() {
        set_before[word] = count;
        count += bitmap[word].count_ones();
    }
    for bit in &mut *bits {
        let word = *bit as usize / 64;
        *bit = set_before[word] + (bitmap[word] & ((1 << (*bit % 64)) - 1)).count_ones();
    }
    // In the loop above, each load would have to wait until the address of this store was known.
    let mut last_rows = vec![0; count as usize];
    for (row, &rank) in bits.iter().enumerate() {
        last_rows[rank as usize] = row as u32;
    }
    last_rows
}
