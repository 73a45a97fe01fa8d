//! Estimates for an aggregate whose percentiles have too many values for a list, and so are sorted in stages.
//!
//! Those stages would give only the result so far, which on a sorted table is that of some stretches of it. But the
//! lowest levels of the table's sample are few enough for lists. So at an early cut one more stage aggregates just their
//! rows, and the usual estimator takes it from there.
//!
//! ```text
//! stored rows ─► counts of values ══► sort, pick ══► join ─► last stage ─► exact answer
//!             ╚► the lowest levels' rows, aggregated ══════► last stage ─► estimate
//! ```
//!
//! Invariant: each cut runs one of the two paths, so the exact answer takes nothing from the second.

use datafusion::logical_expr::Expr;
use firstlight_estimator::is_estimable_from_rows;
use firstlight_model::{Input, StageId};

use super::planner::has_subquery;
use crate::analysis::split::PlanSplit;
use crate::semantics::function_of;
use crate::staged::physical_plan::{Branch, BranchSource, Cuts, FinalStep, OutputMode, PhysicalPlan, StagePlan};

/// Adds the path for estimates to `physical`, if the query is simple enough: the maps store just the rows that the
/// aggregate reads, every call can be estimated, and no other table is read after it.
pub(super) fn add_estimates(physical: &mut PhysicalPlan, split: &PlanSplit) {
    let (Some(node), Some((mapped, OutputMode::Keep))) = (&split.grouping, &physical.map) else { return };
    let (below, rest) = split.path.operators.split_at(split.path.row_wise().len());
    let is_simple = split.is_estimated()
        && !split.has_whole_rows
        && mapped.operators.len() == below.len()
        && below.iter().all(|operator| !has_subquery(&operator.plan))
        && rest.iter().all(|operator| operator.other_inputs().is_empty() && !has_subquery(&operator.plan))
        && node.aggr_expr.iter().all(can_be_estimated);
    let (true, FinalStep::Rows(row_output)) = (is_simple, &mut physical.final_step) else { return };
    let Some(mut last) = physical.stages.pop() else { return };

    for stage in physical.stages.iter_mut().chain([&mut last]) {
        stage.cuts = Cuts::Last;
    }
    last.relayed.push(Input::Partitioned(physical.stages.len() as StageId));
    let estimating = StagePlan {
        cuts: Cuts::Early,
        ..StagePlan::new(
            vec![Branch::new(BranchSource::LowestLevels)],
            OutputMode::Observe(node.clone(), split.joint_calls()),
        )
    };
    physical.stages.extend([estimating, last]);
    row_output.is_estimated = true;
}

/// A maximum or a distinct count would be over those levels alone, rather than over the rows read so far.
fn can_be_estimated(call: &Expr) -> bool {
    let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return false };
    function_of(&call).is_ok_and(|(function, _)| is_estimable_from_rows(function))
}
