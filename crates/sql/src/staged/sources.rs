//! Reads a stage's inputs as rows, a little at a time.
//!
//! Invariant: a source holds one block, one page or one *window* of hashes at a time. Only a partition of a window function
//! that cannot be [streamed](StreamedWindow) can make that larger.

use arrow::array::{AsArray, UInt32Array};
use arrow::datatypes::Int64Type;
use datafusion::logical_expr::{Aggregate, LogicalPlan};
use firstlight_model::Input;

use super::inlet;
use super::layout::{Branch, Ranking, Source};
use super::placement::bucket_of;
use super::stage::Run;
use crate::error::{Error, Result};
use crate::operators::whole::{self, MOST_BYTES};
use crate::operators::{Grouping, HeldJoin, Order, Rows, Sink, StreamedWindow, rows_of};
use firstlight_compute::aggregate::hash_keys;
use firstlight_compute::{HashRange, Page, Pages};

/// Each window reopens a join's other side, which favours large ones. Every thread holds one, outside the node's budget.
const WINDOW_BYTES: usize = 8 << 20;

/// How many rows divide a sort's input, over all the partitions.
const SAMPLED_ROWS: usize = 1 << 14;

const COPIES_IN_A_BATCH: usize = 1 << 16;

/// A part of a source's work, which gives its rows to a sink.
pub(super) type Portion<'a> = Box<dyn FnOnce(Sink<'_>) -> Result<()> + Send + 'a>;
pub(super) type Portions<'a> = Box<dyn Iterator<Item = Result<Portion<'a>>> + Send + 'a>;

/// All of one partition's rows from the source of `branch`.
pub(super) fn open<'a>(branch: &Branch, run: &Run) -> Result<Portions<'a>> {
    Ok(match &branch.source {
        Source::Scan { .. } => Box::new(branch.route().into_iter().flat_map({
            let (first, step) = (run.task.partition as usize, run.task.partitions as usize);
            move |route| {
                let blocks = route.needed_blocks().into_iter().skip(first).step_by(step).collect();
                route.table.reading_ahead(blocks, &route.columns).map(move |block| {
                    let batches = route.table.read(block, &route.columns)?.batches;
                    portion(|sink| batches.into_iter().try_for_each(|batch| sink(batch.into())))
                })
            }
        })),
        Source::Once(_) if run.task.partition > 0 => Box::new(std::iter::empty()),
        Source::Once(plan) => as_they_are([whole::evaluate(&inlet::fill(plan, Some(run))?)].into_iter()),
        Source::Rows(input) => as_they_are(run.read(*input)?.map(|page| Ok(rows_of(&page?)))),
        Source::Groups(input, node) => as_they_are(groups(*input, node, run)?),
        Source::SomeGroups(input, node) => {
            let mut wanted = SAMPLED_ROWS.div_ceil(run.task.partitions as usize);
            as_they_are(groups(*input, node, run)?.map_while(move |rows| {
                let first = (wanted > 0).then(|| rows.map(|rows| rows.slice(0, wanted)))?;
                wanted -= first.as_ref().map_or(0, |rows| rows.count);
                Some(first)
            }))
        }
        Source::Join(sides, node) => join(*sides, &inlet::fill(node, Some(run))?, run)?,
        Source::Window(input, node) => window_functions(*input, inlet::fill(node, Some(run))?, run)?,
        Source::Ranks(ranks) => {
            let (sorted, ranks) = (ranks.sort(run)?, ranks.clone());
            Box::new(std::iter::once(portion(move |sink| ranks.pick(&sorted, sink))))
        }
        Source::Sorted { counted: (input, node), .. } if run.is_early() => copies(groups(*input, node, run)?),
        Source::Sorted { ranged, ranking, .. } => copies(sorted(*ranged, ranking, run)?),
    })
}

fn portion<'a>(work: impl FnOnce(Sink<'_>) -> Result<()> + Send + 'a) -> Result<Portion<'a>> {
    Ok(Box::new(work))
}

fn as_they_are<'a>(batches: impl Iterator<Item = Result<Rows>> + Send + 'a) -> Portions<'a> {
    Box::new(batches.map(|rows| rows.and_then(|rows| portion(|sink| sink(rows)))))
}

fn groups(input: Input, node: &Aggregate, run: &Run) -> Result<impl Iterator<Item = Result<Rows>> + Send + use<>> {
    let (grouping, mut pages) = (Grouping::new(node, false)?, run.read(input)?.peekable());
    // A grand total has a row even with no input. If there is any, the partition that owns that row has some state.
    let mut totals = None;
    if pages.peek().is_none() {
        let rows = grouping.conclude(&[])?;
        let hashes = hash_keys(&rows.columns[..rows.columns.len() - node.aggr_expr.len()], rows.count)?;
        let own =
            (0..).zip(hashes).filter(|(_, hash)| (run.share().start..run.share().end).contains(&u64::from(*hash)));
        totals = Some(Ok(rows.take(&UInt32Array::from_iter_values(own.map(|(row, _)| row)))?));
    }
    Ok(pages.map(move |page| grouping.evaluate(&page?)).chain(totals))
}

/// Holds a window of one side, and streams the same buckets of the other past it. A hot key on the held side fills
/// several windows, and one on the other side is never held, so neither takes more memory than any other key.
fn join<'a>(sides: [Input; 2], node: &LogicalPlan, run: &Run) -> Result<Portions<'a>> {
    let (feeds, share) = ([run.feed(sides[0])?, run.feed(sides[1])?], run.share());
    let mut passes = Vec::new();
    for pass in HeldJoin::passes(node, usize::from(feeds[1].bytes() < feeds[0].bytes()))? {
        let windows = Windows::new(sides[pass.side], run, |hash| u64::from(hash) + 1)?;
        let (other, pass) = (feeds[1 - pass.side].clone(), std::sync::Arc::new(pass));
        passes.push(windows.map(move |window| {
            let (Window { rows, first, last }, other, pass) = (window?, other.clone(), pass.clone());
            let buckets = HashRange { start: bucket_of(first, share).start, end: bucket_of(last, share).end };
            portion(move |sink| pass.run(&rows, other.read(buckets).map(|page| Ok(rows_of(&page?))), sink))
        }));
    }
    Ok(Box::new(passes.into_iter().flatten()))
}

fn window_functions<'a>(input: Input, node: LogicalPlan, run: &Run) -> Result<Portions<'a>> {
    let (order, share) = (Order::canonical(&[], node.inputs()[0].schema())?, run.share());
    let Some(first) = run.read(input)?.next().transpose()? else { return Ok(Box::new(std::iter::empty())) };
    let Some(streamed) = StreamedWindow::new(&node, &rows_of(&first))? else {
        let windows = Windows::new(input, run, move |hash| bucket_of(hash, share).end)?;
        let apply = move |window: Result<Window>| whole::apply(&node, vec![order.first(&window?.rows, usize::MAX)?]);
        return Ok(as_they_are(windows.map(apply)));
    };
    let mut sorter = streamed.sorter(order, &run.task.space);
    run.read(input)?.try_for_each(|page| sorter.push(rows_of(&page?)))?;
    sorter.finish(&*run.task.pause)?;
    Ok(Box::new(std::iter::once(portion(move |sink| streamed.run(sorter, sink)))))
}

fn sorted(input: Input, ranking: &Ranking, run: &Run) -> Result<impl Iterator<Item = Result<Rows>> + Send + use<>> {
    let order = ranking.order()?;
    let windows = Windows::new(input, run, |hash| u64::from(hash) + 1)?;
    Ok(windows.map(move |window| order.first(&window?.rows, usize::MAX)))
}

/// Repeats each row as many times as its last column says.
fn copies<'a>(counted: impl Iterator<Item = Result<Rows>> + Send + 'a) -> Portions<'a> {
    Box::new(counted.map(|rows| {
        let mut rows = rows?;
        portion(move |sink| {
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

/// Rows whose hashes are from `first` to `last`.
struct Window {
    rows: Rows,
    first: u32,
    last: u32,
}

/// An input, in windows that each go on to the `end` of whatever hash fills them.
struct Windows<End> {
    pages: Pages<'static>,
    left_over: Option<Page>,
    most_rows: usize,
    end: End,
}

impl<End: Fn(u32) -> u64> Windows<End> {
    fn new(input: Input, run: &Run, end: End) -> Result<Windows<End>> {
        Ok(Windows {
            pages: run.read(input)?,
            left_over: None,
            most_rows: run.smallness.rows_in_stages() as usize,
            end,
        })
    }

    fn fill(&mut self) -> Result<Option<Window>> {
        let (mut batches, mut rows, mut bytes) = (Vec::new(), 0, 0);
        let (mut reached, mut end) = (None, HashRange::ALL.end);
        while let Some(page) = self.left_over.take().map(Ok).or_else(|| self.pages.next()).transpose()? {
            let inside = page.within(HashRange { start: 0, end });
            if let (Some(&first), Some(&last)) = (inside.hashes().first(), inside.hashes().last()) {
                let batch = rows_of(&inside);
                (rows, bytes) = (rows + batch.count, bytes + batch.bytes() + size_of_val(inside.hashes()));
                batches.push(batch);
                reached = Some((reached.map_or(first, |(first, _)| first), last));
                if bytes >= WINDOW_BYTES || rows >= self.most_rows {
                    end = end.min((self.end)(last));
                }
            }
            if bytes > MOST_BYTES {
                return Err(Error::refusal(format!(
                    "One partition of a window function takes over {} GiB; PARTITION BY more columns, or filter first",
                    MOST_BYTES >> 30
                )));
            }
            if inside.rows() < page.rows() {
                self.left_over = Some(Page::new(page.batch().slice(inside.rows(), page.rows() - inside.rows())));
                break;
            }
        }
        Ok(Rows::concat(&batches)?.zip(reached).map(|(rows, (first, last))| Window { rows, first, last }))
    }
}

impl<End: Fn(u32) -> u64> Iterator for Windows<End> {
    type Item = Result<Window>;

    fn next(&mut self) -> Option<Result<Window>> {
        self.fill().transpose()
    }
}
