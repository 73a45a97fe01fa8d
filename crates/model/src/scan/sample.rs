//! The part of a scan that reads the table's kept sample.
//!
//! Invariant: the sample's chunks have the lowest ranks, level by level. So in every map they come before the table's own
//! blocks, and the order of those is just what it would be without a sample.

use super::{Needed, Scan};
use crate::{BlockId, Cut, Level};

impl Scan {
    /// The same scan, starting with the needed blocks of each level of a sample. Their numbers must rise, and lie above
    /// those of the table's own blocks. This must be the last change to a scan.
    pub fn starting_with_sample(self, levels: &[Vec<BlockId>]) -> Scan {
        let level_ends = levels.iter().scan(0, |end, level| {
            *end += level.len() as u32;
            Some(*end)
        });
        Scan { sample: Needed::ranges(levels.iter().flatten().copied()), level_ends: level_ends.collect(), ..self }
    }

    /// The scan of just the table's own blocks.
    pub fn without_sample(&self) -> Scan {
        Scan { sample: Vec::new(), level_ends: Vec::new(), ..self.clone() }
    }

    /// Whether the scan starts with a sample, and so leaves the sampled rows out of the table's own blocks. That is so
    /// even if statistics show that it needs none of the sample's blocks.
    pub fn has_sample(&self) -> bool {
        !self.level_ends.is_empty()
    }

    /// How many chunks read the sample.
    pub fn sample_len(&self) -> u32 {
        self.level_ends.last().copied().unwrap_or(0)
    }

    /// The needed blocks of the sample, in the planned order.
    pub fn sample_blocks(&self) -> impl Iterator<Item = BlockId> + '_ {
        self.sample.iter().flat_map(|needed| needed.blocks.clone())
    }

    /// How many of the sample's levels end at or before this rank.
    pub fn levels_before(&self, rank: u32) -> Level {
        self.level_ends.partition_point(|&end| end <= rank) as Level
    }

    /// How many levels, from the lowest, are wholly in `cut`.
    pub fn whole_levels(&self, cut: &Cut) -> Level {
        let first_missing = self.in_order().take(self.sample_len() as usize).find(|chunk| !cut.contains(chunk.id));
        self.levels_before(first_missing.map_or(u32::MAX, |chunk| chunk.rank))
    }

    /// What `cut` holds of the table's own blocks, as a cut of [`Scan::without_sample`].
    pub fn own_part_of(&self, cut: &Cut) -> Cut {
        let mut prefixes = cut.prefixes().to_vec();
        for block in self.sample_blocks() {
            let prefix = &mut prefixes[self.map_of(block) as usize];
            *prefix = prefix.saturating_sub(1);
        }
        prefixes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Chunk;

    fn scan() -> Scan {
        let levels = [vec![100, 101, 103], vec![], vec![110, 111, 112, 113, 120]];
        Scan::new(9, 7, 20..90).in_order_of_table(100).with_take_all(vec![33], 4).starting_with_sample(&levels)
    }

    #[test]
    fn the_sample_comes_first_and_changes_nothing_of_the_rest() {
        let scan = scan();
        let chunks = Vec::from_iter(scan.in_order());
        let blocks = Vec::from_iter(chunks.iter().map(|chunk| chunk.block));
        assert_eq!(blocks[..8], [100, 101, 103, 110, 111, 112, 113, 120]);
        assert_eq!(blocks[8..], Vec::from_iter(scan.without_sample().in_order().map(|chunk| chunk.block)));
        assert_eq!(scan.chunks_in(&scan.end().label()), chunks);
        assert_eq!(scan.own_part_of(&scan.end()), scan.without_sample().end());
    }

    #[test]
    fn a_level_is_whole_only_with_all_the_lower_ones() {
        let scan = scan();
        let after = |chunks: usize| {
            let mut prefixes = vec![0; 7];
            scan.in_order().take(chunks).for_each(|Chunk { id, .. }| prefixes[id.map as usize] += 1);
            scan.whole_levels(&prefixes.into())
        };
        assert_eq!([0, 2, 3, 7, 8, 50].map(after), [0, 0, 2, 2, 3, 3]);
    }
}
