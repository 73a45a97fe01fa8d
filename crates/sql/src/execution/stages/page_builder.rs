//! Builds pages from rows according to an [`OutputMode`], in map tasks and stages alike.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::Page;
use firstlight_compute::aggregate::hash_keys;

use super::broadcast::fill_broadcasts;
use super::context::StageContext;
use super::placement::Placement;
use crate::error::Result;
use crate::execution::units::{UnitGrouper, without_retired};
use crate::operators::{Expression, Grouping, Order, RowBatch, TopRanks, WindowKernels, any_null, local, page_of};
use crate::physical::{NullKeys, OutputMode};

/// An [`OutputMode`] with its expressions compiled and its broadcast inputs read.
pub(super) enum PageBuilder {
    Group(Box<Grouping>),
    /// Partial aggregation for early answers, of rows that carry their sampling unit.
    GroupByUnit(Box<Grouping>),
    /// The same aggregation for the exact answer, which needs the units only to leave retired rows out.
    GroupUnretired(Box<Grouping>),
    Shuffle(Vec<Expression>, NullKeys),
    ShuffleLeading(Vec<Expression>, WindowKernels, TopRanks),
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
            OutputMode::Observe(node, _) if observes && let Some(context) = context => {
                let grouping = Box::new(Grouping::new(node, true)?);
                if context.is_exact() {
                    PageBuilder::GroupUnretired(grouping)
                } else {
                    PageBuilder::GroupByUnit(grouping)
                }
            }
            OutputMode::Observe(node, joint) => {
                PageBuilder::Group(Box::new(Grouping::new(node, observes)?.with_joint_calls(joint)))
            }
            OutputMode::Shuffle(keys, nulls) => PageBuilder::Shuffle(compile(keys, context)?, *nulls),
            OutputMode::ShuffleLeading(keys, window, ranks) => match WindowKernels::of(window) {
                Some(window) => PageBuilder::ShuffleLeading(compile(keys, context)?, window, *ranks),
                None => PageBuilder::Shuffle(compile(keys, context)?, NullKeys::Match),
            },
            OutputMode::Keep | OutputMode::Gather(..) => PageBuilder::Keep,
            OutputMode::Range(sort_spec, sample) => {
                PageBuilder::Range(sort_spec.order()?, local::evaluate(&fill_broadcasts(sample, context)?)?)
            }
            OutputMode::Answer => PageBuilder::InOrder,
        })
    }

    /// Builds one page from all of `batches`. May return `None` if there are none.
    pub(super) fn page(&self, batches: &[RowBatch], placement: &Placement) -> Result<Option<Page>> {
        match self {
            PageBuilder::Group(grouping) => return group(grouping, batches.iter().cloned().map(Ok)).map(Some),
            PageBuilder::GroupUnretired(grouping) => {
                return group(grouping, batches.iter().map(without_retired)).map(Some);
            }
            _ => {}
        }
        let decoded = batches.iter().map(RowBatch::decoded).collect::<Result<Vec<_>, _>>()?;
        let Some(rows) = RowBatch::concat(&decoded)? else { return Ok(None) };
        let page = match self {
            PageBuilder::Shuffle(keys, nulls) => shuffle(&rows, keys, *nulls, placement),
            PageBuilder::ShuffleLeading(keys, window, ranks) => {
                shuffle(&window.leading(rows, *ranks)?, keys, NullKeys::Match, placement)
            }
            PageBuilder::GroupByUnit(grouping) => {
                let mut grouper = UnitGrouper::new(grouping);
                grouper.update(&rows).and_then(|()| grouper.finish())
            }
            PageBuilder::Keep => placement.spread(rows),
            PageBuilder::Range(order, boundaries) => range(rows, order, boundaries),
            PageBuilder::InOrder | PageBuilder::Group(_) | PageBuilder::GroupUnretired(_) => {
                Ok(page_of(vec![0; rows.count], rows)?)
            }
        };
        page.map(Some)
    }
}

/// The expressions of the projection `keys`.
fn compile(keys: &LogicalPlan, context: Option<&StageContext>) -> Result<Vec<Expression>> {
    let keys = fill_broadcasts(keys, context)?;
    keys.expressions().iter().map(|key| Ok(Expression::compile(key, keys.inputs()[0].schema())?)).collect()
}

fn group(grouping: &Grouping, mut batches: impl Iterator<Item = Result<RowBatch>>) -> Result<Page> {
    let mut grouper = grouping.aggregation.grouper();
    batches.try_for_each(|rows| grouping.update(&mut grouper, &rows?))?;
    Ok(grouper.finish(None)?)
}

fn shuffle(rows: &RowBatch, keys: &[Expression], nulls: NullKeys, placement: &Placement) -> Result<Page> {
    let keys = keys.iter().map(|key| key.evaluate(rows)).collect::<Result<Vec<_>, _>>()?;
    let (hashes, matchable) = (hash_keys(&keys, rows.count)?, any_null(&keys).filter(|_| nulls != NullKeys::Match));
    let keyed = hashes.into_iter().zip(0..);
    let Some(matchable) = matchable else { return placement.scatter(rows, keyed, Vec::new()) };
    let free = if nulls == NullKeys::Keep { (!matchable.inner()).set_indices_u32().collect() } else { Vec::new() };
    placement.scatter(rows, keyed.filter(|&(_, row)| matchable.is_valid(row as usize)), free)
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
