//! Runs one step of a layout on one partition.
//!
//! Invariant: a portion of the input is read only when the pages of the one before have been taken. If one portion makes
//! many, as a join that multiplies rows does, they wait in the node's space, where they can spill.

use std::collections::VecDeque;
use std::sync::Arc;

use firstlight_model::{Failure, Input, Plan, StageId, mix};

use super::chain::{self, Chain, Link};
use super::choice::Smallness;
use super::layout::{Outlet, Step};
use super::outlet::Paging;
use super::placement::Placement;
use super::sources::{self, Portions};
use crate::error::{Error, Result};
use crate::operators::whole::MOST_BYTES;
use crate::operators::{Grouping, Order, Rows};
use firstlight_compute::runs::{self, Purpose};
use firstlight_compute::{HashRange, Page, Pages, Stage, StageInput, Task};

const ROWS_IN_A_PAGE: usize = 1 << 17;
const BYTES_IN_A_PAGE: usize = 4 << 20;
const MOST_PAGES_IN_HAND: usize = 2;

pub(super) struct SqlStage {
    step: Step,
    inputs: Vec<Input>,
    smallness: Smallness,
    observes: bool,
    /// One for each branch.
    chains: Vec<Chain>,
    grouping: Option<Grouping>,
}

/// A task, and what its inputs are.
pub(super) struct Run {
    pub task: Task,
    pub smallness: Smallness,
    inputs: Vec<Input>,
}

impl Run {
    pub(super) fn feed(&self, input: Input) -> Result<Arc<dyn StageInput>> {
        let feed = self.inputs.iter().position(|wired| *wired == input).and_then(|place| self.task.inputs.get(place));
        feed.cloned()
            .ok_or_else(|| Error::refusal(format!("a stage lacks its input {input:?}; please report this bug")))
    }

    /// This partition's hashes.
    pub(super) fn share(&self) -> HashRange {
        HashRange::of(self.task.partition, self.task.partitions)
    }

    pub(super) fn read(&self, input: Input) -> Result<Pages<'static>> {
        Ok(self.feed(input)?.read(self.share()))
    }

    pub(super) fn is_early(&self) -> bool {
        self.task.coverage.as_ref().is_some_and(|coverage| !coverage.complete)
    }
}

impl SqlStage {
    pub(super) fn new(step: Step, stage: StageId, plan: &Plan) -> Result<SqlStage> {
        let observes = plan.observed_ranks > 0;
        let chains = step.branches.iter().map(|branch| Chain::new(&branch.operators)).collect::<Result<_>>()?;
        let grouping = match &step.outlet {
            Outlet::Group(node) => Some(Grouping::new(node, false)?),
            Outlet::Observe(node) => Some(Grouping::new(node, observes)?),
            _ => None,
        };
        let (inputs, smallness) = (plan.stage_graph.inputs(stage).to_vec(), Smallness::of(&plan.options));
        Ok(SqlStage { step, inputs, smallness, observes, chains, grouping })
    }

    fn pages(&self, run: Run) -> Result<Pages<'_>> {
        if matches!(self.step.outlet, Outlet::Range(..)) && run.is_early() {
            return Ok(Box::new(std::iter::empty()));
        }
        let relayed = self.step.relays_state.then(|| run.read(Input::State)).transpose()?;
        let best = match &self.step.outlet {
            Outlet::Gather(ranking, most) => Some((ranking.order()?, *most)),
            _ => None,
        };
        let paging = Paging::new(&self.step.outlet, self.observes, Some(&run))?;
        let pager = Pager { paging, best, batches: Vec::new(), rows: 0, bytes: 0, made: 0, ready: VecDeque::new() };
        let mut progress = Progress { stage: self, run, opened: 0, current: None, pager, is_over: false };
        let made = std::iter::from_fn(move || progress.next_page().map_err(Failure::from).transpose());
        Ok(Box::new(relayed.into_iter().flatten().chain(made)))
    }
}

impl Stage for SqlStage {
    fn run(&self, task: Task) -> firstlight_compute::Result<Pages<'_>> {
        Ok(self.pages(Run { task, smallness: self.smallness, inputs: self.inputs.clone() })?)
    }

    fn combine(&self, pages: &[Page]) -> firstlight_compute::Result<Page> {
        self.grouping.as_ref().map_or_else(|| Page::interleave(pages), |grouping| grouping.aggregation.combine(pages))
    }
}

/// How far one run has got.
struct Progress<'a> {
    stage: &'a SqlStage,
    run: Run,
    /// How many branches have been started.
    opened: usize,
    current: Option<(Portions<'a>, Vec<Arc<Link>>)>,
    pager: Pager,
    is_over: bool,
}

impl Progress<'_> {
    fn next_page(&mut self) -> Result<Option<Page>> {
        loop {
            match self.pager.ready.front_mut().map(Iterator::next) {
                Some(Some(page)) => return Ok(Some(page?)),
                Some(None) => drop(self.pager.ready.pop_front()),
                None if self.is_over => return Ok(None),
                None => self.advance()?,
            }
        }
    }

    fn advance(&mut self) -> Result<()> {
        let Progress { stage, run, pager, .. } = self;
        (run.task.pause)()?;
        if let Some((portions, links)) = &mut self.current
            && let Some(portion) = portions.next()
        {
            return portion?(&mut |rows| {
                (run.task.pause)()?;
                chain::pass(links, rows, &mut |rows| pager.push(rows, run))
            });
        }
        let Some(branch) = stage.step.branches.get(self.opened) else {
            self.is_over = true;
            pager.keep_best()?;
            return pager.flush(run);
        };
        self.current = Some((sources::open(branch, run)?, stage.chains[self.opened].prepare(Some(run))?));
        self.opened += 1;
        Ok(())
    }
}

/// Collects rows until there are enough for a page.
struct Pager {
    paging: Paging,
    /// When rows are gathered, only the first so many in this order are given, and only at the end.
    best: Option<(Order, usize)>,
    batches: Vec<Rows>,
    rows: usize,
    bytes: usize,
    made: u64,
    ready: VecDeque<Pages<'static>>,
}

impl Pager {
    fn push(&mut self, rows: Rows, run: &Run) -> Result<()> {
        let rows = if matches!(self.paging, Paging::Group(_)) { rows } else { rows.decoded()? };
        (self.rows, self.bytes) = (self.rows + rows.count, self.bytes + rows.bytes());
        self.batches.push(rows);
        match self.best {
            Some((_, most)) if self.rows / 2 > most => self.keep_best(),
            Some(_) if self.bytes > most_bytes_of_one(run.task.partitions) => Err(Error::refusal(format!(
                "A part of this query must be held whole, and takes over {} GiB. Give its window a PARTITION BY, its \
                 join an equality, or its subquery's ORDER BY a LIMIT; write a correlated IN as EXISTS; or filter first",
                MOST_BYTES >> 30
            ))),
            None if self.rows >= ROWS_IN_A_PAGE || self.bytes >= BYTES_IN_A_PAGE => self.flush(run),
            _ => Ok(()),
        }
    }

    fn keep_best(&mut self) -> Result<()> {
        if let Some((order, most)) = self.best.as_ref().filter(|(_, most)| self.rows > *most)
            && let Some(all) = Rows::concat(&self.batches)?
        {
            let best = order.first(&all, *most)?;
            (self.rows, self.bytes, self.batches) = (best.count, best.bytes(), vec![best]);
        }
        Ok(())
    }

    fn flush(&mut self, run: &Run) -> Result<()> {
        let seed = mix(run.task.partition.into(), self.made);
        let placement = Placement { partitions: run.task.partitions, home: run.share(), seed };
        let page = self.paging.page(&std::mem::take(&mut self.batches), &placement)?;
        (self.rows, self.bytes, self.made) = (0, 0, self.made + 1);
        let Some(page) = page.filter(|page| page.rows() > 0) else { return Ok(()) };
        self.ready.push_back(match self.ready.len() < MOST_PAGES_IN_HAND {
            true => Box::new(std::iter::once(Ok(page))),
            false => runs::Run::write(&run.task.space, Purpose::Reducing, [Ok(page)])?.read(HashRange::ALL),
        });
        Ok(())
    }
}

/// One partition's part of what may be held whole, with room for some skew.
pub(super) fn most_bytes_of_one(partitions: u32) -> usize {
    (MOST_BYTES / partitions as usize * 2).clamp(MOST_BYTES / 32, MOST_BYTES)
}
