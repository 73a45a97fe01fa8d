//! The numbers by which a table's blocks are placed on nodes.
//!
//! A block's id is its position, which changes whenever an earlier file comes or goes. Its number is given once, when
//! its file joins the table, and every later version inherits it. So the block stays on the node that has cached it.
//! Neighbouring blocks mostly have consecutive numbers, so a plan can hold them all as a few runs.
//!
//! Invariant: numbers affect only where a block is read. Two blocks may have the same one.

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::placement::SLOTS;
use crate::{BlockId, mix};

/// Beyond this many runs, the shortest are numbered anew, and so move to other nodes.
const RUNS_MAX: usize = 2048;

/// Each run's first block, and what is added to its blocks' ids. Blocks before the first run are numbered by their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering(Vec<(BlockId, i64)>);

impl Numbering {
    /// Numbers a table that consists of these stretches. Each has a count of blocks and, unless it is new, the number
    /// of the first.
    pub fn of(stretches: impl IntoIterator<Item = (u32, Option<i64>)>) -> Numbering {
        let (mut runs, mut end) = (Vec::<(Range<BlockId>, i64)>::new(), 0);
        for (count, number) in stretches {
            let start = end;
            end += count;
            let Some(number) = number.filter(|_| count > 0) else { continue };
            let offset = number - i64::from(start);
            let Some((last, last_offset)) = runs.last_mut() else {
                runs.push((0..end, offset));
                continue;
            };
            if *last_offset == offset {
                last.end = end;
                continue;
            }
            // New blocks continue the run before them, unless they would take the numbers of the one that follows. A
            // table that grows in many folders at once would then crowd onto a few slots.
            let (new, continued) = (last.end..start, *last_offset + i64::from(last.end));
            if (continued..continued + new.len() as i64).contains(&number) {
                let first = mix(0, continued as u64) % u64::from(SLOTS);
                runs.push((new.clone(), first as i64 - i64::from(new.start)));
            } else {
                last.end = start;
            }
            runs.push((start..end, offset));
        }
        runs.iter_mut().rev().take(1).for_each(|(last, _)| last.end = end);
        runs.sort_by_key(|(blocks, _)| Reverse(blocks.len()));
        let mut kept = Vec::from_iter(runs.into_iter().take(RUNS_MAX).map(|(blocks, offset)| (blocks.start, offset)));
        kept.sort_unstable();
        kept.retain(|&run| run != (0, 0));
        Numbering(kept)
    }

    /// A block's number.
    pub fn number_of(&self, block: BlockId) -> i64 {
        self.run_at(block).1 + i64::from(block)
    }

    /// Splits `blocks` into stretches with consecutive numbers, each with what is added to its ids.
    pub(crate) fn split(&self, mut blocks: Range<BlockId>) -> impl Iterator<Item = (Range<BlockId>, i64)> + '_ {
        std::iter::from_fn(move || {
            let (start, (run_end, offset)) = (blocks.start, self.run_at(blocks.start));
            blocks.start = run_end.min(blocks.end);
            (start < blocks.end).then_some((start..blocks.start, offset))
        })
    }

    /// The end and the offset of a block's run.
    fn run_at(&self, block: BlockId) -> (BlockId, i64) {
        let (earlier, later) = self.0.split_at(self.0.partition_point(|&(first, _)| first <= block));
        (later.first().map_or(BlockId::MAX, |run| run.0), earlier.last().map_or(0, |run| run.1))
    }
}

/// One run that starts at this number, which is all that format 4 could store.
impl From<i64> for Numbering {
    fn from(first_number: i64) -> Numbering {
        Numbering::of([(1, Some(first_number))])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_blocks_keep_their_numbers_and_new_ones_continue_a_run_that_has_room() {
        let numbering = Numbering::of([(2, None), (2, Some(10)), (1, None), (1, Some(20)), (2, None)]);
        assert_eq!(Vec::from_iter((0..8).map(|block| numbering.number_of(block))), [8, 9, 10, 11, 12, 20, 21, 22]);
        assert_eq!(Vec::from_iter(numbering.split(3..7)), [(3..5, 8), (5..7, 15)]);
    }

    #[test]
    fn a_table_that_grows_in_many_folders_keeps_few_runs_and_spreads_over_the_slots() {
        let (folders, mut numbering) = (500, Numbering::default());
        for files in 1..40 {
            let old = |folder, file| Some(numbering.number_of(folder * files + file));
            let of_folder = |folder| (0..files).map(move |file| old(folder, file)).chain([None]);
            let numbers = Vec::from_iter((0..folders).flat_map(of_folder));
            numbering = Numbering::of(numbers.iter().map(|&number| (1, number)));
            assert!((0..).zip(numbers).all(|(block, old)| old.is_none_or(|old| old == numbering.number_of(block))));
        }
        let distinct = std::collections::HashSet::<_>::from_iter((0..folders * 40).map(|it| numbering.number_of(it)));
        assert!(numbering.0.len() <= 1001 && distinct.len() > 17_000, "{} numbers", distinct.len());
    }

    #[test]
    fn only_the_shortest_runs_are_given_up() {
        let numbering = Numbering::of((0..6000).map(|run| (1 + u32::from(run % 3 == 2), Some(100 * run))));
        assert!(numbering.0.len() <= RUNS_MAX);
        assert!((0..2000).all(|long| numbering.number_of(4 * long + 2) == 100 * i64::from(3 * long + 2)));
    }
}
