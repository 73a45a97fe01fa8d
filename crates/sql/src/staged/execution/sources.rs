//! Reads a branch's source as a sequence of morsels: small units of work, each of which produces some rows.
//!
//! Invariant: a source holds one block, one page or one [`HashWindow`] at a time. Only a window function that cannot be
//! [streamed](StreamedWindow) holds more, namely a whole `PARTITION BY` group.

use arrow::array::{AsArray, UInt32Array};
use arrow::datatypes::Int64Type;
use datafusion::logical_expr::{Aggregate, LogicalPlan};
use firstlight_compute::aggregate::hash_keys;
use firstlight_compute::{HashRange, Page, Pages};
use firstlight_model::Input;

use super::broadcast::fill_broadcasts;
use super::context::StageContext;
use super::placement::bucket_of;
use crate::error::{Error, Result};
use crate::execution::units::of_lowest_levels;
use crate::operators::limits::MAX_BYTES;
use crate::operators::{Grouping, Order, PartitionedJoin, RowBatch, Sink, StreamedWindow, local, rows_of};
use crate::staged::physical_plan::{Branch, BranchSource, SortSpec};

/// The target size of a hash window. Each one reopens a join's probe side, which favours large windows, but every
/// thread holds one outside the node's memory budget.
const WINDOW_BYTES: usize = 8 << 20;

/// How many rows are sampled, over all partitions, as the range boundaries of a distributed sort.
const SAMPLED_ROWS: usize = 1 << 14;

const COPIES_IN_A_BATCH: usize = 1 << 16;

/// A unit of a source's work, which sends its rows to a sink.
pub(super) type Morsel<'a> = Box<dyn FnOnce(Sink<'_>) -> Result<()> + Send + 'a>;
pub(super) type Morsels<'a> = Box<dyn Iterator<Item = Result<Morsel<'a>>> + Send + 'a>;

/// Opens this partition's part of the source of `branch`.
pub(super) fn open<'a>(branch: &Branch, context: &StageContext) -> Result<Morsels<'a>> {
    Ok(match &branch.source {
        BranchSource::Scan { .. } => Box::new(branch.path().into_iter().flat_map({
            let (first, step) = (context.task.partition as usize, context.task.partitions as usize);
            move |path| {
                let blocks = path.blocks_to_read().into_iter().skip(first).step_by(step).collect();
                path.table.reading_ahead(blocks, &path.columns).map(move |block| {
                    let batches = path.table.read(block, &path.columns)?.batches;
                    morsel(|sink| batches.into_iter().try_for_each(|batch| sink(batch.into())))
                })
            }
        })),
        BranchSource::Union(..) => return Err(Error::refusal("a stage has the maps' scan; please report this bug")),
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
        BranchSource::Window(input, node) => window_functions(*input, fill_broadcasts(node, Some(context))?, context)?,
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
    let (grouping, mut pages) = (Grouping::new(node, false)?, context.read(input)?.peekable());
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
    Ok(pages.map(move |page| grouping.evaluate(&page?)).chain(totals))
}

/// Joins two shuffled inputs, by building a hash table on one window of the build side at a time and streaming the same
/// buckets of the probe side past it.
///
/// A hot key on the build side spans several windows, and the probe side is never held, so skew takes no extra memory.
fn join<'a>(sides: [Input; 2], node: &LogicalPlan, context: &StageContext) -> Result<Morsels<'a>> {
    let (inputs, hash_range) = ([context.input(sides[0])?, context.input(sides[1])?], context.hash_range());
    let mut passes = Vec::new();
    for pass in PartitionedJoin::passes(node, usize::from(inputs[1].bytes() < inputs[0].bytes()))? {
        let windows = HashWindows::new(sides[pass.side], context, |hash| u64::from(hash) + 1)?;
        let (other, pass) = (inputs[1 - pass.side].clone(), std::sync::Arc::new(pass));
        passes.push(windows.map(move |window| {
            let (HashWindow { rows, first, last }, other, pass) = (window?, other.clone(), pass.clone());
            // Widen the range to whole buckets, since equal keys have different salts.
            let buckets = HashRange { start: bucket_of(first, hash_range).start, end: bucket_of(last, hash_range).end };
            morsel(move |sink| pass.run(&rows, other.read(buckets).map(|page| Ok(rows_of(&page?))), sink))
        }));
    }
    Ok(Box::new(passes.into_iter().flatten()))
}

/// Runs a window operator: streamed over an external sort if its functions allow, and otherwise in memory.
fn window_functions<'a>(input: Input, node: LogicalPlan, context: &StageContext) -> Result<Morsels<'a>> {
    let (order, hash_range) = (Order::canonical(&[], node.inputs()[0].schema())?, context.hash_range());
    let Some(first) = context.read(input)?.next().transpose()? else { return Ok(Box::new(std::iter::empty())) };
    let Some(streamed) = StreamedWindow::new(&node, &rows_of(&first))? else {
        // Each hash window ends at a bucket's end, so it holds whole `PARTITION BY` groups.
        let windows = HashWindows::new(input, context, move |hash| bucket_of(hash, hash_range).end)?;
        let apply =
            move |window: Result<HashWindow>| local::apply(&node, vec![order.first(&window?.rows, usize::MAX)?]);
        return Ok(one_morsel_per_batch(windows.map(apply)));
    };
    let mut sorter = streamed.sorter(order, &context.task.run_store);
    context.read(input)?.try_for_each(|page| sorter.push(rows_of(&page?)))?;
    sorter.finish(&*context.task.pause)?;
    Ok(Box::new(std::iter::once(morsel(move |sink| streamed.run(sorter, sink)))))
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

/// As many of an input's rows as are held in memory at once: those with hashes from `first` to `last`.
struct HashWindow {
    rows: RowBatch,
    first: u32,
    last: u32,
}

/// Cuts an input into [`HashWindow`]s. Once a window is full it still extends to `end` of its last hash, so that rows
/// which must stay together do.
struct HashWindows<End> {
    pages: Pages<'static>,
    left_over: Option<Page>,
    max_rows: usize,
    end: End,
}

impl<End: Fn(u32) -> u64> HashWindows<End> {
    fn new(input: Input, context: &StageContext, end: End) -> Result<HashWindows<End>> {
        Ok(HashWindows {
            pages: context.read(input)?,
            left_over: None,
            max_rows: context.size_limits.rows_in_stages() as usize,
            end,
        })
    }

    fn fill(&mut self) -> Result<Option<HashWindow>> {
        let (mut batches, mut rows, mut bytes) = (Vec::new(), 0, 0);
        let (mut reached, mut end) = (None, HashRange::ALL.end);
        while let Some(page) = self.left_over.take().map(Ok).or_else(|| self.pages.next()).transpose()? {
            let inside = page.within(HashRange { start: 0, end });
            if let (Some(&first), Some(&last)) = (inside.hashes().first(), inside.hashes().last()) {
                let batch = rows_of(&inside);
                rows += batch.count;
                bytes += batch.bytes() + size_of_val(inside.hashes());
                batches.push(batch);
                reached = Some((reached.map_or(first, |(first, _)| first), last));
                if bytes >= WINDOW_BYTES || rows >= self.max_rows {
                    end = end.min((self.end)(last));
                }
            }
            if bytes > MAX_BYTES {
                return Err(Error::refusal(format!(
                    "One partition of a window function takes over {} GiB; PARTITION BY more columns, or filter first",
                    MAX_BYTES >> 30
                )));
            }
            if inside.rows() < page.rows() {
                self.left_over = Some(Page::new(page.batch().slice(inside.rows(), page.rows() - inside.rows())));
                break;
            }
        }
        Ok(RowBatch::concat(&batches)?.zip(reached).map(|(rows, (first, last))| HashWindow { rows, first, last }))
    }
}

impl<End: Fn(u32) -> u64> Iterator for HashWindows<End> {
    type Item = Result<HashWindow>;

    fn next(&mut self) -> Option<Result<HashWindow>> {
        self.fill().transpose()
    }
}
