//! Merges and encodes a column of [exact sums](crate::aggregate::exact) as 128-bit integers, which those of weights and prices fit.
//!
//! Adding 2³¹ to every balanced digit makes it an ordinary one. So one addition and one exclusive or turn an integer into
//! its four digits, or those back into it.
//!
//! Invariant: a sum has the bytes that [`exact::encode`](crate::aggregate::exact::encode) would give it, or none is encoded.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray};
use arrow::buffer::OffsetBuffer;

use crate::aggregate::alignment::Alignment;
use crate::aggregate::arrays::first_short_bytes;
use crate::aggregate::exact::DIGIT_BITS;

/// The most places that the sums may reach.
pub(super) const PLACES_MAX: usize = 4;

const DIGIT_BYTES: usize = DIGIT_BITS / 8;
const SUM_BYTES_MAX: usize = 1 + PLACES_MAX * DIGIT_BYTES;

/// Half of the base, in every digit.
const BIAS: u128 = 0x8000_0000_8000_0000_8000_0000_8000_0000;

/// The bits of the first so many digits.
const DIGIT_MASKS: [u128; PLACES_MAX + 1] = [0, u128::MAX >> 96, u128::MAX >> 64, u128::MAX >> 32, u128::MAX];

/// Whether a sum is so far from overflowing that it has four digits at most, and two such can be added.
fn fits(sum: i128) -> bool {
    matches!(sum >> 126, -1 | 0)
}

/// Merges this column of several pages, whose sums are finite and have their digits in `places`, unless they do not fit.
pub(super) fn merge(columns: &[&ArrayRef], alignment: &Alignment, places: Range<usize>) -> Option<ArrayRef> {
    if places.len() > PLACES_MAX {
        return None;
    }
    let (mut totals, mut all_fit) = (vec![0_i128; alignment.groups()], true);
    for (column, targets) in alignment.targets_of(columns) {
        let (offsets, bytes) = (column.as_binary::<i32>().value_offsets(), column.as_binary::<i32>().value_data());
        for (span, &group) in offsets.windows(2).zip(targets) {
            let (&place, digits) = bytes[span[0] as usize..].split_first().unwrap_or((&0, &[]));
            let digits = u128::from_le_bytes(first_short_bytes(digits))
                & DIGIT_MASKS[(span[1] - span[0]) as usize / DIGIT_BYTES];
            // Zero has no bytes, so its place is arbitrary.
            let digits = digits.wrapping_shl(u32::from(place.wrapping_sub(places.start as u8)) * DIGIT_BITS as u32);
            let (sum, total) = ((digits ^ BIAS).wrapping_sub(BIAS) as i128, &mut totals[group as usize]);
            *total = total.wrapping_add(sum);
            all_fit &= fits(sum) & fits(*total);
        }
    }
    all_fit.then(|| encode(places.start, totals.len(), |group| Some(totals[group])))?
}

/// The column for so many `groups`, given each one's sum in units of the `lowest` place, unless some sum does not [fit](fits).
pub(super) fn encode(lowest: usize, groups: usize, sum_of: impl Fn(usize) -> Option<i128>) -> Option<ArrayRef> {
    let mut bytes = vec![0; i32::try_from(groups * SUM_BYTES_MAX).ok()? as usize];
    let (mut offsets, mut end) = (vec![0; groups + 1], 0);
    for (group, offset) in offsets[1..].iter_mut().enumerate() {
        let digits = (sum_of(group).filter(|&sum| fits(sum))? as u128).wrapping_add(BIAS) ^ BIAS;
        // Zeros at either end are left out, and a sum of nothing else has no bytes.
        let first = digits.trailing_zeros() as usize / DIGIT_BITS;
        let count = (PLACES_MAX - digits.leading_zeros() as usize / DIGIT_BITS).saturating_sub(first);
        // Any bytes past the last digit are written over by the next sum.
        let written = &mut bytes[end..][..SUM_BYTES_MAX];
        written[0] = (lowest + first) as u8;
        written[1..].copy_from_slice(&digits.wrapping_shr((first * DIGIT_BITS) as u32).to_le_bytes());
        end += usize::from(count > 0) + count * DIGIT_BYTES;
        *offset = end as i32;
    }
    bytes.truncate(end);
    bytes.shrink_to_fit();
    Some(Arc::new(BinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), None)))
}
