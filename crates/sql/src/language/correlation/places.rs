//! Moves the subqueries that must become joins into filters and projections, which is where DataFusion makes joins of
//! them.
//!
//! A correlated one in a join's `ON` would be pushed to a side without a look at the outer columns that it reads, which
//! may then be taken for another table's.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Sort};

use super::references::{has_varying_subquery, outer_columns};
use super::{filtered, with_only};
use crate::language::build::{Names, columns_of, project};

/// Those in a sort's keys, an aggregate or a window become columns of its input. This must run before any other rewrite
/// of sorts, since a key may read columns that its sort's input lacks.
pub(in crate::language) fn below_their_nodes(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let moved = plan.transform_up_with_subqueries(|node| match node {
        // The window below may have gained columns.
        LogicalPlan::Window(_) => out_of_calls(node, names)?.recompute_schema().map(Transformed::yes),
        LogicalPlan::Aggregate(_) => out_of_calls(node, names).map(Transformed::yes),
        LogicalPlan::Sort(sort) => out_of_sort(sort, names).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    });
    Ok(moved?.data)
}

fn out_of_calls(node: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    if !node.expressions().iter().any(has_varying_subquery) {
        return Ok(node);
    }
    let (mut input, preserver) = (node.inputs()[0].clone(), NamePreserver::new(&node));
    // A key that is in several grouping sets must stay one key.
    let mut moved = Vec::<(Expr, Expr)>::new();
    let mut replace = |expr: Expr| {
        let name = preserver.save(&expr);
        let replaced = replace_subqueries(expr, |part| {
            if let Some((_, column)) = moved.iter().find(|(earlier, _)| *earlier == part) {
                return Ok(column.clone());
            }
            let column = add_column(&mut input, part.clone(), names)?;
            moved.push((part, column.clone()));
            Ok(column)
        });
        Ok(Transformed::yes(name.restore(replaced?)))
    };
    let node = node.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(&mut replace),
        _ => replace(expr),
    });
    node?.data.map_children(|_| Ok(Transformed::yes(input.clone())))?.data.recompute_schema()
}

fn out_of_sort(mut sort: Sort, names: &Names) -> Result<LogicalPlan> {
    if !sort.expr.iter().any(|key| has_varying_subquery(&key.expr)) {
        return Ok(LogicalPlan::Sort(sort));
    }
    let (schema, mut input) = (sort.input.schema().clone(), Arc::unwrap_or_clone(sort.input));
    for key in &mut sort.expr {
        key.expr = replace_subqueries(std::mem::take(&mut key.expr), |part| add_sort_key(&mut input, part, names))?;
    }
    with_only(LogicalPlan::Sort(Sort { input: Arc::new(input), ..sort }), &schema)
}

/// A sort's input is the `SELECT` list, but its keys may also read the columns that the list leaves out.
fn add_sort_key(selected: &mut LogicalPlan, key: Expr, names: &Names) -> Result<Expr> {
    let read = read_by(&key)?;
    let list = if let LogicalPlan::Distinct(distinct) = &*selected { &**distinct.input() } else { &*selected };
    let LogicalPlan::Projection(list) = list else { return add_column(selected, key, names) };
    let (shown, below) = (&list.schema, list.input.schema());
    let is_alias = |column: &Column| {
        let expr = shown.maybe_index_of_column(column).map(|place| list.expr[place].clone().unalias());
        expr.is_some_and(|expr| expr.try_as_col().is_none_or(|source| source.name != column.name))
    };
    // DataFusion has taken the alias, where the column wins.
    let hides_a_column = |it: &&Column| is_alias(it) && below.has_column_with_unqualified_name(&it.name);
    if let Some(alias) = read_by_subqueries(&key)?.iter().find(hides_a_column) {
        return plan_err!("In this subquery, {alias} could be the alias or the column; rename the alias");
    }
    if read.iter().all(|column| shown.has_column(column) || !below.has_column(column)) {
        return add_column(selected, key, names);
    }
    if matches!(selected, LogicalPlan::Distinct(_)) || read.iter().any(is_alias) {
        return plan_err!("This subquery in ORDER BY reads a column that is not selected; select that column too");
    }
    let column = names.column("VALUE");
    *selected = project(list.input.clone(), list.expr.iter().cloned().chain([key.alias(&column.name)]))?;
    Ok(column.into())
}

/// An inner join's are moved into a filter above it. Any other's become columns of the side that they read.
pub(super) fn out_of_join(mut join: Join, names: &Names) -> Result<LogicalPlan> {
    let (mut kept, mut moved) = (Vec::new(), Vec::new());
    for condition in join.filter.iter().cloned().flat_map(split_conjunction_owned) {
        let may_stay = !has_varying_subquery(&condition) || is_pushed_down(&condition, &join)?;
        if may_stay { kept.push(condition) } else { moved.push(condition) }
    }
    if moved.is_empty() {
        return Ok(LogicalPlan::Join(join));
    }
    if join.join_type == JoinType::Inner {
        return filtered(LogicalPlan::Join(Join { filter: conjunction(kept), ..join }), moved);
    }
    let mut into_a_side = |part: Expr| {
        let read = read_by(&part)?;
        let mut sides = [&mut join.left, &mut join.right].into_iter();
        match sides.find(|side| read.iter().all(|column| side.schema().has_column(column))) {
            Some(side) => add_column(Arc::make_mut(side), part, names),
            None => plan_err!("A subquery in the ON of an outer join may read only one side of the join"),
        }
    };
    for condition in moved {
        kept.push(replace_subqueries(condition, &mut into_a_side)?);
    }
    let schema = join.schema.clone();
    with_only(LogicalPlan::Join(Join { filter: conjunction(kept), ..join }).recompute_schema()?, &schema)
}

/// Whether the optimiser will rightly make a filter of this condition, on a side whose unmatched rows are dropped.
fn is_pushed_down(condition: &Expr, join: &Join) -> Result<bool> {
    let (left, right) = join.join_type.on_lr_is_preserved();
    let is_within = |side: &LogicalPlan| condition.column_refs().iter().all(|it| side.schema().has_column(it));
    Ok(read_by_subqueries(condition)?.is_empty() && (left && is_within(&join.left) || right && is_within(&join.right)))
}

/// Offers `replace` each subquery in `expr` that must become a join.
fn replace_subqueries(expr: Expr, mut replace: impl FnMut(Expr) -> Result<Expr>) -> Result<Expr> {
    let replaced = expr.transform_down(|part| match subquery_of(&part).is_some() && has_varying_subquery(&part) {
        true => replace(part).map(Transformed::yes),
        false => Ok(Transformed::no(part)),
    });
    Ok(replaced?.data)
}

/// Makes `value` a further column of `input`, and returns that column.
fn add_column(input: &mut LogicalPlan, value: Expr, names: &Names) -> Result<Expr> {
    let column = names.column("VALUE");
    let columns = columns_of(input.schema()).into_iter().chain([value.alias(&column.name)]);
    *input = project(std::mem::take(input), columns)?;
    Ok(column.into())
}

/// The columns that `expr` reads, itself or through its subqueries.
fn read_by(expr: &Expr) -> Result<Vec<Column>> {
    Ok(read_by_subqueries(expr)?.into_iter().chain(expr.column_refs().into_iter().cloned()).collect())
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
        | Expr::InSubquery(InSubquery { subquery: inner, .. })
        | Expr::SetComparison(SetComparison { subquery: inner, .. }) => Some(&inner.subquery),
        _ => None,
    }
}
