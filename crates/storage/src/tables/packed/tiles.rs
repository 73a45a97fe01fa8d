//! Unsigned integers, bit-packed in tiles of 1,024 by the `fastlanes` crate.
//!
//! Each tile stores its values less its own minimum (frame of reference), in as few bits as its range needs. A tile is
//! unpacked into the processor's nearest cache, and used from there.

#![expect(unsafe_code, reason = "fastlanes checks no lengths when a width is known only at run time")]

use std::ops::RangeInclusive;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeTypeOp;
use fastlanes::FoR;

use super::selection::Selection;

pub(super) const TILE_ROWS: usize = 1024;

/// An unsigned integer that tiles unpack to.
pub(super) trait Lane: FoR + ArrowNativeTypeOp + Into<u64> {}
impl Lane for u16 {}
impl Lane for u32 {}
impl Lane for u64 {}

pub(super) struct Tiles<L: Lane> {
    pub rows: usize,
    pub minima: ScalarBuffer<L>,
    pub maxima: ScalarBuffer<L>,
    pub words: ScalarBuffer<L>,
}

struct Tile<'a, L> {
    min: L,
    max: L,
    words: &'a [L],
}

impl<L: Lane> Tiles<L> {
    pub fn pack(values: &[L]) -> Tiles<L> {
        let bounds =
            |tile: &[L]| (tile.iter().copied().fold(tile[0], L::min), tile.iter().copied().fold(tile[0], L::max));
        let (minima, maxima): (Vec<L>, Vec<L>) = values.chunks(TILE_ROWS).map(bounds).unzip();
        let widths = || minima.iter().zip(&maxima).map(|(&min, &max)| width(min, max));
        let mut words = vec![L::zero(); widths().sum::<usize>() * L::LANES];
        let (mut start, mut offsets) = (0, [L::zero(); TILE_ROWS]);
        for ((tile, &min), width) in values.chunks(TILE_ROWS).zip(&minima).zip(widths()) {
            offsets.iter_mut().zip(tile).for_each(|(offset, &value)| *offset = value - min);
            offsets[tile.len()..].fill(L::zero());
            let packed = &mut words[start..][..width * L::LANES];
            // SAFETY: the input is a whole tile, and the output has `width` words for each lane.
            unsafe { L::unchecked_pack(width, &offsets, packed) };
            start += packed.len();
        }
        Tiles { rows: values.len(), minima: minima.into(), maxima: maxima.into(), words: words.into() }
    }

    pub fn bytes(&self) -> usize {
        (2 * self.minima.len() + self.words.len()) * size_of::<L>()
    }

    /// `convert` of the value of each selected row, or of every row. A tile with no selected row is not read.
    pub fn unpack<T>(&self, selection: Option<&Selection>, convert: impl Fn(L) -> T) -> Vec<T> {
        let mut values = [L::zero(); TILE_ROWS];
        let mut unpacked = Vec::with_capacity(selection.map_or(self.rows, Selection::count));
        for (number, tile) in self.tiles().enumerate() {
            match selection.map(|selection| selection.in_tile(number)).filter(|places| places.len() < TILE_ROWS) {
                Some([]) => {}
                Some(places) => {
                    tile.unpack(&mut values);
                    unpacked.extend(places.iter().map(|&place| convert(values[usize::from(place) % TILE_ROWS])));
                }
                None => {
                    tile.unpack(&mut values);
                    let rows = TILE_ROWS.min(self.rows - number * TILE_ROWS);
                    unpacked.extend(values[..rows].iter().map(|&value| convert(value)));
                }
            }
        }
        unpacked
    }

    /// Marks the rows whose value is in `range`.
    pub fn within(&self, range: RangeInclusive<i128>) -> BooleanBuffer {
        let (low, high) = ((*range.start()).max(0), (*range.end()).min(i128::from(L::max_value().into())));
        if low > high {
            return BooleanBuffer::new_unset(self.rows);
        }
        let (low, high) = (L::usize_as(low as usize), L::usize_as(high as usize));
        let of_bounds =
            |min, max| (max < low || high < min || low <= min && max <= high).then_some(low <= min && max <= high);
        if low == high {
            return self.test(of_bounds, |value| value == low);
        }
        self.test(of_bounds, move |value| value.sub_wrapping(low) <= high - low)
    }

    /// Marks the rows whose value `passes`. A tile is not read if `of_bounds` can tell from its minimum and maximum.
    pub fn test(&self, of_bounds: impl Fn(L, L) -> Option<bool>, passes: impl Fn(L) -> bool) -> BooleanBuffer {
        let mut values = [L::zero(); TILE_ROWS];
        let mut bits = vec![0_u64; self.minima.len() * TILE_ROWS / 64];
        for (tile, bits) in self.tiles().zip(bits.chunks_exact_mut(TILE_ROWS / 64)) {
            match of_bounds(tile.min, tile.max) {
                Some(false) => {}
                Some(true) => bits.fill(u64::MAX),
                None => {
                    tile.unpack(&mut values);
                    bits.iter_mut()
                        .zip(values.as_chunks().0)
                        .for_each(|(word, values)| *word = test_64(values, &passes));
                }
            }
        }
        BooleanBuffer::new(bits.into(), 0, self.rows)
    }

    fn tiles(&self) -> impl Iterator<Item = Tile<'_, L>> {
        let mut rest = &self.words[..];
        self.minima.iter().zip(&self.maxima).map(move |(&min, &max)| {
            let words;
            (words, rest) = rest.split_at(width(min, max) * L::LANES);
            Tile { min, max, words }
        })
    }
}

impl<L: Lane> Tile<'_, L> {
    fn unpack(&self, values: &mut [L; TILE_ROWS]) {
        // SAFETY: `words` has a whole number of words for each lane, which is the width. The output is a whole tile.
        unsafe { L::unchecked_unfor_pack(self.words.len() / L::LANES, self.words, self.min, values) }
    }
}

fn width<L: Lane>(min: L, max: L) -> usize {
    L::T - (max - min).leading_zeros() as usize
}

/// A bit for each value that `passes`. It first computes a byte for each, which the compiler vectorises, and then gathers
/// each eight bytes into eight bits with one multiplication.
#[inline]
pub(super) fn test_64<T: Copy>(values: &[T; 64], passes: impl Fn(T) -> bool) -> u64 {
    let bytes: [u8; 64] = std::array::from_fn(|row| passes(values[row]).into());
    let eights = bytes.as_chunks::<8>().0.iter().map(|&eight| u64::from_le_bytes(eight));
    eights.rfold(0, |word, eight| word << 8 | eight.wrapping_mul(0x0102_0408_1020_4080) >> 56)
}
