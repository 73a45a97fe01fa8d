//! Multi-stage queries: joins of large tables, large windows and sorts, and aggregates of those.
//!
//! [`planning`] cuts the logical plan at each shuffle into a [`physical_plan`], at submission and again on every node.
//! [`execution`] runs it. See `journal/19-sql-stages.md` for the design.
//!
//! Invariant: no node holds more of a large input than one range of its hashes. One table is still sampled, and an
//! early answer follows from the query's own result over the blocks read of that table, and all of every other table.

mod broadcast;
mod execution;
pub(crate) mod physical_plan;
mod planning;

use firstlight_compute::Request;
use firstlight_model::{Plan, ScannedBranch};

pub(super) use self::execution::program::load;
use self::physical_plan::{FinalStep, RowOutput};
pub(super) use self::planning::choice::{Choices, is_needed};
pub(super) use self::planning::query::plan_stages;
pub(super) use self::planning::united_aggregates::with_united_aggregates;
use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::error::Result;
use crate::language::{Query, Tables};
use crate::operators::Grouping;
use crate::planning::sizing;

/// Makes the stored plan of a multi-stage query.
pub(super) fn plan(request: &Request, query: &Query, tables: &Tables) -> Result<Plan> {
    plan_with(request, query, tables, Choices::make(&query.plan, &request.options)?)
}

fn plan_with(request: &Request, query: &Query, tables: &Tables, choices: Choices) -> Result<Plan> {
    let (physical, sampled) = plan_stages(&query.plan, &request.options, choices)?;
    let several = physical.union_scan();
    let scanned = several.map_or(sampled.as_slice(), |scan| &scan.paths);
    let mut broadcast = broadcast_paths(&query.plan, None)?;
    // The scans of subqueries come last, and may have the same way as one of these.
    for path in scanned {
        broadcast.iter().position(|other| other.way() == path.way()).map(|place| broadcast.remove(place));
    }
    let mut plan = sizing::base_plan(request, query, tables, sampled.as_ref(), &broadcast);
    if let Some(scan) = several {
        for path in &scan.paths[1..] {
            let also_whole = broadcast.iter().any(|other| other.name == path.name);
            plan.branches.push(ScannedBranch { table: path.name.clone(), also_whole });
        }
        sizing::set_union_scan(&mut plan, request, scan)?;
    } else if let Some(path) = &sampled {
        // The sample's blocks are pruned along the split's path, so the table's must be too.
        let needed = PlanSplit::through_unions(path.clone())?.path.needed_blocks();
        sizing::set_scan(&mut plan, request, path, needed);
    }
    // A stage runs each partition on one thread, so use as many partitions as the cluster has threads.
    plan.reducers = request.options.reducers.unwrap_or(request.threads.min(sizing::MANY_REDUCERS)).max(1);
    plan.stage_graph = physical.stage_graph()?;
    plan.planner.has_long_lists = choices.has_long_lists;
    plan.planner.gathers_unions = choices.gathers_unions;
    if let FinalStep::Groups(aggregate) = &physical.final_step
        && !request.options.blocking
        && !Grouping::new(&aggregate.node, true)?.aggregation.measures().is_empty()
    {
        plan = match several {
            Some(scan) => sizing::with_union_estimates(plan, request, scan)?,
            None => sizing::with_estimates(plan, request, &aggregate.split()?, None),
        };
    }
    if let (FinalStep::Rows(RowOutput { is_estimated: true, .. }), Some(path)) = (&physical.final_step, sampled) {
        plan = sizing::with_estimates(plan, request, &PlanSplit::along(path), None);
        if !plan.scan.has_sample() {
            return plan_with(request, query, tables, Choices { samples_percentiles: false, ..choices });
        }
    }
    Ok(plan)
}
