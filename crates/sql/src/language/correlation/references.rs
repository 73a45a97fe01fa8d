//! Finds and replaces a subquery's references to the queries around it.
//!
//! Invariant: a reference belongs to the nearest enclosing node whose input has that column, as in SQL. DataFusion's own
//! list of a subquery's outer columns leaves out those that only a nested subquery reads, so it is not used.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchemaRef, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::find_out_reference_exprs;
use datafusion::logical_expr::{Expr, LogicalPlan};

pub(in crate::language) fn has_subquery(expr: &Expr) -> bool {
    let is_subquery = |part: &Expr| Ok(matches!(part, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_)));
    expr.exists(is_subquery).unwrap_or(true)
}

/// Whether `expr` has a subquery that will become a join. An uncorrelated scalar one is computed once, as a constant.
pub(super) fn has_varying_subquery(expr: &Expr) -> bool {
    let varies = |part: &Expr| match part {
        Expr::ScalarSubquery(inner) => is_correlated(&inner.subquery),
        _ => Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))),
    };
    expr.exists(varies).unwrap_or(true)
}

pub(super) fn is_correlated(plan: &LogicalPlan) -> Result<bool> {
    Ok(!outer_columns(plan)?.is_empty())
}

/// The columns of enclosing queries that `plan` reads, at any depth, in the order of their first use.
pub(super) fn outer_columns(plan: &LogicalPlan) -> Result<Vec<Column>> {
    let mut columns = Vec::new();
    replace_outer(plan.clone(), &mut |column| {
        if !columns.contains(column) {
            columns.push(column.clone());
        }
        None
    })?;
    Ok(columns)
}

/// Gives a subquery's references the types that their columns now have in `inputs`. Each keeps a copy of its type, which
/// coercion may have changed since.
pub(in crate::language) fn with_outer_types(subquery: LogicalPlan, inputs: &[DFSchemaRef]) -> Result<LogicalPlan> {
    let current = |column: &Column| inputs.iter().find_map(|input| reference(column, input));
    let mut stale = Vec::new();
    subquery.apply_with_subqueries(|node| {
        for read in node.expressions().iter().flat_map(find_out_reference_exprs) {
            if let Expr::OuterReferenceColumn(old, column) = read
                && let Some(Expr::OuterReferenceColumn(new, _)) = current(&column)
                && old.data_type() != new.data_type()
            {
                stale.push(column);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    if stale.is_empty() {
        return Ok(subquery);
    }
    replace_outer(subquery, &mut |column| current(column).filter(|_| stale.contains(column)))
}

/// Offers `replace` each reference of `plan` to an enclosing query. Columns keep their names.
pub(super) fn replace_outer(plan: LogicalPlan, replace: &mut Replace<'_>) -> Result<LogicalPlan> {
    Ok(replace_unless_bound(plan, &[], replace)?.data)
}

pub(super) type Replace<'a> = dyn FnMut(&Column) -> Option<Expr> + 'a;

/// `scopes` are the inputs of the nodes that this plan is a subquery of, as far out as the search began.
fn replace_unless_bound(
    plan: LogicalPlan,
    scopes: &[DFSchemaRef],
    replace: &mut Replace<'_>,
) -> Result<Transformed<LogicalPlan>> {
    let inputs = Vec::from_iter(plan.inputs().into_iter().map(|input| input.schema().clone()));
    let own = replace_in_node(plan, &mut |column| {
        if scopes.iter().any(|scope| scope.has_column(column)) { None } else { replace(column) }
    })?;
    let within = [scopes, &inputs].concat();
    let own = own.transform_data(|node| node.map_subqueries(|inner| replace_unless_bound(inner, &within, replace)))?;
    own.transform_data(|node| {
        let mut side = 0;
        let is_join = matches!(node, LogicalPlan::Join(_));
        node.map_children(|input| {
            // A `LATERAL` subquery also sees the left side of its join.
            let seen = scopes.len() + if is_join && is_lateral(&input) { side } else { 0 };
            side += 1;
            replace_unless_bound(input, &within[..seen], replace)
        })
    })
}

/// Offers `replace` the outer references in the expressions of one node, but not those in their subqueries.
pub(super) fn replace_in_node(node: LogicalPlan, replace: &mut Replace<'_>) -> Result<Transformed<LogicalPlan>> {
    if !node.contains_outer_reference() {
        return Ok(Transformed::no(node));
    }
    let names = NamePreserver::new(&node);
    let mut replace_in = |expr: Expr| {
        let name = names.save(&expr);
        let replaced = expr.transform_up(|part| match &part {
            Expr::OuterReferenceColumn(_, column) => {
                Ok(replace(column).map_or(Transformed::no(part), Transformed::yes))
            }
            _ => Ok(Transformed::no(part)),
        });
        Ok(replaced?.update_data(|expr| name.restore(expr)))
    };
    node.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(&mut replace_in),
        _ => replace_in(expr),
    })
}

/// A reference from a subquery to this column of `schema`.
pub(super) fn reference(column: &Column, schema: &DFSchemaRef) -> Option<Expr> {
    let field = schema.qualified_field_from_column(column).ok()?.1;
    Some(Expr::OuterReferenceColumn(Arc::new(field.as_ref().clone().with_nullable(true)), column.clone()))
}

fn is_lateral(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Subquery(_) => true,
        // An alias may have a list of column names, which is a projection.
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Projection(_) => is_lateral(plan.inputs()[0]),
        _ => false,
    }
}
