//! Merges and encodes a column of [exact sums](ExactNumber) whose digits lie in a few places, as those of ordinary data do.
//!
//! Each group has a 64-bit cell for each of those places, so that no branch depends on a sum's digits.
//!
//! Invariant: a sum has the bytes that [`exact::encode`](crate::aggregate::exact::encode) would give it.

use std::ops::Range;

use arrow::array::{ArrayRef, AsArray};

use super::word_sums;
use crate::aggregate::alignment::Alignment;
use crate::aggregate::arrays::binary_of;
use crate::aggregate::exact::{DIGIT_BITS, ExactNumber};
use crate::error::Result;

/// The most places that the sums may reach, with one that is left for carries.
pub(super) const PLACES_MAX: usize = 8;

const DIGIT_BYTES: usize = DIGIT_BITS / 8;

/// Merges this column of several pages, unless a sum is not finite or their digits lie too far apart.
pub(super) fn merge(columns: &[&ArrayRef], alignment: &Alignment) -> Option<Result<ArrayRef>> {
    let (mut lowest, mut end) = (usize::MAX, 0);
    for sum in alignment.targets_of(columns).flat_map(|(column, _)| sums_of(column)) {
        let places = sum.places()?;
        lowest = lowest.min(if places.is_empty() { usize::MAX } else { places.start });
        end = end.max(places.end);
    }
    let places = Some(lowest.min(end)..end).filter(|places| places.len() < PLACES_MAX)?;
    if let Some(merged) = word_sums::merge(columns, alignment, places.clone()) {
        return Some(Ok(merged));
    }
    // The padding lets every group's cells be read as a whole array.
    let mut cells = vec![0; alignment.groups() * places.len() + PLACES_MAX];
    for (column, targets) in alignment.targets_of(columns) {
        for (sum, &group) in sums_of(column).zip(targets) {
            let first = group as usize * places.len();
            sum.digits().for_each(|(place, digit)| cells[first + place - places.start] += digit as i64);
        }
    }
    let of_group = |group| cells[group * places.len()..].first_chunk().copied().unwrap_or_default();
    Some(encode(places.clone(), alignment.groups(), of_group))
}

fn sums_of(column: &ArrayRef) -> impl Iterator<Item = ExactNumber<'_>> {
    let (offsets, bytes) = (column.as_binary::<i32>().value_offsets(), column.as_binary::<i32>().value_data());
    offsets.windows(2).map(|span| ExactNumber(&bytes[span[0] as usize..span[1] as usize]))
}

/// The number that the first `width` of `cells` make, of which there are five at most, if it has under 128 bits.
#[inline(always)]
fn word_of(cells: [i64; PLACES_MAX], width: usize) -> Option<i128> {
    let cell = |place: usize| if place < width { i128::from(cells[place]) } else { 0 };
    let high = i64::try_from(cell(2) + (cell(3) << DIGIT_BITS) + (cell(4) << (2 * DIGIT_BITS))).ok()?;
    (i128::from(high) << (2 * DIGIT_BITS)).checked_add(cell(0) + (cell(1) << DIGIT_BITS))
}

/// The column for so many `groups`, each of which starts with a cell for each of `places`. The cells are not yet carried,
/// and their magnitudes are under 2⁶².
pub(super) fn encode(
    places: Range<usize>,
    groups: usize,
    cells_of: impl Fn(usize) -> [i64; PLACES_MAX],
) -> Result<ArrayRef> {
    let width = places.len();
    assert!(width < PLACES_MAX);
    let as_words = || word_sums::encode(places.start, groups, |group| word_of(cells_of(group), width));
    if let Some(encoded) = (width <= word_sums::PLACES_MAX + 1).then(as_words).flatten() {
        return Ok(encoded);
    }
    let mut bytes = vec![0; groups * (1 + (width + 1) * DIGIT_BYTES)];
    let (mut ends, mut end) = (Vec::with_capacity(groups), 0);
    let mut digits = [0; 2 * PLACES_MAX];
    for group in 0..groups {
        let mut cells = cells_of(group);
        cells[width] = 0;
        let (mut carry, mut nonzero) = (0, 0_u8);
        for place in 0..width + 1 {
            carry += cells[place];
            let digit = carry as i32;
            carry = (carry - i64::from(digit)) >> DIGIT_BITS;
            digits[place] = digit;
            nonzero |= u8::from(digit != 0) << place;
        }
        // Zeros at either end are left out, and a sum of nothing else has no bytes.
        let first = nonzero.trailing_zeros() as usize;
        let count = (PLACES_MAX - nonzero.leading_zeros() as usize).saturating_sub(first);
        bytes[end] = (places.start + first) as u8;
        // Any digits past the last are written over by the next sum.
        for (place, written) in bytes[end + 1..].as_chunks_mut().0[..width + 1].iter_mut().enumerate() {
            *written = digits[(first + place) % digits.len()].to_le_bytes();
        }
        end += usize::from(count > 0) + count * DIGIT_BYTES;
        ends.push(end);
    }
    bytes.truncate(end);
    bytes.shrink_to_fit();
    binary_of(&ends, bytes)
}
