//! Unsigned integers, bit-packed in tiles of 1,024 by the `fastlanes` crate.
//!
//! Each tile stores its values less its own minimum (frame of reference), in as few bits as its range needs. A tile is
//! unpacked into the processor's nearest cache, and used from there.

#![expect(unsafe_code, reason = "fastlanes checks no lengths when a width is known only at run time")]

use std::ops::RangeInclusive;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeTypeOp;
use fastlanes::{BitPacking, FL_ORDER};

use super::selection::Selection;
use super::{TILE_ROWS, TILE_WORDS};
use crate::simd;

/// An unsigned integer that tiles unpack to.
pub(super) trait Lane: BitPacking + ArrowNativeTypeOp + Into<u64> {}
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

/// An unpacked tile, aligned so that no vector crosses a cache line.
#[repr(align(64))]
struct Unpacked<L>([L; TILE_ROWS]);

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

    /// So many `rows` from `first_row`, which must start a tile.
    pub fn slice(&self, first_row: usize, rows: usize) -> Tiles<L> {
        assert!(first_row.is_multiple_of(TILE_ROWS));
        let (first, count) = (first_row / TILE_ROWS, rows.div_ceil(TILE_ROWS));
        let mut lengths = self.tiles().map(|tile| tile.words.len());
        let words = self.words.slice(lengths.by_ref().take(first).sum(), lengths.take(count).sum());
        Tiles { rows, minima: self.minima.slice(first, count), maxima: self.maxima.slice(first, count), words }
    }

    /// `convert` of the value of each selected row, or of every row. A tile with no selected row is not read.
    pub fn unpack<T>(&self, selection: Option<&Selection>, convert: impl Fn(L) -> T + Copy) -> Vec<T> {
        let mut unpacked = Vec::with_capacity(selection.map_or(self.rows, Selection::count));
        let is_wanted = |number, _: &Tile<'_, L>| selection.is_none_or(|selection| selection.count_in(number) > 0);
        self.visit(is_wanted, |number, values| {
            let selected = match selection {
                Some(selection) => selection.compress(number, values),
                None => &values[..TILE_ROWS.min(self.rows - number * TILE_ROWS)],
            };
            simd::extend_mapped(&mut unpacked, selected, convert);
        });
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
            return self.test(of_bounds, move |value| value == low);
        }
        self.test(of_bounds, move |value| value.sub_wrapping(low) <= high - low)
    }

    /// Marks the rows whose value `passes`. A tile is not read if `of_bounds` can tell from its minimum and maximum.
    pub fn test(&self, of_bounds: impl Fn(L, L) -> Option<bool>, passes: impl Fn(L) -> bool + Copy) -> BooleanBuffer {
        let mut bits = Vec::with_capacity(self.minima.len() * TILE_WORDS);
        for tile in self.tiles() {
            bits.extend([if of_bounds(tile.min, tile.max) == Some(true) { u64::MAX } else { 0 }; TILE_WORDS]);
        }
        self.visit(
            |_, tile| of_bounds(tile.min, tile.max).is_none(),
            |number, values| simd::test_each(&mut bits[number * TILE_WORDS..], values.as_chunks().0, passes),
        );
        BooleanBuffer::new(bits.into(), 0, self.rows)
    }

    /// Unpacks each tile that `is_wanted`, and gives `visit` its number and its values.
    fn visit(
        &self,
        is_wanted: impl Fn(usize, &Tile<'_, L>) -> bool,
        mut visit: impl FnMut(usize, &mut [L; TILE_ROWS]),
    ) {
        let mut values = Unpacked([L::zero(); TILE_ROWS]);
        for (number, tile) in self.tiles().enumerate().filter(|(number, tile)| is_wanted(*number, tile)) {
            tile.unpack(&mut values.0);
            visit(number, &mut values.0);
        }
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
        let (words, min) = (self.words, self.min);
        simd::vectorised(
            #[inline(always)]
            move || unpack_lanes(words, min, values),
        );
    }
}

/// The inverse of `fastlanes`' packing, whose own is compiled only for the build's baseline. Each of 1,024 bits' worth of
/// lanes holds its values one after another, so one shift of all the lanes gives as many neighbouring values.
#[inline(always)]
fn unpack_lanes<L: Lane>(words: &[L], min: L, values: &mut [L; TILE_ROWS]) {
    const LANES_MAX: usize = 64;
    let width = words.len() / L::LANES;
    if width == 0 {
        return *values = [min; TILE_ROWS];
    }
    let mask = L::max_value() >> (L::T - width);
    for step in 0..L::T {
        let (word, shift) = (step * width / L::T, step * width % L::T);
        // Unless the values run on into the next word, the mask drops all of that.
        let low = &words[word * L::LANES..][..L::LANES];
        let high = &words[(word + 1).min(width - 1) * L::LANES..][..L::LANES];
        let mut unpacked = [L::zero(); LANES_MAX];
        for lane in 0..L::LANES {
            unpacked[lane] = ((low[lane] >> shift | high[lane] << 1 << (L::T - 1 - shift)) & mask).add_wrapping(min);
        }
        values[FL_ORDER[step / 8] * 16 + step % 8 * 128..][..L::LANES].copy_from_slice(&unpacked[..L::LANES]);
    }
}

fn width<L: Lane>(min: L, max: L) -> usize {
    L::T - (max - min).leading_zeros() as usize
}
