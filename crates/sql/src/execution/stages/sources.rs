//! Reads a branch's source as a sequence of morsels: small units of work, each of which produces some rows.
//!
//! Invariant: a source holds one block, one page or one [`HashWindow`] at a time. Only a window function that cannot be
//! streamed holds more, namely a whole `PARTITION BY` group.

use std::sync::Arc;

use arrow::array::{AsArray, UInt32Array};
use arrow::datatypes::Int64Type;
use datafusion::logical_expr::{Aggregate, LogicalPlan};
use firstlight_compute::HashRange;
use firstlight_compute::aggregate::hash_keys;
use firstlight_model::Input;

use super::broadcast::fill_broadcasts;
use super::chain::{self, PreparedSegment};
use super::context::StageContext;
use super::hash_windows::{HashWindow, HashWindows};
use super::{key_list, windows};
use crate::error::{Error, Result};
use crate::execution::units::of_lowest_levels;
use crate::operators::{
    BlockScan, Grouping, Morsel, Operator, PartitionedJoin, RowBatch, Sink, has_subquery, local, rows_of,
};
use crate::physical::{Branch, BranchSource, SortSpec};

/// How many rows are sampled, over all partitions, as the range boundaries of a distributed sort.
const SAMPLED_ROWS: usize = 1 << 14;

const COPIES_IN_A_BATCH: usize = 1 << 16;

pub(super) type Morsels<'a> = Box<dyn Iterator<Item = Result<Morsel<'a>>> + Send + 'a>;

/// How many of a branch's operators its source runs itself: a scan runs the filter above it, unless that has a subquery.
pub(super) fn operators_run(branch: &Branch) -> usize {
    let is_plain_filter = |it: &Operator| matches!(it.plan, LogicalPlan::Filter(_)) && !has_subquery(&it.plan);
    usize::from(
        matches!(branch.source, BranchSource::Scan { .. }) && branch.operators.first().is_some_and(is_plain_filter),
    )
}

/// Opens this partition's part of the source of `branch`, whose rows go on to the `segments`.
pub(super) fn open<'a>(
    branch: &Branch,
    segments: &[Arc<PreparedSegment>],
    context: &StageContext,
) -> Result<Morsels<'a>> {
    Ok(match &branch.source {
        BranchSource::Scan { .. } if let Some(mut path) = branch.path() => {
            let (first, step) = (context.task.partition as usize, context.task.partitions as usize);
            let blocks = path.blocks_to_read().into_iter().skip(first).step_by(step).collect();
            path.operators.truncate(operators_run(branch));
            let live = chain::inputs(segments, path.columns.len());
            let scan = Arc::new(BlockScan::new(&path, &live, chain::key_filters(segments))?);
            Box::new(scan.reading_ahead(blocks, &path.columns).map(move |block| {
                let scan = scan.clone();
                morsel(move |sink| scan.read(block, sink))
            }))
        }
        BranchSource::Scan { .. } | BranchSource::Union(..) => {
            return Err(Error::refusal("a stage has the maps' scan; please report this bug"));
        }
        BranchSource::Once(_) if context.task.partition > 0 => Box::new(std::iter::empty()),
        BranchSource::Once(plan) => {
            one_morsel_per_batch([local::evaluate(&fill_broadcasts(plan, Some(context))?)].into_iter())
        }
        BranchSource::Rows(input) => one_morsel_per_batch(context.read(*input)?.map(|page| Ok(rows_of(&page?)))),
        BranchSource::LowestLevels => {
            one_morsel_per_batch(context.read(Input::State)?.map(|page| of_lowest_levels(&rows_of(&page?))))
        }
        BranchSource::Groups(input, node) => one_morsel_per_batch(groups(*input, node, context)?),
        BranchSource::SomeGroups(input, node) => {
            let mut wanted = SAMPLED_ROWS.div_ceil(context.task.partitions as usize);
            one_morsel_per_batch(groups(*input, node, context)?.map_while(move |rows| {
                let first = (wanted > 0).then(|| rows.map(|rows| rows.slice(0, wanted)))?;
                wanted -= first.as_ref().map_or(0, |rows| rows.count);
                Some(first)
            }))
        }
        BranchSource::Join(sides, node) => join(*sides, &fill_broadcasts(node, Some(context))?, context)?,
        BranchSource::Window(input, node) => windows::open(*input, fill_broadcasts(node, Some(context))?, context)?,
        BranchSource::KeyList(input, key) => one_morsel_per_batch([key_list::read(*input, key, context)].into_iter()),
        BranchSource::Ranks(ranks) => {
            let (sorted, ranks) = (ranks.sort(context)?, ranks.clone());
            Box::new(std::iter::once(morsel(move |sink| ranks.pick(&sorted, sink))))
        }
        // An early answer shows only the top k, so it skips the range shuffle.
        BranchSource::Sorted { counted: (input, node), .. } if context.is_early() => {
            copies(groups(*input, node, context)?)
        }
        BranchSource::Sorted { ranged, sort_spec, .. } => copies(sorted(*ranged, sort_spec, context)?),
    })
}

fn morsel<'a>(work: impl FnOnce(Sink<'_>) -> Result<()> + Send + 'a) -> Result<Morsel<'a>> {
    Ok(Box::new(work))
}

fn one_morsel_per_batch<'a>(batches: impl Iterator<Item = Result<RowBatch>> + Send + 'a) -> Morsels<'a> {
    Box::new(batches.map(|rows| rows.and_then(|rows| morsel(|sink| sink(rows)))))
}

/// Evaluates an aggregate from this partition's merged state.
fn groups(
    input: Input,
    node: &Aggregate,
    context: &StageContext,
) -> Result<impl Iterator<Item = Result<RowBatch>> + Send + use<>> {
    let is_observed = context.observes && input == Input::State;
    let (grouping, mut pages) = (Grouping::new(node, is_observed)?, context.read(input)?.peekable());
    // A grand total has a row even with no input. Only the partition that owns that row's hash emits it. If there were
    // any input, that partition would have state, so the row cannot be emitted twice.
    let mut totals = None;
    if pages.peek().is_none() {
        let rows = grouping.finalize(&[])?;
        let hashes = hash_keys(&rows.columns[..rows.columns.len() - node.aggr_expr.len()], rows.count)?;
        let own = (0..)
            .zip(hashes)
            .filter(|(_, hash)| (context.hash_range().start..context.hash_range().end).contains(&u64::from(*hash)));
        totals = Some(Ok(rows.take(&UInt32Array::from_iter_values(own.map(|(row, _)| row)))?));
    }
    let evaluate = move |page| match is_observed {
        true => grouping.evaluate(&grouping.aggregation.without_empty_groups(page)?),
        false => grouping.evaluate(&page),
    };
    Ok(pages.map(move |page| evaluate(page?)).chain(totals))
}

/// Joins two shuffled inputs, by building a hash table on one window of the build side at a time and streaming the same
/// buckets of the probe side past it.
///
/// A hot key on the build side spans several windows, and the probe side is never held, so skew takes no extra memory.
fn join<'a>(sides: [Input; 2], node: &LogicalPlan, context: &StageContext) -> Result<Morsels<'a>> {
    let (inputs, hash_range) = ([context.input(sides[0])?, context.input(sides[1])?], context.hash_range());
    let (buckets, mut passes) = (context.buckets, Vec::new());
    for pass in PartitionedJoin::passes(node, usize::from(inputs[1].bytes() < inputs[0].bytes()))? {
        let windows = HashWindows::new(sides[pass.side], context, |hash| u64::from(hash) + 1)?;
        let (other, pass) = (inputs[1 - pass.side].clone(), Arc::new(pass));
        passes.push(windows.map(move |window| {
            let (HashWindow { rows, first, last }, other, pass) = (window?, other.clone(), pass.clone());
            // Widen the range to whole buckets, since equal keys have different salts.
            let buckets =
                HashRange { start: buckets.around(first, hash_range).start, end: buckets.around(last, hash_range).end };
            morsel(move |sink| pass.run(&rows, other.read(buckets).map(|page| Ok(rows_of(&page?))), sink))
        }));
    }
    Ok(Box::new(passes.into_iter().flatten()))
}

/// Sorts range-partitioned rows. Hashes rise with the sort order, so sorting each window in turn sorts them all.
fn sorted(
    input: Input,
    sort_spec: &SortSpec,
    context: &StageContext,
) -> Result<impl Iterator<Item = Result<RowBatch>> + Send + use<>> {
    let order = sort_spec.order()?;
    let windows = HashWindows::new(input, context, |hash| u64::from(hash) + 1)?;
    Ok(windows.map(move |window| order.first(&window?.rows, usize::MAX)))
}

/// Expands counted rows, repeating each as many times as its last column says.
fn copies<'a>(counted: impl Iterator<Item = Result<RowBatch>> + Send + 'a) -> Morsels<'a> {
    Box::new(counted.map(|rows| {
        let mut rows = rows?;
        morsel(move |sink| {
            let counts = rows.columns.remove(rows.columns.len() - 1);
            let counts = counts.as_primitive::<Int64Type>().values().iter().zip(0..);
            let mut copies = counts.flat_map(|(&count, row)| std::iter::repeat_n(row, count as usize)).peekable();
            while copies.peek().is_some() {
                let batch: Vec<u32> = copies.by_ref().take(COPIES_IN_A_BATCH).collect();
                sink(rows.take(&batch.into())?)?;
            }
            Ok(())
        })
    }))
}
