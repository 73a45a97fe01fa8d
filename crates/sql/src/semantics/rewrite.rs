//! Rewrites the expressions of a plan, and keeps the names by which the nodes above know them.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};

/// Applies `rule` to every part of each of one node's expressions, from the leaves up.
pub(crate) fn rewrite_expressions(
    node: LogicalPlan,
    rule: impl Fn(Expr, &DFSchema) -> Result<Expr>,
) -> Result<LogicalPlan> {
    let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
    let rewrite = |expr: Expr| {
        let name = names.save(&expr);
        let rewritten = expr.transform_up(|part| rule(part, &schema).map(Transformed::yes))?;
        Ok(rewritten.update_data(|expr| name.restore(expr)))
    };
    // Each key of a grouping set is a column of its own.
    let rewritten = node.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(rewrite),
        _ => rewrite(expr),
    });
    Ok(rewritten?.data)
}

/// Does so for every node of `plan` and of its subqueries.
pub(crate) fn rewrite_plan(plan: LogicalPlan, rule: impl Fn(Expr, &DFSchema) -> Result<Expr>) -> Result<LogicalPlan> {
    Ok(plan.transform_up_with_subqueries(|node| rewrite_expressions(node, &rule).map(Transformed::yes))?.data)
}
