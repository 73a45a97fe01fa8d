//! Zones: the stretches of a table's blocks for which planners and estimators have statistics.
//!
//! In most tables each block is a zone. In a very large one, a zone is about a thousand neighbouring blocks, whose bounds
//! hold for each of them but say nothing of how they differ.

use std::ops::Range;
use std::sync::Arc;

use crate::{BlockId, BlockSet};

/// How a table's blocks are grouped into zones. By default each block is one.
#[derive(Clone, Debug, Default)]
pub struct Zones(Option<Arc<[BlockId]>>);

impl Zones {
    /// Zones that end just before each of these blocks.
    pub fn ending_at(ends: impl IntoIterator<Item = BlockId>) -> Zones {
        Zones(Some(ends.into_iter().collect()))
    }

    /// Whether each block is a zone.
    pub fn is_per_block(&self) -> bool {
        self.0.is_none()
    }

    /// The zone of a block.
    #[inline]
    pub fn of(&self, block: BlockId) -> usize {
        self.0.as_ref().map_or(block as usize, |ends| ends.partition_point(|&end| end <= block))
    }

    /// The blocks of a zone.
    pub fn blocks(&self, zone: usize) -> Range<BlockId> {
        match &self.0 {
            Some(ends) => zone.checked_sub(1).map_or(0, |before| ends[before])..ends[zone],
            None => zone as BlockId..zone as BlockId + 1,
        }
    }

    /// Splits `blocks` into ranges that each lie in one zone.
    pub fn split<'a>(&'a self, blocks: &'a BlockSet) -> impl Iterator<Item = Range<BlockId>> + 'a {
        blocks.ranges().iter().flat_map(move |range| {
            let zones = (self.of(range.start)..=self.of(range.end - 1)).map(|zone| self.blocks(zone));
            zones.map(|zone| zone.start.max(range.start)..zone.end.min(range.end))
        })
    }
}
