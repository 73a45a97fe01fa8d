//! Estimates for a plan whose stages go on past its aggregate, and so would give only the result so far.
//!
//! At an early cut those stages are idle. One more stage gives the aggregate's state instead, and the usual estimator takes
//! it from there. If stages only run a window function over the groups, the maps have made that state:
//!
//! ```text
//! groups ══► window ─► last stage ─► exact answer
//!        ╚═══════════► last stage ─► estimate
//! ```
//!
//! If they sort percentiles that have too many values for a list, the lowest levels of the table's sample have few enough:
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

use crate::analysis::split::PlanSplit;
use crate::operators::has_subquery;
use crate::physical::{Branch, BranchSource, Cuts, FinalStep, OutputMode, PhysicalPlan, StagePlan};
use crate::semantics::function_of;

/// Adds the path for estimates to `physical`, if the query is simple enough: the maps run all the operators below the
/// aggregate, and no other table is read after percentiles.
pub(super) fn add_estimates(physical: &mut PhysicalPlan, split: &PlanSplit) {
    let (Some(node), Some((mapped, output_mode))) = (&split.grouping, &mut physical.map) else { return };
    let (below, rest) = split.path.operators.split_at(split.path.row_wise().len());
    let is_simple = split.is_estimated() && !split.has_whole_rows && mapped.operators.len() == below.len();
    let (true, FinalStep::Rows(row_output)) = (is_simple, &mut physical.final_step) else { return };
    let can_sample_rows = below.iter().chain(rest).all(|operator| !has_subquery(&operator.plan))
        && rest.iter().all(|operator| operator.other_inputs().is_empty())
        && node.aggr_expr.iter().all(can_be_estimated);
    let mut estimating = StagePlan::new(Vec::new(), OutputMode::Observe(node.clone(), split.joint_calls()));
    match output_mode {
        OutputMode::Keep if can_sample_rows => estimating.branches.push(Branch::new(BranchSource::LowestLevels)),
        OutputMode::Group(own) if (&own.group_expr, &own.aggr_expr) == (&node.group_expr, &node.aggr_expr) => {
            *output_mode = estimating.output_mode.clone();
            estimating.relayed.push(Input::State);
        }
        _ => return,
    }
    let Some(mut last) = physical.stages.pop() else { return };

    for stage in physical.stages.iter_mut().chain([&mut last]) {
        stage.cuts = Cuts::Last;
    }
    last.relayed.push(Input::Partitioned(physical.stages.len() as StageId));
    physical.stages.extend([StagePlan { cuts: Cuts::Early, ..estimating }, last]);
    row_output.is_estimated = true;
}

/// A maximum or a distinct count would be over those levels alone, rather than over the rows read so far.
fn can_be_estimated(call: &Expr) -> bool {
    let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return false };
    function_of(&call).is_ok_and(|(function, _)| is_estimable_from_rows(function))
}
