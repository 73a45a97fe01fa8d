//! The equivalent form of a query that a table's sample can estimate, if it cannot estimate the query as written.
//!
//! Invariant: a query has at most one such form, which has no further one. It depends only on the query, its tables' sizes
//! and the `small_rows` option, so one flag in the stored plan names it.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, lit};
use firstlight_compute::aggregate::Function;
use firstlight_model::Options;

use super::joined_aggregates::with_merged_aggregates;
use super::outer_join::with_facts_first;
use super::sample_key::{calls_of, has_grouping_sets};
use super::shared_scan::has_subquery;
use super::size_limits::SizeLimits;
use super::split::PlanSplit;
use crate::error::Result;
use crate::language::Query;
use crate::operators::{ScanPath, named_as};

pub(crate) struct EstimableForm {
    pub query: Query,
    /// Whether it gains so little that it is not worth the cost of sampling very many groups.
    pub needs_few_groups: bool,
}

impl EstimableForm {
    pub(crate) fn of(query: &Query, options: &Options) -> Option<EstimableForm> {
        if let Some(query) = with_merged_aggregates(query, options) {
            return Some(EstimableForm { query, needs_few_groups: false });
        }
        let is_large = |path: &ScanPath| !SizeLimits::of(options).holds_in_stages(path);
        let large = Vec::from_iter(ScanPath::all_in(&query.plan).into_iter().filter(is_large));
        let [path] = <[ScanPath; 1]>::try_from(large).ok()?;
        if has_subquery(&query.plan).ok()? {
            return None;
        }
        // The query is valid as it is, so a form that cannot be built costs only its estimates.
        let (plan, needs_few_groups) = match with_facts_first(&query.plan, &is_large).ok()? {
            Some(plan) => (plan, false),
            None => (with_counted_extremes(&query.plan, &PlanSplit::along(path)).ok()??, true),
        };
        Some(EstimableForm { query: Query { plan, ..query.clone() }, needs_few_groups })
    }
}

/// Gives an aggregate of only minima and maxima a hidden row count. Their intervals need the sample, and without a count
/// nothing tells how large a group that sample could lack.
fn with_counted_extremes(plan: &LogicalPlan, split: &PlanSplit) -> Result<Option<LogicalPlan>> {
    let Some(node) = split.grouping.as_ref().filter(|_| split.is_estimated()) else { return Ok(None) };
    let is_extreme = |call: &(Function, _)| matches!(call.0, Function::Min | Function::Max);
    if !calls_of(node).is_some_and(|calls| calls.iter().all(is_extreme))
        || has_grouping_sets(node)
        || !node.schema.fields()[node.group_expr.len()..].iter().any(|field| field.data_type().is_numeric())
        || split.on_reducers.iter().chain(&split.on_coordinator).any(|operator| operator.plan.inputs().len() > 1)
    {
        return Ok(None);
    }
    let calls = node.aggr_expr.iter().cloned().chain([count(lit(1_i64)).alias("rows of the group")]).collect();
    let counted = LogicalPlan::Aggregate(Aggregate::try_new(node.input.clone(), node.group_expr.clone(), calls)?);
    let counted = named_as(&node.schema, node.schema.columns().into_iter().map(Expr::Column).collect(), counted)?;
    let plan = plan.clone().transform_up(|plan| match &plan {
        LogicalPlan::Aggregate(other) if other == node => Ok(Transformed::yes(counted.clone())),
        _ => Ok(Transformed::no(plan)),
    });
    Ok(Some(plan?.data))
}
