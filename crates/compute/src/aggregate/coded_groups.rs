//! Counts and sums by [16-bit codes](super::key_codes), a tile of rows at a time.
//!
//! A mask is applied to a copy of one tile's codes, in the processor's nearest cache. A tile that spans few codes, as in
//! a sorted table or under a key of few values, is counted by vector comparisons, with no store for each row.
//!
//! Invariant: the order of the additions depends on the codes, so only exact sums may be made here.

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use firstlight_storage::simd;

use super::scatter::Totals;

const TILE_ROWS: usize = 1024;

/// Comparing a tile with each of this many codes is still quicker than counting row by row.
const COMPARED_CODES_MAX: usize = 20;

/// A code for each row, and the group of each code.
pub(super) struct CodedGroups {
    pub codes: ScalarBuffer<u16>,
    /// A code that no row has may name any group.
    pub group_of_code: Vec<u32>,
}

impl CodedGroups {
    /// The same, with the number of each of the `groups` as its only code.
    pub fn with_a_code_for_each_of(self, groups: usize) -> CodedGroups {
        let codes = simd::gathered(&simd::mapped(&self.group_of_code, |group| group as u16), &self.codes);
        CodedGroups { codes: codes.into(), group_of_code: (0..groups as u32).collect() }
    }

    /// Whether the codes are so few that every tile is counted by comparisons.
    pub fn are_compared(&self) -> bool {
        self.group_of_code.len() <= COMPARED_CODES_MAX
    }

    /// How many of the rows that `mask` marks each of the `groups` has.
    pub fn count(&self, mask: Option<&BooleanBuffer>, groups: usize) -> Vec<i64> {
        self.by_group(count_codes(&self.codes, mask, self.group_of_code.len()), groups, |a, b| a + b)
    }

    /// For each of the `groups`, the sum by `add` of `term` of the `values` that `mask` marks.
    pub fn sum<V: Copy, T: Copy + Default>(
        &self,
        mask: Option<&BooleanBuffer>,
        values: &[V],
        groups: usize,
        term: impl Fn(V) -> T + Copy,
        add: impl Fn(T, T) -> T + Copy,
    ) -> Vec<T> {
        let span = self.group_of_code.len();
        let mut totals = Totals::new(span + 1, values.len());
        let (mask, mut copy) = (mask.map(simd::words_of), [0; TILE_ROWS]);
        let mut terms = Vec::new();
        for tile in Tile::all(&self.codes, mask.as_deref()) {
            let values = &values[tile.first_row..][..tile.codes.len()];
            let routes = tile.routes(&mut copy, span);
            // Splitting a double into limbs takes many operations, which are vectorised only in a loop of their own.
            if size_of::<V>() >= size_of::<f64>() && size_of::<T>() > size_of::<i128>() {
                terms.clear();
                simd::extend_mapped(&mut terms, values, term);
                totals.add_rows(routes, &terms, move |sum, _, term| add(sum, term));
            } else {
                totals.add_rows(routes, values, move |sum, _, value| add(sum, term(value)));
            }
        }
        self.by_group(totals.finish(add), groups, add)
    }

    fn by_group<T: Copy + Default>(&self, by_code: Vec<T>, groups: usize, add: impl Fn(T, T) -> T) -> Vec<T> {
        let mut totals = vec![T::default(); groups];
        for (&group, total) in self.group_of_code.iter().zip(by_code) {
            totals[group as usize] = add(totals[group as usize], total);
        }
        totals
    }
}

/// How often each code below `span` occurs among the rows that `mask` marks.
pub(super) fn count_codes(codes: &[u16], mask: Option<&BooleanBuffer>, span: usize) -> Vec<i64> {
    let mut counts = Totals::<u32>::new(span + 1, codes.len());
    let (mask, mut copy) = (mask.map(simd::words_of), [0; TILE_ROWS]);
    for tile in Tile::all(codes, mask.as_deref()) {
        let range = simd::bounds(tile.codes).map_or(0..=0, |(least, greatest)| least..=greatest);
        if let (1, Some(mask)) = (range.len(), tile.mask) {
            *counts.of(tile.codes[0].into()) += mask.iter().map(|word| word.count_ones()).sum::<u32>();
            continue;
        }
        let routes = tile.routes(&mut copy, span);
        match range.len() > COMPARED_CODES_MAX {
            true => counts.add_rows(routes, routes, |count, _, _| count + 1),
            false => range.for_each(|code| *counts.of(code.into()) += u32::from(occurrences(routes, code))),
        }
    }
    counts.finish(|a, b| a + b).into_iter().take(span).map(i64::from).collect()
}

fn occurrences(tile: &[u16], wanted: u16) -> u16 {
    simd::vectorised(
        #[inline(always)]
        move || {
            let mut count = 0;
            for &code in tile {
                count += u16::from(code == wanted);
            }
            count
        },
    )
}

/// Some consecutive rows.
struct Tile<'a> {
    first_row: usize,
    codes: &'a [u16],
    /// The rows that are wanted, unless all are.
    mask: Option<&'a [u64]>,
}

impl<'a> Tile<'a> {
    /// The tiles in which the words of a `mask` mark any row.
    fn all(codes: &'a [u16], mask: Option<&'a [u64]>) -> impl Iterator<Item = Tile<'a>> {
        codes.chunks(TILE_ROWS).zip((0..).step_by(TILE_ROWS)).filter_map(move |(codes, first_row)| {
            let mask = mask.map(|words| &words[first_row / 64..][..codes.len().div_ceil(64)]);
            let is_wanted = mask.is_none_or(|words| words.iter().any(|&word| word != 0));
            is_wanted.then_some(Tile { first_row, codes, mask })
        })
    }

    /// The codes, with `discard` for each row that is not wanted.
    fn routes<'b>(&'b self, copy: &'b mut [u16; TILE_ROWS], discard: usize) -> &'b [u16] {
        let Some(mask) = self.mask else { return self.codes };
        let copy = &mut copy[..self.codes.len()];
        copy.copy_from_slice(self.codes);
        simd::fill_by_words(copy, mask, false, discard as u16);
        copy
    }
}
