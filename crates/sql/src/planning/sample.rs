//! A look at a few of the sampled table's blocks, while a query is being planned.
//!
//! Invariant: which blocks are looked at does not depend on the seed, so what is decided here is repeatable, unless
//! the look is so costly that it is [given up](briefly).

use std::time::Duration;

use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::budget;
use firstlight_model::BlockId;

use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::error::Result;
use crate::operators::{Operator, Pipeline, RowLimit, ScanPath, Sink, local};

/// A planning sample must read whatever is read whole, so there is none when that would hold up the job.
const MAX_BROADCAST_ROWS: u64 = 1 << 20;

/// How far to look for the rows of a `LIMIT`, before leaving the search to the whole cluster.
const MAX_ROWS_SEARCHED: u64 = 1 << 22;

/// How far to go on, for as long as rows turn up often enough that this should do.
const MAX_ROWS_SEARCHED_WHILE_MATCHING: u64 = 1 << 26;

/// Of processor time, for one look.
const TIME_MAX: Duration = Duration::from_secs(1);

/// Runs a look at the data, or gives `None` if that proves costly. A look runs the user's own joins and functions, which
/// may take any time, and such work belongs in the job, where it is listed, shared out and can be cancelled.
pub(crate) fn within_time_limit<T>(look: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
    budget::within(TIME_MAX, look)?.transpose()
}

pub(crate) struct PlanningSample {
    /// With values for its subqueries.
    pub split: PlanSplit,
    pipeline: Pipeline,
}

impl PlanningSample {
    pub(crate) fn of(plan: &LogicalPlan) -> Result<Option<PlanningSample>> {
        let Some(split) = PlanSplit::of(plan) else { return Ok(None) };
        if broadcast_rows(plan, &split)? > MAX_BROADCAST_ROWS {
            return Ok(None);
        }
        let Some(split) = PlanSplit::of(&local::evaluate_subqueries(plan.clone())?) else { return Ok(None) };
        let (path, pipeline) = (&split.path, Pipeline::new(split.path.row_wise())?);
        let needed = path.needed_blocks();
        let is_quick = !needed.is_empty() && needed.iter().all(|&block| path.rows_in([block]) <= MAX_ROWS_SEARCHED);
        Ok(is_quick.then_some(PlanningSample { split, pipeline }))
    }

    /// Gives `sink` those rows of a block that get past the row-wise operators.
    pub(crate) fn read(&self, block: BlockId, sink: Sink<'_>) -> Result<()> {
        let batches = self.split.path.table.read(block, &self.split.path.columns)?.batches;
        batches.into_iter().try_for_each(|batch| self.pipeline.run(batch.into(), sink))
    }
}

/// The rows that are read whole for subqueries' values, and on the way to the last aggregate that reducers run.
fn broadcast_rows(plan: &LogicalPlan, split: &PlanSplit) -> Result<u64> {
    let rows = |paths: Vec<ScanPath>| paths.iter().map(|path| path.rows_in(path.needed_blocks())).sum::<u64>();
    let later = split.on_reducers.iter().filter(|_| split.regrouping.is_none()).chain(&split.on_coordinator);
    let for_later = later.flat_map(Operator::other_inputs).flat_map(ScanPath::all_in);
    Ok(rows(broadcast_paths(plan, Some(&split.path))?).saturating_sub(rows(for_later.collect())))
}

/// The blocks that a job must read. Any rows will do for `SELECT ... WHERE ... LIMIT 10`, so if the first few blocks
/// turn out to have enough, it reads only those.
pub(crate) fn needed_blocks(plan: &LogicalPlan, split: &PlanSplit) -> Result<Vec<BlockId>> {
    within_time_limit(|| search_for_limit(plan, split))?.map_or_else(|| split.needed_blocks(), Ok)
}

fn search_for_limit(plan: &LogicalPlan, split: &PlanSplit) -> Result<Vec<BlockId>> {
    let mut needed = split.needed_blocks()?;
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
    // One thread soon falls behind the cluster, so it looks at only a small part of the table.
    let horizon = (split.path.rows_in(needed.iter().copied()) / 8).min(MAX_ROWS_SEARCHED_WHILE_MATCHING);
    for (place, &block) in needed.iter().enumerate() {
        searched += split.path.rows_in([block]);
        if searched > MAX_ROWS_SEARCHED && searched * wanted > found * horizon {
            break;
        }
        planning_sample.read(block, &mut |rows| {
            found += rows.count as u64;
            Ok(())
        })?;
        if found >= wanted {
            needed.truncate(place + 1);
            break;
        }
    }
    Ok(needed)
}
