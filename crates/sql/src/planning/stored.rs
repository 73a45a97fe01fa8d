//! Makes the stored plan of a batch query from its physical plan: the pinned tables, the scan, and the stage graph.
//!
//! Invariant: [`Choices::stored_in`] the result gives the same physical plan again.

use firstlight_compute::Request;
use firstlight_model::{Plan, ScannedBranch};

use super::layout::choice::Choices;
use super::layout::query::physical_plan;
use super::sizing;
use crate::analysis::split::{PlanSplit, broadcast_paths};
use crate::error::Result;
use crate::language::{Query, Tables};
use crate::operators::Grouping;
use crate::physical::{FinalStep, PhysicalPlan, Reduction, RowOutput};

pub(super) fn plan(request: &Request, query: &Query, tables: &Tables, choices: Choices) -> Result<Plan> {
    let physical = physical_plan(&query.plan, &request.options, choices)?;
    let scanned = physical.union_scan().map_or(physical.sampled.as_slice(), |scan| &scan.paths);
    let mut broadcast = broadcast_paths(&query.plan, None)?;
    // The scans of subqueries come last, and may have the same way as one of these.
    for path in scanned {
        broadcast.iter().position(|other| other.way() == path.way()).map(|place| broadcast.remove(place));
    }
    let mut plan = sizing::base_plan(request, query, tables, scanned.first(), &broadcast);
    for path in scanned.iter().skip(1) {
        let also_whole = broadcast.iter().any(|other| other.name == path.name);
        plan.branches.push(ScannedBranch { table: path.name.clone(), also_whole });
    }
    plan.stage_graph = physical.stage_graph()?;
    plan.planner.has_long_lists = choices.has_long_lists;
    plan.planner.gathers_unions = choices.gathers_unions;

    let (split, node) = match (&physical.final_step, &physical.sampled) {
        (FinalStep::Local, _) => return Ok(plan),
        (FinalStep::Reduce(reduction @ Reduction { has_stage: false, .. }), _) => {
            return sizing::by_forecast(plan, request, query, reduction.split()?, &broadcast);
        }
        (FinalStep::Reduce(reduction), _) => (reduction.split()?, reduction.node.clone()),
        (FinalStep::Rows(RowOutput { is_estimated: true, .. }), Some(path)) => {
            let split = PlanSplit::along(path.clone());
            let node = split.grouping.clone();
            (split, node)
        }
        (FinalStep::Rows(_), _) => return for_stages(plan, request, &physical),
    };
    plan = for_stages(plan, request, &physical)?;
    if let Some(node) = node.filter(|_| !request.options.blocking)
        && (choices.has_long_lists || !Grouping::new(&node, true)?.aggregation.measures().is_empty())
    {
        plan = match physical.union_scan() {
            Some(scan) => sizing::with_union_estimates(plan, request, scan)?,
            None => sizing::with_estimates(plan, request, &split, None),
        };
    }
    // Long lists are estimated only from the table's sample.
    let has_estimates = if choices.has_long_lists { plan.scan.has_sample() } else { plan.is_observed() };
    if matches!(physical.final_step, FinalStep::Rows(_)) && !has_estimates {
        return self::plan(request, query, tables, Choices { has_side_estimates: false, ..choices });
    }
    Ok(plan)
}

/// Gives a plan that has stages its scan and its reducers.
fn for_stages(mut plan: Plan, request: &Request, physical: &PhysicalPlan) -> Result<Plan> {
    if let Some(scan) = physical.union_scan() {
        sizing::set_union_scan(&mut plan, request, scan)?;
    } else if let Some(path) = &physical.sampled {
        // The sample's blocks are pruned along the split's path, so the table's must be too.
        let needed = PlanSplit::through_unions(path.clone())?.path.needed_blocks();
        sizing::set_scan(&mut plan, request, path, needed);
    }
    // A stage runs each partition on one thread, so use as many partitions as the cluster has threads.
    plan.reducers = request.options.reducers.unwrap_or(request.threads.min(sizing::MANY_REDUCERS)).max(1);
    Ok(plan)
}
