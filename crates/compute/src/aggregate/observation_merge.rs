//! Merges the [observations](super::measures) of several pages.
//!
//! A *cell* is one group's observation under one number. Each input's place in the output is the rank of its cell, so the
//! inputs are read in order, and none is moved twice.
//!
//! Invariant: the inputs of one cell are added up in the order of their pages.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array};
use firstlight_model::{BlockId, Level};

use super::alignment::Alignment;
use super::arrays::{close_empty_rows, list_of};
use super::measures::{Observations, unobserved};
use super::moments::{level_number, replicate_of};
use crate::error::Result;
use crate::ordering::ranking::rank;

/// A bitmap with this many bits for each observation is still quicker than sorting them.
const BITS_PER_OBSERVATION_MAX: u64 = 256;

/// Most merges have only a few dozen numbers, which a direct-mapped cache of this many slots finds.
const CACHED_NUMBERS: usize = 1 << 10;

/// How much of their observations merged pages must keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detail {
    /// Every unit's, since the cuts that will use them are not known.
    All,
    /// So many levels are whole in every cut from now on, and are only read together. They are all counted as the lowest.
    AboveLevels(Level),
    /// None, since only the exact answer is left to give.
    Nothing,
}

impl Detail {
    /// The number under which an observation with this `number` is kept.
    #[inline]
    pub(super) fn renumber(self, number: BlockId) -> BlockId {
        let (lowest, per_level) = (level_number(0), level_number(1) - level_number(0));
        match self {
            Detail::AboveLevels(whole)
                if (lowest..level_number(whole)).contains(&number) && replicate_of(number).is_none() =>
            {
                lowest + number % per_level
            }
            _ => number,
        }
    }
}

/// Merges the observations columns of several pages, each of which has this many `measures`.
pub(super) fn merge(columns: &[&ArrayRef], alignment: &Alignment, measures: usize, detail: Detail) -> Result<ArrayRef> {
    let width = 1 + measures;
    let (mut inputs, mut groups, mut numbers) = (Vec::new(), Vec::new(), Vec::new());
    for (column, targets) in alignment.targets_of(columns) {
        let Observations { offsets, numbers: stored, .. } = Observations::new(column, measures);
        let input = &stored[offsets[0] as usize..offsets[targets.len()] as usize];
        if !input.is_empty() && detail != Detail::Nothing {
            numbers.extend(input.chunks_exact(width).map(|observation| detail.renumber(observation[0] as BlockId)));
            append_groups(&mut groups, offsets, targets, width as u32);
            inputs.push(input);
        }
    }
    if inputs.is_empty() {
        return Ok(unobserved(alignment.groups()));
    }
    let (places, one_of_each_cell) = rank_cells(&groups, &numbers, alignment.groups());

    // Unlike zero, this changes no bit of what is added to it.
    let mut merged = vec![-0.0; one_of_each_cell.len() * width];
    let mut places = places.iter().zip(&numbers);
    for input in inputs {
        for (observation, (&place, &number)) in input.chunks_exact(width).zip(places.by_ref()) {
            let sums = &mut merged[place as usize * width..][..width];
            sums[0] = number.into();
            (1..width).for_each(|measure| sums[measure] += observation[measure]);
        }
    }
    let mut ends = vec![0; alignment.groups()];
    one_of_each_cell.iter().zip(1..).for_each(|(&it, cells)| ends[groups[it as usize] as usize] = cells * width);
    close_empty_rows(&mut ends);
    list_of(&ends, Arc::new(Float64Array::from(merged)))
}

/// Appends the group of each observation of a page, whose rows have these `offsets` and `targets`.
#[inline(always)]
pub(super) fn append_groups(groups: &mut Vec<u32>, offsets: &[i32], targets: &[u32], width: u32) {
    let (first, place_of) = (groups.len(), |offset: i32| ((offset - offsets[0]) as u32 / width) as usize);
    let count = place_of(offsets[targets.len()]);
    // Each row writes its number where its observations start, over any empty rows before it. A loop over them would be mispredicted.
    groups.resize(first + count + 1, 0);
    (0..targets.len()).for_each(|row| groups[first + place_of(offsets[row])] = row as u32);
    groups.pop();
    let mut row = 0;
    for place in &mut groups[first..] {
        row = row.max(*place);
        *place = targets[row as usize];
    }
}

/// The rank of each observation's cell, by group and then by number, and one observation of each cell.
pub(super) fn rank_cells(groups: &[u32], numbers: &[BlockId], group_count: usize) -> (Vec<u32>, Vec<u32>) {
    let (mut places, number_count) = rank_numbers(numbers);
    // Few of a large state's groups have observations, and the others need no bits.
    let (mut observed, mut group_count) = (Cow::Borrowed(groups), group_count);
    let bits_max = (BITS_PER_OBSERVATION_MAX * numbers.len() as u64).min(u32::MAX.into());
    if group_count as u64 * u64::from(number_count) > bits_max {
        group_count = rank(observed.to_mut(), group_count as u32 - 1).len();
    }
    let cells = group_count as u64 * u64::from(number_count);
    if cells <= bits_max {
        places.iter_mut().zip(observed.iter()).for_each(|(place, group)| *place += group * number_count);
        let one_of_each = rank(&mut places, cells as u32 - 1);
        return (places, one_of_each);
    }
    let mut sorted = Vec::from_iter(groups.iter().zip(numbers).zip(0_u32..).map(|((&a, &b), row)| ((a, b), row)));
    sorted.sort_unstable();
    let mut one_of_each = Vec::new();
    for of_cell in sorted.chunk_by(|a, b| a.0 == b.0) {
        of_cell.iter().for_each(|&(_, row)| places[row as usize] = one_of_each.len() as u32);
        one_of_each.push(of_cell[0].1);
    }
    (places, one_of_each)
}

/// Each number's rank among the distinct ones, and how many those are.
fn rank_numbers(numbers: &[BlockId]) -> (Vec<u32>, u32) {
    let slot_of = |number: BlockId| (number.wrapping_mul(0x9e37_79b9) >> (u32::BITS - CACHED_NUMBERS.ilog2())) as usize;
    // Every slot starts with the first number, so none is ever empty.
    let (mut seen, mut distinct) = ([numbers[0]; CACHED_NUMBERS], vec![numbers[0]]);
    for &number in numbers {
        if std::mem::replace(&mut seen[slot_of(number)], number) != number {
            distinct.push(number);
        }
    }
    distinct.sort_unstable();
    distinct.dedup();
    let mut ranks = [(distinct[0], 0); CACHED_NUMBERS];
    let rank_of = |&number: &BlockId| {
        let slot = &mut ranks[slot_of(number)];
        if slot.0 != number {
            *slot = (number, distinct.partition_point(|&other| other < number) as u32);
        }
        slot.1
    };
    (numbers.iter().map(rank_of).collect(), distinct.len() as u32)
}
