//! Runs one stage on one partition, as an iterator of pages.
//!
//! Invariant: the next morsel is read only when the previous one's pages have been consumed. If one morsel produces
//! many pages, as a join that multiplies rows does, they wait in the node's run store, which can spill to disk.

use std::collections::VecDeque;
use std::sync::Arc;

use firstlight_compute::aggregate::Detail;
use firstlight_compute::runs::{self, Purpose};
use firstlight_compute::{HashRange, Page, Pages, Repeatable, Stage, Task};
use firstlight_model::{Failure, Input, Plan, StageId};

use super::chain::{OperatorChain, PreparedSegment};
use super::context::StageContext;
use super::page_builder::PageBuilder;
use super::placement::{Buckets, Placement};
use super::sources::Morsels;
use super::{chain, sources};
use crate::analysis::size_limits::SizeLimits;
use crate::error::{Error, Result};
use crate::execution::units::as_read_whole;
use crate::operators::limits::MAX_BYTES;
use crate::operators::{Grouping, Order, RowBatch};
use crate::physical::{Cuts, OutputMode, StagePlan};

const ROWS_IN_A_PAGE: usize = 1 << 17;
const BYTES_IN_A_PAGE: usize = 4 << 20;
const MAX_PAGES_IN_MEMORY: usize = 2;

/// A stage's compiled plan, which all its tasks on a node share.
pub(super) struct SqlStage {
    stage_plan: StagePlan,
    inputs: Vec<Input>,
    size_limits: SizeLimits,
    buckets: Buckets,
    observes: bool,
    /// The operators of each branch.
    chains: Vec<OperatorChain>,
    /// The partial aggregate of the stage's output, if it has one, which merges its pages.
    grouping: Option<Grouping>,
}

impl SqlStage {
    pub(super) fn new(stage_plan: StagePlan, stage: StageId, plan: &Plan, buckets: Buckets) -> Result<SqlStage> {
        let observes = plan.is_observed();
        let chains = stage_plan
            .branches
            .iter()
            .map(|branch| OperatorChain::new(&branch.operators[sources::operators_run(branch)..]))
            .collect::<Result<_>>()?;
        let grouping = match &stage_plan.output_mode {
            OutputMode::Group(node) => Some(Grouping::new(node, false)?),
            OutputMode::Observe(node, _) => Some(Grouping::new(node, observes)?),
            _ => None,
        };
        let (inputs, size_limits) = (plan.stage_graph.inputs(stage).to_vec(), SizeLimits::of(&plan.options));
        Ok(SqlStage { stage_plan, inputs, size_limits, buckets, observes, chains, grouping })
    }

    fn pages(&self, context: StageContext) -> Result<Pages<'_>> {
        // Only the exact answer needs a total order.
        let is_for_order = matches!(self.stage_plan.output_mode, OutputMode::Range(..));
        let is_idle = if context.is_early() { is_for_order } else { self.stage_plan.cuts == Cuts::Early };
        if is_idle {
            return Ok(Box::new(std::iter::empty()));
        }
        let relayed = self.stage_plan.relayed.iter().map(|&input| context.read(input)).collect::<Result<Vec<_>>>()?;
        if self.stage_plan.cuts == Cuts::Last && context.is_early() {
            return Ok(Box::new(relayed.into_iter().flatten()));
        }
        if let (Some((input, finest)), Some(sets)) = (&self.stage_plan.rolled_up, &self.grouping) {
            let finest = Grouping::new(finest, self.observes)?;
            let detail = if context.is_exact() { Detail::Nothing } else { Detail::All };
            return Ok(Box::new(context.read(*input)?.flat_map(move |page| -> Pages<'_> {
                match page.and_then(|page| Ok(sets.roll_up(&finest, page, detail)?)) {
                    Ok(pages) => Box::new(pages.map(|page| Ok(page?))),
                    Err(failure) => Box::new(std::iter::once(Err(failure))),
                }
            })));
        }
        let best = match &self.stage_plan.output_mode {
            OutputMode::Gather(sort_spec, most) => Some((sort_spec.order()?, *most)),
            _ => None,
        };
        let page_builder = PageBuilder::new(&self.stage_plan.output_mode, self.observes, Some(&context))?;
        let buffer =
            PageBuffer { page_builder, best, batches: Vec::new(), rows: 0, bytes: 0, made: 0, ready: VecDeque::new() };
        let mut cursor = StageCursor { stage: self, context, opened: 0, current: None, buffer, is_over: false };
        let made = std::iter::from_fn(move || cursor.next_page().map_err(Failure::from).transpose());
        Ok(Box::new(relayed.into_iter().flatten().chain(made)))
    }
}

impl Stage for SqlStage {
    fn run(&self, task: Task) -> firstlight_compute::Result<Pages<'_>> {
        Ok(self.pages(StageContext {
            task,
            size_limits: self.size_limits,
            buckets: self.buckets,
            inputs: self.inputs.clone(),
            observes: self.observes,
        })?)
    }

    fn combine(&self, pages: &[Page]) -> firstlight_compute::Result<Page> {
        self.grouping.as_ref().map_or_else(|| Page::interleave(pages), |grouping| grouping.aggregation.combine(pages))
    }

    fn repeatable(&self) -> Repeatable {
        match self.stage_plan.output_mode {
            // Which rows are dropped early depends on the pages. The reader drops the rest, and its output is checked.
            OutputMode::ShuffleLeading(..) => Repeatable::Unchecked,
            _ if self.grouping.is_some() => Repeatable::CombinedRows,
            _ => Repeatable::Rows,
        }
    }
}

/// The position of one task in its stage's branches.
struct StageCursor<'a> {
    stage: &'a SqlStage,
    context: StageContext,
    /// How many branches have been opened.
    opened: usize,
    current: Option<(Morsels<'a>, Vec<Arc<PreparedSegment>>)>,
    buffer: PageBuffer,
    is_over: bool,
}

impl StageCursor<'_> {
    fn next_page(&mut self) -> Result<Option<Page>> {
        loop {
            match self.buffer.ready.front_mut().map(Iterator::next) {
                Some(Some(page)) => return Ok(Some(page?)),
                Some(None) => drop(self.buffer.ready.pop_front()),
                None if self.is_over => return Ok(None),
                None => self.advance()?,
            }
        }
    }

    /// Takes one step: runs the next morsel, or opens the next branch, or flushes the last rows.
    fn advance(&mut self) -> Result<()> {
        let StageCursor { stage, context, buffer, .. } = self;
        (context.task.pause)()?;
        if let Some((morsels, segments)) = &mut self.current
            && let Some(morsel) = morsels.next()
        {
            let is_read_whole = stage.observes && stage.stage_plan.branches[self.opened - 1].is_read_whole;
            return morsel?(&mut |rows| {
                (context.task.pause)()?;
                chain::pass(segments, rows, &mut |rows| {
                    buffer.push(if is_read_whole { as_read_whole(rows) } else { rows }, context)
                })
            });
        }
        let Some(branch) = stage.stage_plan.branches.get(self.opened) else {
            self.is_over = true;
            buffer.keep_best()?;
            return buffer.flush(context);
        };
        let segments = stage.chains[self.opened].prepare(Some(context))?;
        self.current = Some((sources::open(branch, &segments, context)?, segments));
        self.opened += 1;
        Ok(())
    }
}

/// Buffers output rows until there are enough for a page.
struct PageBuffer {
    page_builder: PageBuilder,
    /// For [`OutputMode::Gather`], the order and the k of the top-k. Nothing is flushed until the input ends.
    best: Option<(Order, usize)>,
    batches: Vec<RowBatch>,
    rows: usize,
    bytes: usize,
    /// How many times the buffer has been flushed, which varies the salt.
    made: u64,
    ready: VecDeque<Pages<'static>>,
}

impl PageBuffer {
    fn push(&mut self, rows: RowBatch, context: &StageContext) -> Result<()> {
        // Aggregation is faster on dictionaries. Every other output needs plain columns.
        let rows = if matches!(self.page_builder, PageBuilder::Group(_)) { rows } else { rows.decoded()? };
        self.rows += rows.count;
        self.bytes += rows.bytes();
        self.batches.push(rows);
        match self.best {
            Some((_, most)) if self.rows / 2 > most => self.keep_best(),
            Some(_) if self.bytes > max_bytes_per_partition(context.task.partitions) => Err(Error::refusal(format!(
                "A part of this query must be held whole, and takes over {} GiB. Give its window a PARTITION BY, its \
                 join an equality, or its subquery's ORDER BY a LIMIT; write a correlated IN as EXISTS; or filter first",
                MAX_BYTES >> 30
            ))),
            None if self.rows >= ROWS_IN_A_PAGE || self.bytes >= BYTES_IN_A_PAGE => self.flush(context),
            _ => Ok(()),
        }
    }

    fn keep_best(&mut self) -> Result<()> {
        if let Some((order, most)) = self.best.as_ref().filter(|(_, most)| self.rows > *most)
            && let Some(all) = RowBatch::concat(&self.batches)?
        {
            let best = order.first(&all, *most)?;
            self.rows = best.count;
            self.bytes = best.bytes();
            self.batches = vec![best];
        }
        Ok(())
    }

    fn flush(&mut self, context: &StageContext) -> Result<()> {
        let placement = Placement::of_stage(context.buckets, context.task.partition, self.made);
        let page = self.page_builder.page(&std::mem::take(&mut self.batches), &placement)?;
        self.rows = 0;
        self.bytes = 0;
        self.made += 1;
        let Some(page) = page.filter(|page| page.rows() > 0) else { return Ok(()) };
        self.ready.push_back(match self.ready.len() < MAX_PAGES_IN_MEMORY {
            true => Box::new(std::iter::once(Ok(page))),
            false => runs::Run::write(&context.task.run_store, Purpose::Reducing, [Ok(page)])?.read(HashRange::ALL),
        });
        Ok(())
    }
}

/// One partition's allowance for rows that a single node will later hold: twice its even part, to allow for skew.
pub(super) fn max_bytes_per_partition(partitions: u32) -> usize {
    (MAX_BYTES / partitions as usize * 2).clamp(MAX_BYTES / 32, MAX_BYTES)
}
