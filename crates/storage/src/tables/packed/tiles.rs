//! Unsigned integers, bit-packed in tiles of 1,024 by the `fastlanes` crate.
//!
//! Each tile stores its values less its own minimum (frame of reference), in as few bits as its range needs. Its rows are
//! unpacked 64 at a time, and tested or selected while they are still in registers.
//!
//! Meanwhile a later tile is prefetched, a sixteenth at each step, so that the wait for memory overlaps the work. All at
//! once, the prefetches would wait for each other (`journal/520-unpacking-at-the-speed-of-memory.md`).

#![expect(unsafe_code, reason = "fastlanes checks no lengths when a width is known only at run time")]

use std::ops::RangeInclusive;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeTypeOp;
use fastlanes::{BitPacking, FL_ORDER};

use super::selection::Selection;
use super::{TILE_ROWS, TILE_WORDS};
use crate::simd;

/// How far ahead tiles are prefetched. Two take about as long to unpack as the memory takes to answer.
const TILES_AHEAD: usize = 2;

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

#[derive(Clone, Copy)]
struct Tile<'a, L> {
    number: usize,
    min: L,
    max: L,
    words: &'a [L],
}

impl<L: Lane> Tiles<L> {
    pub fn pack(values: &[L]) -> Tiles<L> {
        let (minima, maxima): (Vec<L>, Vec<L>) = values.chunks(TILE_ROWS).filter_map(simd::bounds).unzip();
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

    /// The value of each selected row, or of every row. A tile with no selected row is not read.
    pub fn unpack(&self, selection: Option<&Selection>) -> Vec<L> {
        let rows = selection.map_or(self.rows.next_multiple_of(TILE_ROWS), Selection::count);
        let mut values = Vec::with_capacity(rows + simd::SLACK);
        self.unpack_onto(&mut values, selection, &mut |_| {});
        values
    }

    /// `convert` of each value that [`unpack`](Self::unpack) gives.
    pub fn unpack_as<T>(&self, selection: Option<&Selection>, convert: impl Fn(L) -> T + Copy) -> Vec<T> {
        let mut converted = Vec::with_capacity(selection.map_or(self.rows, Selection::count));
        self.unpack_onto(&mut Vec::with_capacity(TILE_ROWS + simd::SLACK), selection, &mut |values| {
            simd::extend_mapped(&mut converted, values, convert);
            values.clear();
        });
        converted
    }

    fn unpack_onto(&self, values: &mut Vec<L>, selection: Option<&Selection>, after_tile: &mut dyn FnMut(&mut Vec<L>)) {
        let count_in = |tile: usize| match selection {
            Some(selection) => selection.count_in(tile),
            None => TILE_ROWS.min(self.rows - tile * TILE_ROWS),
        };
        let mut tiles = Vec::from_iter(self.tiles());
        tiles.retain(|tile| count_in(tile.number) > 0);
        for (tile, ahead) in with_later(tiles) {
            let end = values.len() + count_in(tile.number);
            if tile.min < tile.max {
                simd::extend_selected(
                    values,
                    selection.map_or(&[u64::MAX; TILE_WORDS], |selection| selection.words_in(tile.number)),
                    #[inline(always)]
                    move |word| tile.unpack(word, ahead),
                );
            }
            // This fills in a constant tile, and drops the padding of the last one.
            values.resize(end, tile.min);
            after_tile(values);
        }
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
        let (mut tiles, mut bits) = (Vec::from_iter(self.tiles()), Vec::with_capacity(self.minima.len()));
        tiles.retain(|&Tile { min, max, .. }| {
            let verdict = if min == max { Some(passes(min)) } else { of_bounds(min, max) };
            bits.push([if verdict == Some(true) { u64::MAX } else { 0 }; TILE_WORDS]);
            verdict.is_none()
        });
        for (tile, ahead) in with_later(tiles) {
            let bits = &mut bits[tile.number];
            simd::vectorised(
                #[inline(always)]
                move || {
                    for (word, bits) in bits.iter_mut().enumerate() {
                        let values = &tile.unpack(word, ahead);
                        *bits = simd::bits_of(move |row| passes(values[row]));
                    }
                },
            );
        }
        BooleanBuffer::new(bits.into_flattened().into(), 0, self.rows)
    }

    fn tiles(&self) -> impl Iterator<Item = Tile<'_, L>> {
        let mut rest = &self.words[..];
        self.minima.iter().zip(&self.maxima).enumerate().map(move |(number, (&min, &max))| {
            let words;
            (words, rest) = rest.split_at(width(min, max) * L::LANES);
            Tile { number, min, max, words }
        })
    }
}

/// Each of `tiles`, with the words to prefetch while it is unpacked. The first few are prefetched now.
fn with_later<'a, L: Lane>(tiles: Vec<Tile<'a, L>>) -> impl Iterator<Item = (Tile<'a, L>, &'a [L])> {
    tiles.iter().take(TILES_AHEAD).for_each(|tile| simd::prefetch(tile.words));
    (0..tiles.len()).map(move |place| (tiles[place], tiles[(place + TILES_AHEAD).min(tiles.len() - 1)].words))
}

impl<L: Lane> Tile<'_, L> {
    /// The 64 rows from row `64 * number` of a tile that is not constant. It also prefetches their share of `ahead`.
    ///
    /// This inverts `fastlanes`' packing, whose own unpacking is compiled only for the build's baseline. Each of 1,024 bits'
    /// worth of lanes holds its values one after another, so one shift of all the lanes gives as many neighbouring rows.
    #[inline(always)]
    fn unpack(&self, number: usize, ahead: &[L]) -> [L; 64] {
        simd::prefetch_bytes(ahead.as_ptr().wrapping_add(ahead.len() / TILE_WORDS * number), size_of::<[L; 64]>());
        let (width, mut values) = (self.words.len() / L::LANES, [L::zero(); 64]);
        let mask = L::max_value() >> (L::T - width);
        for part in 0..64 / L::LANES {
            let row = 64 * number + part * L::LANES;
            let step = FL_ORDER[row % 128 / 16] * 8 + row / 128;
            let (word, shift) = (step * width / L::T, step * width % L::T);
            // Unless the values run on into the next word, the mask drops all of that.
            let low = &self.words[word * L::LANES..][..L::LANES];
            let high = &self.words[(word + 1).min(width - 1) * L::LANES..][..L::LANES];
            for lane in 0..L::LANES {
                let offset = (low[lane] >> shift | high[lane] << 1 << (L::T - 1 - shift)) & mask;
                values[part * L::LANES + lane] = offset.add_wrapping(self.min);
            }
        }
        values
    }
}

fn width<L: Lane>(min: L, max: L) -> usize {
    L::T - (max - min).leading_zeros() as usize
}
