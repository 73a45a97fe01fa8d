//! Counts and sums by [16-bit codes](super::key_codes), a tile of rows at a time.
//!
//! A mask is applied to a copy of one tile's codes, in the processor's nearest cache. A tile that spans few codes, as in
//! a sorted table or under a key of few values, is counted by vector comparisons, with no store for each row.
//!
//! Invariant: the order of the additions depends on the codes, so only exact sums may be made here.

use std::hint::select_unpredictable;
use std::ops::RangeInclusive;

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
        for_each_tile(&self.codes, mask, span, &mut |first_row, codes, range| {
            let (values, only) = (&values[first_row..][..codes.len()], *range.start());
            if range.len() > 1 {
                return totals.add_rows(codes, values, move |sum, _, value| add(sum, term(value)));
            }
            let sum = simd::vectorised(
                #[inline(always)]
                move || {
                    let mut sum = T::default();
                    for (&code, &value) in codes.iter().zip(values) {
                        sum = add(sum, select_unpredictable(code == only, term(value), T::default()));
                    }
                    sum
                },
            );
            let total = totals.of(only.into());
            *total = add(*total, sum);
        });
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
    for_each_tile(codes, mask, span, &mut |_, codes, range| {
        if range.len() > COMPARED_CODES_MAX {
            return counts.add_rows(codes, codes, |count, _, _| count + 1);
        }
        range.for_each(|code| *counts.of(code.into()) += u32::from(occurrences(codes, code)));
    });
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

/// Takes a tile's first row, its codes, and a range that holds those of its marked rows.
type TileVisitor<'a> = &'a mut dyn FnMut(usize, &[u16], RangeInclusive<u16>);

/// Visits each tile in which `mask` marks any row. The other rows have the code `span` there.
fn for_each_tile(codes: &[u16], mask: Option<&BooleanBuffer>, span: usize, visit: TileVisitor<'_>) {
    let (words, mut copy) = (mask.map(simd::words_of), [0; TILE_ROWS]);
    for (number, mut tile) in codes.chunks(TILE_ROWS).enumerate() {
        let (least, greatest) = simd::bounds(tile).unwrap_or_default();
        if let Some(words) = &words {
            let (words, copy) = (&words[number * TILE_ROWS / 64..][..tile.len().div_ceil(64)], &mut copy[..tile.len()]);
            if words.iter().all(|&word| word == 0) {
                continue;
            }
            copy.copy_from_slice(tile);
            let discard = span as u16;
            simd::update_by_words(copy, words, move |code, is_set| {
                *code = select_unpredictable(is_set, *code, discard)
            });
            tile = copy;
        }
        visit(number * TILE_ROWS, tile, least..=greatest);
    }
}
