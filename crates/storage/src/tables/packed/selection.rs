//! The rows of a batch that have passed a filter, and how to pick them out of each column, tile by tile.
//!
//! A processor that can compress a vector by a mask needs only the mask. Any other uses a selection vector.

use std::cell::OnceCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt16Array, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::compute::{FilterBuilder, FilterPredicate};
use arrow::datatypes::{ArrowNativeType, DataType, UInt16Type};
use arrow::error::ArrowError;

use super::codes::dictionary_of;
use super::{TILE_ROWS, TILE_WORDS};
use crate::simd;

/// For each byte, the positions of its set bits, and how many those are.
static SET_BITS: ([[u16; 8]; 256], [u8; 256]) = {
    let (mut positions, mut counts) = ([[0; 8]; 256], [0; 256]);
    let mut place = 0;
    while place < 256 * 8 {
        let (byte, bit) = (place / 8, place % 8);
        if byte >> bit & 1 == 1 {
            positions[byte][counts[byte] as usize] = bit as u16;
            counts[byte] += 1;
        }
        place += 1;
    }
    (positions, counts)
};

/// Values that lie this far apart are picked one by one, so that those between are not read.
const SPARSE_BYTES: usize = 128;

/// Some of a batch's rows. It is built once, and serves every column.
pub struct Selection {
    mask: BooleanBuffer,
    /// The mask, padded with zeros to whole tiles.
    words: Vec<u64>,
    /// How many rows are selected before each tile, and then in all.
    tile_starts: Vec<usize>,
    /// Each selected row's position in its tile.
    places: OnceCell<Vec<u16>>,
    /// The selected rows, for when they are few.
    rows: OnceCell<Vec<u32>>,
    /// The same rows, for the columns that are left to Arrow.
    predicate: OnceCell<FilterPredicate>,
}

impl Selection {
    /// The rows that `mask` marks.
    pub fn new(mask: &BooleanBuffer) -> Selection {
        let tiles = mask.len().div_ceil(TILE_ROWS);
        let mut words = simd::words_of(mask);
        words.resize(tiles * TILE_WORDS, 0);
        let mut tile_starts = vec![0; tiles + 1];
        simd::vectorised(
            #[inline(always)]
            || {
                let mut count = 0;
                for (end, tile) in tile_starts[1..].iter_mut().zip(words.as_chunks::<TILE_WORDS>().0) {
                    for word in tile {
                        count += word.count_ones() as usize;
                    }
                    *end = count;
                }
            },
        );
        let (places, rows, predicate) = Default::default();
        Selection { mask: mask.clone(), words, tile_starts, places, rows, predicate }
    }

    /// How many rows are selected.
    pub fn count(&self) -> usize {
        self.tile_starts[self.tile_starts.len() - 1]
    }

    /// The selected rows of one of the batch's columns, as Arrow's `filter` gives them.
    pub fn filter(&self, array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        if array.len() != self.mask.len() {
            return self.predicate().filter(array);
        }
        if self.count() == array.len() {
            return Ok(array.clone());
        }
        let nulls = || self.filter_nulls(array.nulls());
        if let Some(booleans) = array.as_boolean_opt() {
            return Ok(Arc::new(BooleanArray::new(self.filter_bits(booleans.values()), nulls())));
        }
        if let Some(dictionary) = array.as_dictionary_opt::<UInt16Type>() {
            let codes = UInt16Array::new(self.filter_values(dictionary.keys().values()).into(), nulls());
            return Ok(Arc::new(dictionary_of(codes, dictionary.values().clone())?));
        }
        let data = array.to_data();
        let values: Buffer = match array.data_type().primitive_width() {
            Some(4) => self.filter_values(&data.buffer::<u32>(0)[..array.len()]).into(),
            Some(8) if !matches!(array.data_type(), DataType::Interval(_)) => {
                self.filter_values(&data.buffer::<u64>(0)[..array.len()]).into()
            }
            Some(16) if array.data_type().is_decimal() => {
                self.filter_values(&data.buffer::<i128>(0)[..array.len()]).into()
            }
            _ => return self.predicate().filter(array),
        };
        data.into_builder().offset(0).len(self.count()).nulls(nulls()).buffers(vec![values]).build().map(make_array)
    }

    /// The selected rows' bits.
    pub fn filter_bits(&self, bits: &BooleanBuffer) -> BooleanBuffer {
        match simd::compress_bits(simd::words_of(bits).into_iter(), &self.words, self.count()) {
            Some(words) => BooleanBuffer::new(words.into(), 0, self.count()),
            None => {
                let filtered = self.predicate().filter(&BooleanArray::from(bits.clone()));
                filtered.expect("a column is as long as its batch").as_boolean().values().clone()
            }
        }
    }

    /// The selected rows' NULLs, if they have any.
    pub fn filter_nulls(&self, nulls: Option<&NullBuffer>) -> Option<NullBuffer> {
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0)?;
        Some(NullBuffer::new(self.filter_bits(nulls.inner()))).filter(|nulls| nulls.null_count() > 0)
    }

    pub(super) fn count_in(&self, tile: usize) -> usize {
        self.tile_starts[tile + 1] - self.tile_starts[tile]
    }

    /// Moves a tile's selected values to its front, and returns those.
    pub(super) fn compress<'a, T: ArrowNativeType>(&self, tile: usize, values: &'a mut [T; TILE_ROWS]) -> &'a [T] {
        let (count, mask) = (self.count_in(tile), &self.words[tile * TILE_WORDS..]);
        if count < TILE_ROWS && simd::compress(values.as_chunks_mut().0, mask).is_none() {
            self.compress_by_places(tile, values);
        }
        &values[..count]
    }

    pub(super) fn compress_by_places<T: Copy>(&self, tile: usize, values: &mut [T; TILE_ROWS]) {
        let places = &self.places()[self.tile_starts[tile]..self.tile_starts[tile + 1]];
        for (row, &place) in (0..TILE_ROWS).zip(places) {
            values[row] = values[usize::from(place) % TILE_ROWS];
        }
    }

    /// The selected rows' values.
    pub fn filter_values<T: ArrowNativeType>(&self, values: &[T]) -> Vec<T> {
        if size_of_val(values) >= SPARSE_BYTES * self.count() {
            return self.rows().iter().map(|&row| values[row as usize]).collect();
        }
        let (mut filtered, mut copy) = (Vec::with_capacity(self.count()), [T::default(); TILE_ROWS]);
        for (tile, values) in values.chunks(TILE_ROWS).enumerate().filter(|&(tile, _)| self.count_in(tile) > 0) {
            if self.count_in(tile) == values.len() {
                filtered.extend_from_slice(values);
                continue;
            }
            copy[..values.len()].copy_from_slice(values);
            filtered.extend_from_slice(self.compress(tile, &mut copy));
        }
        filtered
    }

    /// Compresses the rows' own numbers, since a walk over the set bits mispredicts about one branch for each.
    fn rows(&self) -> &[u32] {
        self.rows.get_or_init(|| {
            let mut rows = Vec::with_capacity(self.count());
            let places: [u16; TILE_ROWS] = std::array::from_fn(|place| place as u16);
            for tile in (0..self.tile_starts.len() - 1).filter(|&tile| self.count_in(tile) > 0) {
                let (first, mut places) = ((tile * TILE_ROWS) as u32, places);
                simd::extend_mapped(&mut rows, self.compress(tile, &mut places), move |place| first + u32::from(place));
            }
            rows
        })
    }

    fn predicate(&self) -> &FilterPredicate {
        self.predicate.get_or_init(|| FilterBuilder::new(&self.mask.clone().into()).optimize().build())
    }

    fn places(&self) -> &[u16] {
        self.places.get_or_init(|| {
            // Eight positions are written for each byte, whatever its bits, so that no branch depends on them.
            let (mut places, mut count) = (vec![0; self.count() + 8], 0);
            for (number, word) in self.words.iter().enumerate().filter(|(_, word)| **word != 0) {
                for (part, byte) in word.to_le_bytes().into_iter().map(usize::from).enumerate() {
                    let first = (number % TILE_WORDS * 64 + 8 * part) as u16;
                    places[count..count + 8].copy_from_slice(&SET_BITS.0[byte].map(|bit| first + bit));
                    count += usize::from(SET_BITS.1[byte]);
                }
            }
            places
        })
    }
}
