//! Orders the table's own blocks so that those of the smallest groups come first, if the table is clustered by the group's key.
//!
//! An interval narrows as the blocks of its own group are read. The groups that outrun a sample are the small ones, and
//! they have few of the blocks.
//!
//! Invariant: a block's turn follows from its size and bounds in the index, and from the groups' sizes over the whole table. It never
//! follows from the block's own sampled rows, or the unread blocks would be just those that the sample understates.

use std::collections::BTreeMap;

use arrow::array::ArrayRef;
use arrow::compute::cast;
use arrow::row::{OwnedRow, RowConverter, SortField};
use datafusion::logical_expr::Expr;
use firstlight_compute::budget;
use firstlight_estimator::MIN_GROUP_SHARE;
use firstlight_model::{Chunk, Scan};
use firstlight_storage::tables::Table;

use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::lineage::Lineage;

/// The plan lists the whole order, at eight bytes a block.
const BLOCKS_MAX: u32 = 8192;
/// Blocks are ranked in so many bands, within each of which they keep their random order.
const BANDS: usize = 16;
/// A block is small if the average row is in one of this many times its size.
const SMALL_BLOCK_RATIO: f64 = 2.0;
/// Small blocks go first only if they are one block in this many, and not just the ends of large files...
const SMALL_BLOCKS_ONE_IN: usize = 4;
/// ...and only in a scan of at most so many blocks, since every job's planner then passes over them.
const SIZED_BLOCKS_MAX: u32 = 2048;

/// The same scan of the table's own blocks, with the small ones first if they are many. They are then the table's small
/// partitions, whose groups have the widest intervals and take the fewest rows to finish. This reads only the index.
pub(super) fn small_blocks_first(scan: Scan, table: &Table) -> Scan {
    if scan.len() > SIZED_BLOCKS_MAX {
        return scan;
    }
    let weights = Vec::from_iter(scan.needed().flatten().map(|block| table.weight(block) as f64));
    let usual = weights.iter().map(|weight| weight * weight).sum::<f64>() / weights.iter().sum::<f64>();
    let is_small = |weight: f64| SMALL_BLOCK_RATIO * weight < usual;
    if SMALL_BLOCKS_ONE_IN * weights.iter().filter(|&&weight| is_small(weight)).count() <= weights.len() {
        return scan;
    }
    let small = Vec::from_iter(scan.in_order().filter(|chunk| is_small(table.weight(chunk.block) as f64)));
    scan.prioritizing(&small)
}

/// The same scan of the table's own blocks, neediest first, if the first key of `split` is a bare column.
pub(super) fn neediest_first(scan: Scan, split: &PlanSplit) -> Result<Scan> {
    let table = &split.path.table;
    let is_listable = table.zones().is_per_block() && scan.len() <= BLOCKS_MAX;
    let Some((column, sample)) = key_column(split).zip(table.sample()).filter(|_| is_listable) else { return Ok(scan) };
    let data_type = table.schema().field(column).data_type();
    let converter = RowConverter::new(vec![SortField::new(data_type.clone())])?;
    let encode = |values: &ArrayRef| converter.convert_columns(&[cast(values, data_type)?]);

    let mut sizes = BTreeMap::<OwnedRow, f64>::new();
    for block in (0..sample.block_count()).filter(|&block| sample.level_of(block) == 0) {
        for batch in sample.read(table, block, &[column], &budget::check)? {
            encode(batch.column(0))?.iter().for_each(|key| *sizes.entry(key.owned()).or_default() += 1.0);
        }
    }
    let least_size = MIN_GROUP_SHARE * sizes.values().sum::<f64>();
    let [lows, highs] = table.zone_statistics(column).loose_bounds.each_ref().map(encode);
    let (lows, highs) = (lows?, highs?);
    // A row of a group narrows its interval in inverse proportion to the group's size. So this is the mean gain of a row.
    let need = |chunk: &Chunk| {
        let [low, high] = [&lows, &highs].map(|bounds| bounds.row(chunk.block as usize).owned());
        let within = sizes.range(low..).take_while(|(key, _)| **key <= high).map(|(_, &size)| size);
        within.clone().filter(|&size| size >= least_size).count() as f64 / within.sum::<f64>().max(1.0)
    };
    let mut chunks = Vec::from_iter(scan.in_order().map(|chunk| (need(&chunk), chunk)));
    chunks.sort_by(|a, b| b.0.total_cmp(&a.0));
    let band_len = chunks.len().div_ceil(BANDS).max(1);
    chunks.chunks_mut(band_len).for_each(|band| band.sort_by_key(|(_, chunk)| chunk.rank));
    Ok(scan.prioritizing(&Vec::from_iter(chunks.into_iter().map(|(_, chunk)| chunk))))
}

/// The place in the table of the aggregate's first key.
fn key_column(split: &PlanSplit) -> Option<usize> {
    let mut lineage = Lineage::new(&split.path.schema);
    split.path.row_wise().iter().for_each(|operator| lineage.pass(operator));
    let Expr::Column(key) = lineage.origin(split.grouping.as_ref()?.group_expr.first()?).formula()? else {
        return None;
    };
    split.path.table_column(&key).filter(|&column| !split.path.table.schema().field(column).data_type().is_nested())
}
