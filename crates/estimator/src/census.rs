//! Two-phase sampling for a table with no kept sample: a *census* of the cheap columns, and a sample of the others.
//!
//! Nothing in the index shows that an unread block is not all of one small group, so that group's interval must leave
//! room for whole blocks. A census reads just the keys and the filter of every block. It gives each group's exact size, by
//! which its totals are then scaled, and the most rows that it has in one block, which is all that needs room.
//!
//! Invariant: the chunks before [`CensusDesign::end`] count every block once: their own, and between them all the later ones.

use std::ops::Range;

use firstlight_model::{Cut, Plan, Scan};

use super::cell::MIN_BLOCKS_FOR_INTERVALS;

/// A shorter scan ends before it has intervals. In a longer one a census would put off intervals that are narrow anyway.
const SCAN_BLOCKS: Range<u32> = 64..1 << 16;
/// One block in this many is read before the census starts, so that first estimates do not wait for it.
const START_ONE_IN: u32 = 32;
/// How many later blocks one chunk counts.
const BLOCKS_PER_CHUNK: u32 = 15;

/// Which chunks of a scan take its census.
#[derive(Clone, Debug)]
pub struct CensusDesign {
    /// The ranks of the chunks that count later blocks.
    takers: Range<u32>,
    chunks: u32,
}

impl CensusDesign {
    /// `None` unless the plan estimates from blocks, and has a fitting number of them.
    pub fn of(plan: &Plan) -> Option<CensusDesign> {
        let chunks = plan.scan.len();
        let is_fitting = plan.observed_ranks > 0 && !plan.scan.has_sample() && SCAN_BLOCKS.contains(&chunks);
        is_fitting.then(|| CensusDesign::for_chunks(chunks))
    }

    fn for_chunks(chunks: u32) -> CensusDesign {
        let first = (chunks / START_ONE_IN).max(MIN_BLOCKS_FOR_INTERVALS as u32);
        CensusDesign { takers: first..first + (chunks - first).div_ceil(BLOCKS_PER_CHUNK + 1), chunks }
    }

    /// The rank of the first chunk that has no part in the census.
    pub fn end(&self) -> u32 {
        self.takers.end
    }

    /// The ranks of the later chunks whose blocks the chunk of this `rank` counts.
    pub fn counted_by(&self, rank: u32) -> Range<u32> {
        let start = |rank: u32| self.end() + rank.saturating_sub(self.takers.start) * BLOCKS_PER_CHUNK;
        start(rank).min(self.chunks)..start(rank + 1).min(self.chunks)
    }

    pub(super) fn is_complete(&self, scan: &Scan, cut: &Cut) -> bool {
        scan.in_order().take(self.end() as usize).all(|chunk| cut.contains(chunk.id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_later_block_is_counted_once_by_the_end_of_the_census() {
        for chunks in SCAN_BLOCKS.step_by(97).chain(64..200) {
            let design = CensusDesign::for_chunks(chunks);
            assert!((0..design.end()).flat_map(|rank| design.counted_by(rank)).eq(design.end()..chunks));
            assert!(design.counted_by(design.end()).is_empty());
        }
    }
}
