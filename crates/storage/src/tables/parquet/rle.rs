//! Decodes Parquet's RLE/bit-packing hybrid encoding, which stores dictionary codes and definition levels.
//!
//! Each run is either one repeated number, or groups of eight numbers packed into `width` bits each. The `parquet`
//! crate's decoder is private, and expands every code to its value.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;
use parquet::errors::ParquetError;

use crate::simd;

/// A packed group is loaded as one integer of this size, whatever its width.
const WINDOW_BYTES: usize = 16;

/// An integer that dictionary codes are decoded to.
pub(super) trait Code: ArrowNativeType {
    /// The function that unpacks groups of this width, unless that is too great.
    fn unpacker(width: u8) -> Option<Unpacker<Self>>;

    /// Moves the first of `codes` to the rows that are `valid`, and gives the others zero.
    fn spread(codes: &mut [Self], valid: &BooleanBuffer);
}

/// Decodes the first `count` numbers in `bytes`, and appends them to `numbers`.
pub(super) fn decode<C: Code>(
    mut bytes: &[u8],
    width: u8,
    count: usize,
    numbers: &mut Vec<C>,
) -> Result<(), ParquetError> {
    let unpack = C::unpacker(width).ok_or_else(|| corrupt("has codes of too many bits"))?;
    let (width, end) = (usize::from(width), numbers.len() + count);
    let mut filled = numbers.len();
    // The last group may run past the end.
    numbers.resize(end + 8, C::default());
    while filled < end {
        let header = varint(&mut bytes).ok_or_else(|| corrupt("ends too soon"))?;
        let (is_packed, length) = (header & 1 == 1, header >> 1);
        if is_packed {
            let groups = length.min((end - filled).div_ceil(8));
            // Some writers leave out the padding of the last group.
            if bytes.len() * 8 < (8 * groups).min(end - filled) * width {
                return Err(corrupt("ends too soon"));
            }
            unpack(bytes, numbers[filled..][..8 * groups].as_chunks_mut().0);
            bytes = bytes.get(groups * width..).unwrap_or_default();
            filled += 8 * groups;
        } else {
            let number = bytes.split_off(..width.div_ceil(8)).ok_or_else(|| corrupt("ends too soon"))?;
            let length = length.min(end - filled);
            numbers[filled..][..length]
                .fill(C::usize_as(number.iter().rfold(0, |high, &byte| high << 8 | usize::from(byte))));
            filled += length;
        }
    }
    numbers.truncate(end);
    Ok(())
}

/// Appends the first `count` one-bit numbers in `bytes` to `bitmap`.
pub(super) fn decode_bits(
    mut bytes: &[u8],
    count: usize,
    bitmap: &mut BooleanBufferBuilder,
) -> Result<(), ParquetError> {
    let mut start = 0;
    while start < count {
        let header = varint(&mut bytes).ok_or_else(|| corrupt("ends too soon"))?;
        let is_packed = header & 1 == 1;
        let length = ((header >> 1) * if is_packed { 8 } else { 1 }).min(count - start);
        match bytes.split_off(..if is_packed { length.div_ceil(8) } else { 1 }) {
            Some(bits) if is_packed => bitmap.append_packed_range(0..length, bits),
            Some(&[bit @ (0 | 1)]) => bitmap.append_n(length, bit == 1),
            _ => return Err(corrupt("does not say which of its rows are NULL")),
        }
        start += length;
    }
    Ok(())
}

pub(super) fn corrupt(how: &str) -> ParquetError {
    ParquetError::General(format!("a page {how}"))
}

fn varint(bytes: &mut &[u8]) -> Option<usize> {
    let length = 1 + bytes.iter().take(5).position(|byte| byte & 0x80 == 0)?;
    Some(bytes.split_off(..length)?.iter().rfold(0, |high, &byte| high << 7 | usize::from(byte & 0x7f)))
}

type Unpacker<C> = fn(&[u8], &mut [[C; 8]]);

/// One function for each width. With the width a constant, unpacking a group is a few shifts and no branch.
macro_rules! impl_code {
    ($code:ty, $unpack:ident, $spread:path, $($width:literal)*) => {
        impl Code for $code {
            fn unpacker(width: u8) -> Option<Unpacker<$code>> {
                match width {
                    $($width => Some($unpack::<$width>),)*
                    _ => None,
                }
            }

            fn spread(codes: &mut [$code], valid: &BooleanBuffer) {
                $spread(codes, valid);
            }
        }
    };
}

impl_code!(u16, unpack, simd::spread, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
impl_code!(u32, unpack_wide, spread_wide, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24);

/// The widest codes that are decoded here.
pub(super) const WIDTH_MAX: u8 = 24;

fn spread_wide(codes: &mut [u32], valid: &BooleanBuffer) {
    let dense = codes[..valid.count_set_bits()].to_vec();
    codes.fill(0);
    valid.set_indices().zip(dense).for_each(|(row, code)| codes[row] = code);
}

fn unpack_wide<const WIDTH: usize>(bytes: &[u8], groups: &mut [[u32; 8]]) {
    for (place, group) in groups.iter_mut().enumerate() {
        let rest = bytes.get(place * WIDTH..).unwrap_or_default();
        let window: [u8; 2 * WINDOW_BYTES] = rest.first_chunk().copied().unwrap_or_else(|| padded(rest));
        for (n, code) in group.iter_mut().enumerate() {
            let word = u32::from_le_bytes(*window[n * WIDTH / 8..].first_chunk().expect("a group fits its window"));
            *code = word >> (n * WIDTH % 8) & mask(WIDTH) as u32;
        }
    }
}

fn unpack<const WIDTH: usize>(bytes: &[u8], groups: &mut [[u16; 8]]) {
    let done = simd::unpack_groups::<WIDTH>(bytes, groups);
    for (place, group) in groups.iter_mut().enumerate().skip(done) {
        let rest = bytes.get(place * WIDTH..).unwrap_or_default();
        let window = rest.first_chunk().copied().unwrap_or_else(|| padded(rest));
        let bits = u128::from_le_bytes(window);
        // Spread each half's four numbers into the four 16-bit lanes of a word.
        let halves = [bits as u64, (bits >> (4 * WIDTH)) as u64];
        let spread =
            halves.map(|half| (0..4).fold(0, |four, n| four | (half >> (n * WIDTH) & mask(WIDTH)) << (16 * n)));
        *group = std::array::from_fn(|n| (spread[n / 4] >> (16 * (n % 4))) as u16);
    }
}

const fn mask(width: usize) -> u64 {
    (1 << width) - 1
}

#[cold]
fn padded<const BYTES: usize>(rest: &[u8]) -> [u8; BYTES] {
    std::array::from_fn(|place| rest.get(place).copied().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decoded(bytes: &[u8], width: u8, count: usize) -> Option<Vec<u16>> {
        let mut numbers = Vec::new();
        decode(bytes, width, count, &mut numbers).ok().map(|()| numbers)
    }

    #[test]
    fn runs_are_read_as_the_format_describes_them() {
        let (packed, repeated) = ([3, 0b1000_1000, 0b1100_0110, 0b1111_1010], [6, 5]);
        assert_eq!(decoded(&[&packed[..], &repeated].concat(), 3, 10).unwrap(), [0, 1, 2, 3, 4, 5, 6, 7, 5, 5]);
        assert_eq!(decoded(&packed[..3], 3, 5).unwrap(), [0, 1, 2, 3, 4], "without its padding");
        assert_eq!(decoded(&[4], 0, 2).unwrap(), [0, 0]);
        assert_eq!(decoded(&[4, 0x34, 0x12], 16, 2).unwrap(), [0x1234; 2]);
    }

    #[test]
    fn numbers_that_are_not_there_are_never_made_up() {
        assert_eq!(decoded(&[3, 0x88, 0xc6], 3, 6), None);
        assert_eq!(decoded(&[6, 5], 3, 4), None);
        assert_eq!(decoded(&[0, 5, 1, 0x80], 3, 1), None);
        assert_eq!(decoded(&[2, 0, 0, 0], 17, 1), None);
    }
}
