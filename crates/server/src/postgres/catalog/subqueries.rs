//! Runs a catalog query's `IN (SELECT ...)` first, where DataFusion could not: in a result column or a sort key.

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use datafusion::prelude::SessionContext;
use futures::TryStreamExt;

/// What the values of all a query's lists may take.
const LIST_BYTES_MAX: usize = 256 << 10;

/// Replaces each such subquery by the list of its values, unless it depends on the outer row.
pub(super) async fn evaluate_lists(plan: LogicalPlan, context: &SessionContext) -> Result<LogicalPlan> {
    let needs_lists = |node: &LogicalPlan| matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Sort(_));
    let mut subqueries = Vec::new();
    let mut note = |expr: &Expr| {
        if let Expr::InSubquery(test) = expr
            && test.subquery.outer_ref_columns.is_empty()
        {
            subqueries.push(test.subquery.subquery.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply(|node| match needs_lists(node) {
        true => node.apply_expressions(|expr| expr.apply(&mut note)),
        false => Ok(TreeNodeRecursion::Continue),
    })?;

    let (mut lists, mut bytes) = (HashMap::new(), 0);
    for subquery in subqueries {
        let mut values = Vec::new();
        let mut batches = context.execute_logical_plan(LogicalPlan::clone(&subquery)).await?.execute_stream().await?;
        while let Some(batch) = batches.try_next().await? {
            for row in 0..batch.num_rows() {
                let value = ScalarValue::try_from_array(batch.column(0), row)?;
                bytes += value.size();
                if bytes > LIST_BYTES_MAX {
                    return exec_err!("a subquery of this query of the catalog has too many rows");
                }
                values.push(lit(value));
            }
        }
        lists.insert(subquery, values);
    }

    let replace = |expr: Expr| match expr {
        Expr::InSubquery(ref test) if let Some(values) = lists.get(&test.subquery.subquery) => {
            Ok(Transformed::yes(test.expr.clone().in_list(values.clone(), test.negated)))
        }
        other => Ok(Transformed::no(other)),
    };
    let replaced = plan.transform_up(|node| match needs_lists(&node) {
        true => node.map_expressions(|expr| expr.transform_up(replace)),
        false => Ok(Transformed::no(node)),
    });
    Ok(replaced?.data)
}
