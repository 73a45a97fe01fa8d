//! Builds pages from rows according to an [`OutputMode`], in map tasks and stages alike.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::UInt32Type;
use firstlight_compute::Page;
use firstlight_compute::aggregate::hash_keys;
use firstlight_model::BlockId;

use super::broadcast::fill_broadcasts;
use super::context::StageContext;
use super::placement::{Placement, scatter};
use crate::error::{Error, Result};
use crate::operators::{Expression, Grouping, Order, RowBatch, any_null, local, page_of};
use crate::staged::physical_plan::{NullKeys, OutputMode};

/// An [`OutputMode`] with its expressions compiled and its broadcast inputs read.
pub(super) enum PageBuilder {
    Group(Box<Grouping>),
    /// Partial aggregation at an early cut, of rows that carry their block's id if that block is observed.
    GroupByBlock(Box<Grouping>),
    Shuffle(Vec<Expression>, NullKeys),
    Keep,
    /// Range partitioning, with the rows that are the boundaries between ranges.
    Range(Order, RowBatch),
    InOrder,
}

impl PageBuilder {
    /// Compiles `output_mode`. `observes` tells whether the plan has any observed blocks.
    pub(super) fn new(output_mode: &OutputMode, observes: bool, context: Option<&StageContext>) -> Result<PageBuilder> {
        Ok(match output_mode {
            OutputMode::Group(node) => PageBuilder::Group(Box::new(Grouping::new(node, false)?)),
            OutputMode::Observe(node) if observes && context.is_some_and(StageContext::is_early) => {
                PageBuilder::GroupByBlock(Box::new(Grouping::new(node, true)?))
            }
            OutputMode::Observe(node) => PageBuilder::Group(Box::new(Grouping::new(node, observes)?)),
            OutputMode::Shuffle(keys, nulls) => {
                let keys = fill_broadcasts(keys, context)?;
                let compile = |key| Expression::compile(&key, keys.inputs()[0].schema());
                PageBuilder::Shuffle(keys.expressions().into_iter().map(compile).collect::<Result<_, _>>()?, *nulls)
            }
            OutputMode::Keep | OutputMode::Gather(..) => PageBuilder::Keep,
            OutputMode::Range(sort_spec, sample) => {
                PageBuilder::Range(sort_spec.order()?, local::evaluate(&fill_broadcasts(sample, context)?)?)
            }
            OutputMode::Answer => PageBuilder::InOrder,
        })
    }

    /// Builds one page from all of `batches`. May return `None` if there are none.
    pub(super) fn page(&self, batches: &[RowBatch], placement: &Placement) -> Result<Option<Page>> {
        if let PageBuilder::Group(grouping) = self {
            return group(grouping, batches, None).map(Some);
        }
        let decoded = batches.iter().map(RowBatch::decoded).collect::<Result<Vec<_>, _>>()?;
        let Some(rows) = RowBatch::concat(&decoded)? else { return Ok(None) };
        let page = match self {
            PageBuilder::Shuffle(keys, nulls) => shuffle(&rows, keys, *nulls, placement),
            PageBuilder::GroupByBlock(grouping) => group_by_block(grouping, &rows),
            PageBuilder::Keep => scatter(&rows, |row| Some(placement.anywhere(row))),
            PageBuilder::Range(order, boundaries) => range(rows, order, boundaries),
            PageBuilder::InOrder | PageBuilder::Group(_) => Ok(page_of(vec![0; rows.count], rows)?),
        };
        page.map(Some)
    }
}

pub(super) fn group(grouping: &Grouping, batches: &[RowBatch], observed: Option<BlockId>) -> Result<Page> {
    let mut grouper = grouping.aggregation.grouper();
    batches.iter().try_for_each(|rows| grouping.update(&mut grouper, rows))?;
    Ok(grouper.finish(observed)?)
}

/// Aggregates each observed block's rows separately, so that the state records every block's own contribution.
fn group_by_block(grouping: &Grouping, rows: &RowBatch) -> Result<Page> {
    let blocks = rows.carried.first().ok_or_else(|| Error::refusal("the rows' blocks are not known"))?;
    let mut rows_by_block: BTreeMap<Option<BlockId>, Vec<u32>> = BTreeMap::new();
    for (block, row) in blocks.as_primitive::<UInt32Type>().iter().zip(0..) {
        rows_by_block.entry(block).or_default().push(row);
    }
    let pages = rows_by_block.into_iter().map(|(block, own)| group(grouping, &[rows.take(&own.into())?], block));
    Ok(grouping.aggregation.combine(&pages.collect::<Result<Vec<_>>>()?)?)
}

fn shuffle(rows: &RowBatch, keys: &[Expression], nulls: NullKeys, placement: &Placement) -> Result<Page> {
    let keys = keys.iter().map(|key| key.evaluate(rows)).collect::<Result<Vec<_>, _>>()?;
    let (hashes, matchable) = (hash_keys(&keys, rows.count)?, any_null(&keys).filter(|_| nulls != NullKeys::Match));
    scatter(rows, |row| match &matchable {
        Some(matchable) if matchable.is_null(row) => (nulls == NullKeys::Keep).then(|| placement.anywhere(row)),
        _ => Some(placement.by_key(row, hashes[row])),
    })
}

/// Range-partitions `rows` by sorting the boundaries in among them. A row's hash is proportional to the number of
/// boundaries before it, so hash order agrees with sort order.
fn range(rows: RowBatch, order: &Order, boundaries: &RowBatch) -> Result<Page> {
    let marked = |rows: RowBatch, is_row| RowBatch {
        carried: vec![Arc::new(BooleanArray::from(vec![is_row; rows.count]))],
        ..rows
    };
    let both = RowBatch::concat(&[marked(boundaries.clone(), false), marked(rows.clone(), true)])?.unwrap_or(rows);
    let mut sorted = order.first(&both, usize::MAX)?;
    let is_row = sorted.carried.remove(0);
    let (mut passed, mut hashes) = (0, Vec::new());
    for is_row in is_row.as_boolean().values() {
        match is_row {
            true => hashes.push(((passed << 32) / (boundaries.count as u64 + 1)) as u32),
            false => passed += 1,
        }
    }
    Ok(page_of(hashes, sorted.filter(is_row.as_boolean())?)?)
}
