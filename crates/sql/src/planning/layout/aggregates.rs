//! Plans an aggregate over a large input: partial aggregation, a shuffle by its keys, and a merge in the next stage.
//!
//! Invariant: the schema of an aggregate's state is known before any stage runs.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection, ident};

use super::planner::{Fragment, Planner};
use super::value_lists::{counted_values, ranked_values};
use crate::error::Result;
use crate::physical::{BranchSource, OutputMode};

impl Planner {
    pub(super) fn aggregate(&mut self, node: &Aggregate, input: Fragment) -> Result<Fragment> {
        let (node, input) = without_subqueries(node.clone(), input)?;
        let has_lists =
            || counted_values(&node).iter().any(Option::is_some) || ranked_values(&node).iter().any(Option::is_some);
        if self.has_long_lists && has_lists() {
            return self.aggregate_in_parts(node, input);
        }
        self.group(node, input)
    }

    /// Ends `input` with a partial aggregate, and starts a fragment that merges its groups.
    pub(super) fn group(&mut self, node: Aggregate, input: Fragment) -> Result<Fragment> {
        let (rows, schema) = (if node.group_expr.is_empty() { 1 } else { input.rows }, node.schema.clone());
        Ok(Fragment::new(
            BranchSource::Groups(self.exchange(input, OutputMode::Group(node.clone()))?, node),
            &schema,
            rows,
        ))
    }
}

/// Moves scalar subqueries out of the aggregate and into a projection below it. Calls with equal arguments share their
/// state, so the state's schema would otherwise depend on the subqueries' values.
fn without_subqueries(mut node: Aggregate, mut input: Fragment) -> Result<(Aggregate, Fragment)> {
    let mut columns: Vec<Expr> = input.schema.columns().into_iter().map(Expr::Column).collect();
    for expr in node.group_expr.iter_mut().chain(&mut node.aggr_expr) {
        let lifted = expr.clone().transform_up(|expr| {
            if !matches!(expr, Expr::ScalarSubquery(_)) {
                return Ok(Transformed::no(expr));
            }
            let name = format!("SUBQUERY{}", columns.len());
            columns.push(expr.alias(&name));
            Ok(Transformed::yes(ident(name)))
        });
        *expr = lifted?.data;
    }
    if columns.len() > input.schema.fields().len() {
        let projection = Projection::try_new(columns, Arc::new(input.placeholder()))?;
        input = input.through(LogicalPlan::Projection(projection), 0, None)?;
    }
    node.input = Arc::new(input.placeholder());
    Ok((node, input))
}
