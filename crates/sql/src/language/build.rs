//! Small tools for rewriting a logical plan.

use std::cell::Cell;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use firstlight_model::SqlEdition;

/// The most operators that rewrites may add by copying. Copies of copies can double at every level of a query.
const COPIED_NODES_MAX: usize = 5_000;

/// Makes names that are unique in one query's plan. They are in upper case, and the query's own are in lower case.
pub(super) struct Names {
    /// The edition in which the query is planned.
    pub edition: SqlEdition,
    made: Cell<usize>,
    copied_nodes: Cell<usize>,
}

impl Names {
    pub(super) fn new(edition: SqlEdition) -> Names {
        Names { edition, made: Cell::new(0), copied_nodes: Cell::new(0) }
    }

    pub(super) fn next(&self, role: &str) -> String {
        format!("{role}{}", self.made.replace(self.made.get() + 1))
    }

    pub(super) fn column(&self, role: &str) -> Column {
        Column::new_unqualified(self.next(role))
    }

    /// Fails once the plan has grown by too many copies.
    pub(super) fn count_copy_of(&self, plan: &LogicalPlan) -> Result<()> {
        plan.apply_with_subqueries(|_| self.count_copied_node()).map(drop)
    }

    pub(super) fn count_copy_of_expression(&self, expr: &Expr) -> Result<()> {
        let count = |part: &Expr| {
            if let Expr::ScalarSubquery(inner) = part {
                self.count_copy_of(&inner.subquery)?;
            }
            self.count_copied_node()
        };
        expr.apply(count).map(drop)
    }

    fn count_copied_node(&self) -> Result<TreeNodeRecursion> {
        match self.copied_nodes.replace(self.copied_nodes.get() + 1) {
            ..COPIED_NODES_MAX => Ok(TreeNodeRecursion::Continue),
            _ => plan_err!("The query is too large: too many correlated subqueries build on one another. Use joins"),
        }
    }
}

pub(super) fn columns_of(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().map(Expr::Column).collect()
}

pub(super) fn project(
    input: impl Into<Arc<LogicalPlan>>,
    exprs: impl IntoIterator<Item = Expr>,
) -> Result<LogicalPlan> {
    Projection::try_new(exprs.into_iter().collect(), input.into()).map(LogicalPlan::Projection)
}

/// Gives `exprs` the qualified names of the columns of `schema`, by position.
pub(super) fn renamed(exprs: Vec<Expr>, schema: &DFSchema) -> impl Iterator<Item = Expr> + use<> {
    exprs.into_iter().zip(schema.columns()).map(|(expr, column)| match expr.try_as_col() == Some(&column) {
        true => expr,
        false => expr.alias_qualified(column.relation, column.name),
    })
}

/// A node that has one input, over another.
pub(super) fn with_input(node: &LogicalPlan, input: LogicalPlan) -> Result<LogicalPlan> {
    node.clone().map_children(|_| Ok(Transformed::yes(input.clone())))?.data.recompute_schema()
}
