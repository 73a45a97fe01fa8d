//! The planning sample: a few blocks of the sampled table, read while a query is being planned.
//!
//! Invariant: the blocks are chosen without the job's seed, and a look at them [is given up](within_work_limit) after a
//! fixed amount of work. So decisions made from them are repeatable.

use std::time::Duration;

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::budget;
use firstlight_model::{BlockId, BlockSet};

use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::error::Result;
use crate::operators::{Operator, Pipeline, RowBatch, RowLimit, ScanPath, Sink, local, work};

/// Sampling must first read the broadcast tables, so it is skipped when they have more rows than this.
pub(super) const MAX_BROADCAST_ROWS: u64 = 1 << 20;

/// How many rows the planner searches to satisfy a `LIMIT`, before leaving the search to the cluster.
const MAX_ROWS_SEARCHED: u64 = 1 << 22;

/// The search may continue this far while the match rate so far predicts success.
const MAX_ROWS_SEARCHED_WHILE_MATCHING: u64 = 1 << 26;

/// The [`work`] allowed for one use of the sample.
pub(super) const WORK_MAX: usize = 1 << 29;

/// The memory allowed for it. A join can fill a node with less work than that, which would refuse the query.
const BYTES_MAX: isize = 256 << 20;

/// Runs `look`, or returns `None` if it exceeds those limits. Sampling runs the user's joins and functions, which may
/// take any time. Such work belongs in the job, where it is visible, distributed and can be cancelled.
pub(crate) fn within_work_limit<T>(look: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
    budget::within_time_and_memory(Duration::MAX, BYTES_MAX, || work::within(WORK_MAX, look))?.flatten().transpose()
}

/// The most rows of other tables that are read only to size the state of a job of so many `rows`. One thread reads them,
/// and the job then reads them again.
pub(super) fn affordable_broadcast_rows(rows: u64) -> u64 {
    (rows / 1024).clamp(MAX_BROADCAST_ROWS / 8, MAX_BROADCAST_ROWS)
}

/// Reads single blocks through a query's row-wise operators.
pub(crate) struct PlanningSample {
    /// The plan's split, with scalar subqueries replaced by their values.
    pub split: PlanSplit,
    pipeline: Pipeline,
}

impl PlanningSample {
    /// Returns `None` if no table is sampled, no block is needed, or the tables or blocks are too large to read
    /// quickly.
    pub(crate) fn of(plan: &LogicalPlan) -> Result<Option<PlanningSample>> {
        let Some(split) = PlanSplit::of(plan) else { return Ok(None) };
        if broadcast_rows(plan, &split)? > MAX_BROADCAST_ROWS {
            return Ok(None);
        }
        let Some(split) = PlanSplit::of(&local::evaluate_subqueries(plan.clone())?) else { return Ok(None) };
        let (path, pipeline) = (&split.path, Pipeline::new(split.path.row_wise())?);
        let needed = path.needed_blocks();
        let is_quick = !needed.is_empty()
            && path.table.zones().split(&needed).all(|blocks| path.rows_in_block(blocks.start) <= MAX_ROWS_SEARCHED);
        Ok(is_quick.then_some(PlanningSample { split, pipeline }))
    }

    /// Sends `sink` the rows of a block that pass the row-wise operators.
    pub(crate) fn read(&self, block: BlockId, sink: Sink<'_>) -> Result<()> {
        let batches = self.split.path.table.read(block, &self.split.path.columns)?.batches;
        batches.into_iter().map(RowBatch::from).try_for_each(|rows| {
            work::spend(|| rows.copied_bytes())?;
            self.pipeline.run(rows, sink)
        })
    }
}

/// Counts the broadcast rows that sampling would read: those of scalar subqueries, and of joins below the last
/// aggregate that reducers run.
fn broadcast_rows(plan: &LogicalPlan, split: &PlanSplit) -> Result<u64> {
    let rows = |paths: Vec<ScanPath>| paths.iter().map(|path| path.rows_in(&path.needed_blocks())).sum::<u64>();
    let later = split.on_reducers.iter().filter(|_| split.regrouping.is_none()).chain(&split.on_coordinator);
    let for_later = later.flat_map(Operator::other_inputs).flat_map(ScanPath::all_in);
    Ok(rows(broadcast_paths(plan, Some(&split.path))?).saturating_sub(rows(for_later.collect())))
}

/// The blocks that a job must read. Any matching rows satisfy `SELECT ... WHERE ... LIMIT 10`, so if the first few
/// blocks have enough, the job reads only those.
pub(crate) fn needed_blocks(plan: &LogicalPlan, split: &PlanSplit) -> Result<BlockSet> {
    within_work_limit(|| search_for_limit(plan, split))?.map_or_else(|| split.needed_blocks(), Ok)
}

fn search_for_limit(plan: &LogicalPlan, split: &PlanSplit) -> Result<BlockSet> {
    let needed = split.needed_blocks()?;
    let (None, Some(Operator { plan: limit @ LogicalPlan::Limit(_), .. })) =
        (&split.grouping, split.on_coordinator.first())
    else {
        return Ok(needed);
    };
    let (wanted, mut found, mut searched) = (RowLimit::of(limit)?.end() as u64, 0, 0);
    if needed.len() < 2 || wanted > MAX_ROWS_SEARCHED {
        return Ok(needed);
    }
    let Some(planning_sample) = PlanningSample::of(plan)? else { return Ok(needed) };
    // One thread is far slower than the cluster, so it searches at most an eighth of the table.
    let horizon = (split.path.rows_in(&needed) / 8).min(MAX_ROWS_SEARCHED_WHILE_MATCHING);
    for block in needed.iter() {
        searched += split.path.rows_in_block(block);
        // Give up if, at the match rate so far, the limit would not be reached within that many rows.
        if searched > MAX_ROWS_SEARCHED && searched * wanted > found * horizon {
            break;
        }
        planning_sample.read(block, &mut |rows| {
            found += rows.count as u64;
            Ok(())
        })?;
        if found >= wanted {
            return Ok(needed.within(0..block + 1).collect());
        }
    }
    Ok(needed)
}

/// Whether `plan` has a `LIMIT` that any rows of a scan satisfy. Which those are depends on all that the planner reads.
pub(crate) fn has_bare_limit(plan: &LogicalPlan) -> Result<bool> {
    fn reaches_a_scan(node: &LogicalPlan) -> bool {
        match node {
            LogicalPlan::TableScan(_) => true,
            LogicalPlan::Sort(_) | LogicalPlan::Aggregate(_) => false,
            _ => node.inputs().into_iter().any(reaches_a_scan),
        }
    }
    Ok(plan.exists(|node| Ok(matches!(node, LogicalPlan::Limit(_)) && reaches_a_scan(node)))?)
}
