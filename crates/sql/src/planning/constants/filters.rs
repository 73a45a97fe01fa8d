//! Adds conditions to a plan that has been optimised already, and will not be again.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan};

use crate::analysis::split::broadcast_paths;
use crate::error::Result;
use crate::operators::{Expression, RowBatch, is_comparison, with_inputs};

/// The rows that evaluating `plan` reads.
pub(super) fn rows_read_by(plan: &LogicalPlan) -> Result<u64> {
    Ok(broadcast_paths(plan, None)?.iter().map(|path| path.rows_in(&path.needed_blocks())).sum())
}

/// Filters `plan`. A comparison that cannot fail goes as near to the scans as it can, where it is tested on packed columns.
pub(crate) fn with_filter(plan: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
    let moved = |source: &dyn Fn(usize) -> Expr| {
        let replaced = condition.clone().transform_up(|part| match &part {
            Expr::Column(column) => Ok(Transformed::yes(source(plan.schema().index_of_column(column)?))),
            _ => Ok(Transformed::no(part)),
        });
        replaced.map(|it| it.data)
    };
    let is_movable = is_comparison(&condition);
    let mut inputs = Vec::new();
    for input in plan.inputs().into_iter().filter(|_| is_movable) {
        let below = match &plan {
            LogicalPlan::Filter(filter) if matches!(input, LogicalPlan::TableScan(_)) => {
                let both = filter.predicate.clone().and(condition);
                return Ok(LogicalPlan::Filter(Filter::try_new(both, filter.input.clone())?));
            }
            LogicalPlan::Projection(projection) => moved(&|index| projection.expr[index].clone().unalias())?,
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                moved(&|index| Expr::Column(input.schema().qualified_field(index).into()))?
            }
            _ => break,
        };
        inputs.push(with_filter(input.clone(), below)?);
    }
    if inputs.is_empty() {
        return Ok(LogicalPlan::Filter(Filter::try_new(condition, Arc::new(plan))?));
    }
    with_inputs(plan, inputs)
}

/// Replaces the parts of a condition that read no column by their values, unless they fail.
pub(super) fn folded(condition: Expr) -> Expr {
    let value_of = |part: &Expr| {
        let value = Expression::compile(part, &DFSchema::empty()).ok()?.evaluate(&RowBatch::new(Vec::new(), 1)).ok()?;
        ScalarValue::try_from_array(&value, 0).ok()
    };
    let fold = |part: Expr| {
        let is_constant = !part.any_column_refs() && !matches!(part, Expr::Literal(..));
        Ok(match is_constant.then(|| value_of(&part)).flatten() {
            Some(value) => Transformed::new(Expr::Literal(value, None), true, TreeNodeRecursion::Jump),
            None => Transformed::no(part),
        })
    };
    condition.clone().transform_down(fold).map_or(condition, |folded| folded.data)
}
