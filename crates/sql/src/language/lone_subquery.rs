//! Makes a total the input of a query that has no `FROM` and uses only that one subquery, as in
//! `SELECT (SELECT count(*) FROM t) / 1000`. Only a table on a query's main path is sampled, and so gives early answers.
//! Of several totals that are not sampled together, the largest becomes the input.
//!
//! Invariant: the subquery and the query each have exactly one row, so the answer is the same.

use std::cmp::Reverse;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, Projection};

use super::optimizer::reads_windows;
use crate::operators::ScanPath;

pub(super) fn into_input(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    with_input(plan, |subqueries| subqueries.iter().all(|it| *it == subqueries[0]).then(|| subqueries[0].clone()))
}

pub(super) fn largest_into_input(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let rows = |plan: &LogicalPlan| ScanPath::all_in(plan).iter().map(|it| it.rows_in(&it.needed_blocks())).max();
    with_input(plan, |all| all.iter().filter(|it| is_total(it)).min_by_key(|it| Reverse(rows(it))).cloned())
}

/// `choose` picks one of a projection's subqueries, of which it is given at least one.
fn with_input(
    plan: LogicalPlan,
    choose: impl Fn(&[Arc<LogicalPlan>]) -> Option<Arc<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down(|node| {
        let LogicalPlan::Projection(projection) = &node else {
            let is_alias = matches!(node, LogicalPlan::SubqueryAlias(_));
            let next = if is_alias { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop };
            return Ok(Transformed::new(node, false, next));
        };
        let subqueries = subqueries_without_from(projection)?;
        let can_choose = !subqueries.is_empty() && !subqueries.iter().any(|it| reads_windows(it));
        let total = can_choose.then(|| choose(&subqueries)).flatten().filter(|it| is_total(it));
        let Some(total) = total else { return Ok(Transformed::no(node)) };
        let (value, names) = (Column::from(total.schema().qualified_field(0)), NamePreserver::new(&node));
        let over_total = |expr: &Expr| {
            let replaced = expr.clone().transform_up(|part| match part {
                Expr::ScalarSubquery(inner) if inner.subquery == total => {
                    Ok(Transformed::yes(Expr::Column(value.clone())))
                }
                other => Ok(Transformed::no(other)),
            });
            Ok(names.save(expr).restore(replaced?.data))
        };
        let columns = projection.expr.iter().map(over_total).collect::<Result<_>>()?;
        Projection::try_new_with_schema(columns, total, projection.schema.clone())
            .map(|projection| Transformed::yes(LogicalPlan::Projection(projection)))
    })
}

/// The subqueries of a projection, if it has no `FROM`.
fn subqueries_without_from(projection: &Projection) -> Result<Vec<Arc<LogicalPlan>>> {
    let LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, .. }) = &*projection.input else {
        return Ok(Vec::new());
    };
    let mut subqueries = Vec::new();
    for expr in &projection.expr {
        expr.apply(|part| {
            if let Expr::ScalarSubquery(inner) = part {
                subqueries.push(inner.subquery.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(subqueries)
}

fn is_total(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => is_total(plan.inputs()[0]),
        _ => false,
    }
}
