//! A look at a few of the sampled table's blocks, while a query is being planned.
//!
//! Invariant: which blocks are looked at does not depend on the seed, so what is decided here is repeatable, unless
//! the look is so costly that it is [given up](briefly).

use std::time::Duration;

use datafusion::logical_expr::LogicalPlan;
use firstlight_model::BlockId;

use super::error::Result;
use super::operators::{Operator, Pipeline, Sink, Slice, whole};
use super::route::Route;
use super::shape::{Shape, whole_routes};
use firstlight_compute::budget;

/// A planning sample must read whatever is read whole, so there is none when that would hold up the job.
const MOST_WHOLE_ROWS: u64 = 1 << 20;

/// How far to look for the rows of a `LIMIT`, before leaving the search to the whole cluster.
const MOST_ROWS_SEARCHED: u64 = 1 << 22;

/// How far to go on, for as long as rows turn up often enough that this should do.
const MOST_ROWS_SEARCHED_IN_HOPE: u64 = 1 << 26;

/// Of processor time, for one look.
const TIME_MAX: Duration = Duration::from_secs(1);

/// Runs a look at the data, or gives `None` if that proves costly. A look runs the user's own joins and functions, which
/// may take any time, and such work belongs in the job, where it is listed, shared out and can be cancelled.
pub(super) fn briefly<T>(look: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
    budget::within(TIME_MAX, look)?.transpose()
}

pub(super) struct PlanningSample {
    /// With values for its subqueries.
    pub shape: Shape,
    pipeline: Pipeline,
}

impl PlanningSample {
    pub(super) fn of(plan: &LogicalPlan) -> Result<Option<PlanningSample>> {
        let Some(shape) = Shape::of(plan) else { return Ok(None) };
        if rows_read_whole(plan, &shape)? > MOST_WHOLE_ROWS {
            return Ok(None);
        }
        let Some(shape) = Shape::of(&whole::settle_subqueries(plan.clone())?) else { return Ok(None) };
        let (route, pipeline) = (&shape.route, Pipeline::new(shape.route.row_wise())?);
        let needed = route.needed_blocks();
        let is_quick = !needed.is_empty() && needed.iter().all(|&block| route.rows_in([block]) <= MOST_ROWS_SEARCHED);
        Ok(is_quick.then_some(PlanningSample { shape, pipeline }))
    }

    /// Gives `sink` those rows of a block that get past the row-wise operators.
    pub(super) fn read(&self, block: BlockId, sink: Sink<'_>) -> Result<()> {
        let batches = self.shape.route.table.read(block, &self.shape.route.columns)?.batches;
        batches.into_iter().try_for_each(|batch| self.pipeline.run(batch.into(), sink))
    }
}

/// The rows that are read whole for subqueries' values, and on the way to the last aggregate that reducers run.
fn rows_read_whole(plan: &LogicalPlan, shape: &Shape) -> Result<u64> {
    let rows = |routes: Vec<Route>| routes.iter().map(|route| route.rows_in(route.needed_blocks())).sum::<u64>();
    let later = shape.on_reducers.iter().filter(|_| shape.regrouping.is_none()).chain(&shape.on_coordinator);
    let for_later = later.flat_map(Operator::other_inputs).flat_map(Route::all_in);
    Ok(rows(whole_routes(plan, Some(&shape.route))?).saturating_sub(rows(for_later.collect())))
}

/// The blocks that a job must read. Any rows will do for `SELECT ... WHERE ... LIMIT 10`, so if the first few blocks
/// turn out to have enough, it reads only those.
pub(super) fn needed_blocks(plan: &LogicalPlan, shape: &Shape) -> Result<Vec<BlockId>> {
    briefly(|| search_for_limit(plan, shape))?.map_or_else(|| shape.needed_blocks(), Ok)
}

fn search_for_limit(plan: &LogicalPlan, shape: &Shape) -> Result<Vec<BlockId>> {
    let mut needed = shape.needed_blocks()?;
    let (None, Some(Operator { plan: limit @ LogicalPlan::Limit(_), .. })) =
        (&shape.grouping, shape.on_coordinator.first())
    else {
        return Ok(needed);
    };
    let (wanted, mut found, mut searched) = (Slice::of(limit)?.end() as u64, 0, 0);
    if needed.len() < 2 || wanted > MOST_ROWS_SEARCHED {
        return Ok(needed);
    }
    let Some(planning_sample) = PlanningSample::of(plan)? else { return Ok(needed) };
    // One thread soon falls behind the cluster, so it looks at only a small part of the table.
    let horizon = (shape.route.rows_in(needed.iter().copied()) / 8).min(MOST_ROWS_SEARCHED_IN_HOPE);
    for (place, &block) in needed.iter().enumerate() {
        searched += shape.route.rows_in([block]);
        if searched > MOST_ROWS_SEARCHED && searched * wanted > found * horizon {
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
