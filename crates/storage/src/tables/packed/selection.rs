//! The rows of a batch that have passed a filter, and how to pick them out of each column, tile by tile.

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

/// Values that lie this far apart are picked one by one, so that those between are not read.
const SPARSE_BYTES: usize = 128;

/// Some of a batch's rows. It is built once, and serves every column.
pub struct Selection {
    mask: BooleanBuffer,
    /// The mask, padded with zeros to whole tiles.
    words: Vec<u64>,
    /// How many rows are selected before each tile, and then in all.
    tile_starts: Vec<usize>,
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
        let (rows, predicate) = Default::default();
        Selection { mask: mask.clone(), words, tile_starts, rows, predicate }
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
        simd::compress_bits(bits, &self.words, self.count()).unwrap_or_else(|| {
            let filtered = self.predicate().filter(&BooleanArray::from(bits.clone()));
            filtered.expect("a column is as long as its batch").as_boolean().values().clone()
        })
    }

    /// The selected rows' NULLs, if they have any.
    pub fn filter_nulls(&self, nulls: Option<&NullBuffer>) -> Option<NullBuffer> {
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0)?;
        Some(NullBuffer::new(self.filter_bits(nulls.inner()))).filter(|nulls| nulls.null_count() > 0)
    }

    pub(super) fn count_in(&self, tile: usize) -> usize {
        self.tile_starts[tile + 1] - self.tile_starts[tile]
    }

    pub(super) fn words_in(&self, tile: usize) -> &[u64; TILE_WORDS] {
        &self.words.as_chunks().0[tile]
    }

    /// The selected rows' values.
    pub fn filter_values<T: ArrowNativeType>(&self, values: &[T]) -> Vec<T> {
        if size_of_val(values) >= SPARSE_BYTES * self.count() {
            return self.rows().iter().map(|&row| values[row as usize]).collect();
        }
        let (mut filtered, (whole, rest)) = (Vec::with_capacity(self.count() + simd::SLACK), values.as_chunks());
        simd::extend_selected(
            &mut filtered,
            &self.words[..whole.len()],
            #[inline(always)]
            move |word| whole[word],
        );
        filtered.extend((0..rest.len()).filter(|row| self.words[whole.len()] >> row & 1 == 1).map(|row| rest[row]));
        filtered
    }

    /// Compresses the rows' own numbers, since a walk over the set bits mispredicts about one branch for each.
    fn rows(&self) -> &[u32] {
        self.rows.get_or_init(|| {
            let mut rows = Vec::with_capacity(self.count());
            let mut places = Vec::with_capacity(TILE_ROWS + simd::SLACK);
            let all_places: [u16; TILE_ROWS] = std::array::from_fn(|place| place as u16);
            for tile in (0..self.tile_starts.len() - 1).filter(|&tile| self.count_in(tile) > 0) {
                places.clear();
                simd::extend_selected(&mut places, self.words_in(tile), |word| all_places.as_chunks().0[word]);
                simd::extend_mapped(&mut rows, &places, move |place| (tile * TILE_ROWS) as u32 + u32::from(place));
            }
            rows
        })
    }

    fn predicate(&self) -> &FilterPredicate {
        self.predicate.get_or_init(|| FilterBuilder::new(&self.mask.clone().into()).optimize().build())
    }
}
