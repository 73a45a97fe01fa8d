//! Makes a total the input of a query that has no `FROM` and uses only that one subquery, as in
//! `SELECT (SELECT count(*) FROM t) / 1000`. Only a table on a query's main path is sampled, and so gives early answers.
//!
//! Invariant: the subquery and the query each have exactly one row, so the answer is the same.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, Projection};

use super::optimizer::reads_windows;

pub(super) fn into_input(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_down(|node| {
        let LogicalPlan::Projection(projection) = &node else {
            let is_alias = matches!(node, LogicalPlan::SubqueryAlias(_));
            let next = if is_alias { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop };
            return Ok(Transformed::new(node, false, next));
        };
        let Some(total) = lone_total(projection)? else { return Ok(Transformed::no(node)) };
        let (value, names) = (Column::from(total.schema().qualified_field(0)), NamePreserver::new(&node));
        let over_total = |expr: &Expr| {
            let replaced = expr.clone().transform_up(|part| match part {
                Expr::ScalarSubquery(_) => Ok(Transformed::yes(Expr::Column(value.clone()))),
                other => Ok(Transformed::no(other)),
            });
            Ok(names.save(expr).restore(replaced?.data))
        };
        let columns = projection.expr.iter().map(over_total).collect::<Result<_>>()?;
        Projection::try_new_with_schema(columns, total, projection.schema.clone())
            .map(|projection| Transformed::yes(LogicalPlan::Projection(projection)))
    });
    Ok(rewritten?.data)
}

/// The subquery of a projection that has no `FROM`, if it has just one and that is a total.
fn lone_total(projection: &Projection) -> Result<Option<Arc<LogicalPlan>>> {
    let LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, .. }) = &*projection.input else {
        return Ok(None);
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
    let is_lone = subqueries.windows(2).all(|pair| pair[0] == pair[1]);
    Ok(subqueries.pop().filter(|plan| is_lone && is_total(plan) && !reads_windows(plan)))
}

fn is_total(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => is_total(plan.inputs()[0]),
        _ => false,
    }
}
