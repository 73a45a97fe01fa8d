//! Groups that the index shows to exist, but of which a sample of blocks has read nothing.
//!
//! A group that lasts for a short stretch of a log falls between the blocks that are read, and leaves no trace in them.
//! But if its key sorts before or after the usual ones, it is the bound of its blocks in the index. An estimate is not
//! called complete until one of those blocks has been read. A key that sorts among the others cannot be found this way.

use std::collections::{BTreeMap, HashSet};

use arrow::array::Array;
use arrow::row::{RowConverter, SortField};
use firstlight_compute::Result;
use firstlight_model::{BlockId, ChunkId, Cut, Scan};

use super::block_statistics::{BlockStatistics, ExpressionBounds, Role, ZonePieces};
use super::cell::MIN_GROUP_SHARE;
use super::floats::failure;

/// A key with more distinct bounds than this is a measurement or an id, whose extremes are not groups of any size.
const MAX_DISTINCT_BOUNDS: usize = 16;
/// Of the blocks that hold an outlying key, only so many of the first in the scan are looked for in a cut.
const CHUNKS_KEPT: usize = 64;

/// For the least and the greatest value of each key, the first chunks that hold it.
pub(super) struct OutlyingKeys(Vec<Vec<ChunkId>>);

impl OutlyingKeys {
    /// Bounds that cannot be evaluated are left out.
    pub(super) fn new(statistics: &BlockStatistics, scan: &Scan, pieces: &ZonePieces) -> OutlyingKeys {
        let keys = statistics.expressions.iter().filter(|expression| matches!(expression.role, Role::Key(_)));
        let weight = |block| pieces.size_of(block).1;
        let holders = keys.flat_map(|key| outlying_blocks(key, &pieces.first_blocks, &weight).unwrap_or_default());
        let first_chunks = |holders: HashSet<BlockId>| {
            let zones = HashSet::<_>::from_iter(holders.iter().map(|&block| statistics.zones.of(block)));
            let chunks = scan.in_order().filter(|chunk| zones.contains(&statistics.zones.of(chunk.block)));
            chunks.take(CHUNKS_KEPT.min(holders.len())).map(|chunk| chunk.id).collect()
        };
        OutlyingKeys(holders.map(first_chunks).collect())
    }

    /// Whether some key has a value that no block in `cut` reaches.
    pub(super) fn is_any_unread(&self, cut: &Cut) -> bool {
        self.0.iter().any(|chunks| !chunks.iter().any(|&chunk| cut.contains(chunk)))
    }
}

/// At each end of a key's values, the fewest blocks with the most extreme bounds that could hold a group which counts.
fn outlying_blocks(
    key: &ExpressionBounds,
    blocks: &[BlockId],
    weight: &dyn Fn(BlockId) -> u64,
) -> Result<Vec<HashSet<BlockId>>> {
    // Two values for each block: the key at its lower bound, and at its upper one.
    let values = key.probe(blocks, &[0.0, 1.0])?;
    let converter = RowConverter::new(vec![SortField::new(values.data_type().clone())]).map_err(failure)?;
    let sortable = converter.convert_columns(std::slice::from_ref(&values)).map_err(failure)?;
    let mut by_value = BTreeMap::<_, Vec<BlockId>>::new();
    for place in (0..values.len()).filter(|&place| values.is_valid(place)) {
        by_value.entry(sortable.row(place)).or_default().push(blocks[place / 2]);
        if by_value.len() > MAX_DISTINCT_BOUNDS {
            return Ok(Vec::new());
        }
    }
    let least_weight = MIN_GROUP_SHARE * blocks.iter().map(|&block| weight(block)).sum::<u64>() as f64;
    let first_of = |by_value: &mut dyn Iterator<Item = &Vec<BlockId>>| {
        let (mut holders, mut held) = (HashSet::new(), 0);
        for blocks in by_value {
            held += blocks.iter().filter(|&&block| holders.insert(block)).map(|&block| weight(block)).sum::<u64>();
            if held as f64 >= least_weight {
                return Some(holders);
            }
        }
        None
    };
    Ok(first_of(&mut by_value.values()).into_iter().chain(first_of(&mut by_value.values().rev())).collect())
}
