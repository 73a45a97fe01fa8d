//! Moves correlated subqueries into filters and projections, which is where DataFusion decorrelates them.
//!
//! One in a join's `ON` would be pushed to a side without a look at the outer columns that it reads, which may then be
//! taken for another table's.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Aggregate, Expr, Join, LogicalPlan};

use super::references::outer_columns;
use super::{filtered, with_only};
use crate::language::build::{Names, columns_of, project};

/// An inner join's are moved into a filter above it. Any other's become columns of the side that they read.
pub(super) fn out_of_join(mut join: Join, names: &Names) -> Result<LogicalPlan> {
    let (mut kept, mut moved) = (Vec::new(), Vec::new());
    for condition in join.filter.iter().cloned().flat_map(split_conjunction_owned) {
        if read_by_subqueries(&condition)?.is_empty() { kept.push(condition) } else { moved.push(condition) }
    }
    if moved.is_empty() {
        return Ok(LogicalPlan::Join(join));
    }
    if join.join_type == JoinType::Inner {
        return filtered(LogicalPlan::Join(Join { filter: conjunction(kept), ..join }), moved);
    }
    for condition in moved {
        kept.push(into_columns(condition, &mut [&mut join.left, &mut join.right], names)?);
    }
    let schema = join.schema.clone();
    with_only(LogicalPlan::Join(Join { filter: conjunction(kept), ..join }).recompute_schema()?, &schema)
}

/// Those in the arguments of aggregates become columns of the input.
pub(super) fn out_of_aggregates(mut aggregate: Aggregate, names: &Names) -> Result<LogicalPlan> {
    for call in &mut aggregate.aggr_expr {
        if !read_by_subqueries(call)?.is_empty() {
            let name = NamePreserver::new_for_projection().save(call);
            *call = name.restore(into_columns(std::mem::take(call), &mut [&mut aggregate.input], names)?);
        }
    }
    Ok(LogicalPlan::Aggregate(aggregate))
}

/// Replaces each correlated subquery in `expr` by a new column of the one of `inputs` that it reads.
fn into_columns(expr: Expr, inputs: &mut [&mut Arc<LogicalPlan>], names: &Names) -> Result<Expr> {
    let replaced = expr.transform_down(|part| {
        let mut read = if subquery_of(&part).is_some() { read_by_subqueries(&part)? } else { Vec::new() };
        if read.is_empty() {
            return Ok(Transformed::no(part));
        }
        read.extend(part.column_refs().into_iter().cloned());
        let Some(input) = inputs.iter_mut().find(|it| read.iter().all(|column| it.schema().has_column(column))) else {
            return plan_err!("A subquery in the ON of an outer join may read only one side of the join");
        };
        let value = names.column("VALUE");
        let columns = columns_of(input.schema()).into_iter().chain([part.alias(&value.name)]);
        **input = Arc::new(project(input.clone(), columns)?);
        Ok(Transformed::yes(Expr::Column(value)))
    });
    Ok(replaced?.data)
}

/// The outer columns that the subqueries in `expr` read.
fn read_by_subqueries(expr: &Expr) -> Result<Vec<Column>> {
    let mut read = Vec::new();
    expr.apply(|part| {
        read.extend(subquery_of(part).map(outer_columns).transpose()?.unwrap_or_default());
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(read)
}

fn subquery_of(expr: &Expr) -> Option<&LogicalPlan> {
    match expr {
        Expr::ScalarSubquery(inner)
        | Expr::Exists(Exists { subquery: inner, .. })
        | Expr::InSubquery(InSubquery { subquery: inner, .. }) => Some(&inner.subquery),
        _ => None,
    }
}
