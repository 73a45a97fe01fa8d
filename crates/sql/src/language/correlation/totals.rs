//! Subqueries that are a total of the rows that equal the outer row in some columns.
//!
//! Grouping by those columns gives every total at once, so the outer rows are not read a second time, which a continuous
//! query's windows cannot be. What a subquery does above its total is done by the outer query instead.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType, Result};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Distinct, Expr, Join, LogicalPlan, lit, scalar_subquery, when};

use super::conditions::{Conditions, is_plain};
use super::filtered;
use super::references::{has_subquery, is_correlated, outer_columns};
use crate::language::build::{Names, columns_of, project, renamed, with_input};
use crate::language::optimizer::reads_windows;
use crate::language::ordering;

/// The plain form of `SELECT aggregates FROM ... WHERE inner = outer`, if the subquery is one. Grouping by the inner
/// columns then gives each outer row one group at most.
pub(super) fn by_equalities(subquery: &LogicalPlan, names: &Names) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Projection(projection) = subquery else { return Ok(None) };
    let total @ LogicalPlan::Aggregate(aggregate) = &*projection.input else { return Ok(None) };
    // DataFusion evaluates the projection while planning, to have the value of an empty total.
    let is_foldable = projection.expr.iter().all(|expr| is_plain(expr) && !has_subquery(expr));
    if !aggregate.group_expr.is_empty() || !is_foldable || !aggregate.aggr_expr.iter().all(is_plain) {
        return Ok(None);
    }
    let lifted = Conditions::lifted(&aggregate.input, names)?;
    let Some(conditions) = lifted.filter(Conditions::are_equalities) else { return Ok(None) };
    let (rows, _, conditions) = conditions.isolated(names)?;
    // The value becomes a column of the outer query, which may have an aggregate of the same name.
    let values = projection.expr.iter().map(|expr| expr.clone().unalias().alias(names.next("VALUE")));
    project(with_input(total, filtered(rows, conditions)?)?, values).map(Some)
}

/// Spells a subquery over `outer` in terms of plain totals, if it is built on one.
pub(super) fn inline(expr: Expr, outer: &LogicalPlan, names: &Names) -> Result<Transformed<Expr>> {
    let (Expr::ScalarSubquery(subquery)
    | Expr::Exists(Exists { subquery, .. })
    | Expr::InSubquery(InSubquery { subquery, .. })) = &expr
    else {
        return Ok(Transformed::no(expr));
    };
    let plan = &*subquery.subquery;
    if !is_correlated(plan)? || matches!(expr, Expr::ScalarSubquery(_)) && by_equalities(plan, names)?.is_some() {
        return Ok(Transformed::no(expr));
    }
    let Some(Row { condition, values }) = Row::of(plan, names)? else { return Ok(Transformed::no(expr)) };
    let negate = |test: Expr, negated: bool| if negated { !test } else { test };
    let inlined = match (&expr, &values[..]) {
        (Expr::Exists(exists), _) => negate(condition.map_or(lit(true), Expr::is_true), exists.negated),
        (Expr::ScalarSubquery(_), [value]) => only_if(&condition, value.clone())?,
        (Expr::InSubquery(test), [value]) if !plan.schema().field(0).data_type().is_nested() => {
            let is_equal = (*test.expr).clone().eq(value.clone());
            negate(
                conjunction(condition.map(Expr::is_true).into_iter().chain([is_equal])).unwrap_or_default(),
                test.negated,
            )
        }
        _ => return Ok(Transformed::no(expr)),
    };
    Ok(if is_worthwhile([&inlined], outer)? { Transformed::yes(inlined) } else { Transformed::no(expr) })
}

/// A `LATERAL` join as a projection of its left side, if the right side is built on a plain total.
pub(super) fn instead_of_lateral(join: &Join, names: &Names) -> Result<Option<LogicalPlan>> {
    let has_no_condition = join.on.is_empty() && join.filter.as_ref().is_none_or(|filter| *filter == lit(true));
    if !matches!(join.join_type, JoinType::Inner | JoinType::Left) || !has_no_condition {
        return Ok(None);
    }
    let Some(Row { condition, values }) = Row::of(&join.right, names)? else { return Ok(None) };
    let (wanted, matched) = if join.join_type == JoinType::Inner { (condition, None) } else { (None, condition) };
    let values = values.into_iter().map(|value| only_if(&matched, value)).collect::<Result<Vec<_>>>()?;
    if !is_worthwhile(values.iter().chain(&wanted), &join.left)? {
        return Ok(None);
    }
    let columns = columns_of(join.left.schema()).into_iter().chain(renamed(values, join.right.schema()));
    project(filtered((*join.left).clone(), Vec::from_iter(wanted))?, columns).map(Some)
}

/// Each subquery becomes a join, so several are worth it only beside windows.
fn is_worthwhile<'a>(exprs: impl IntoIterator<Item = &'a Expr>, outer: &LogicalPlan) -> Result<bool> {
    let mut joins = 0;
    for expr in exprs {
        expr.apply(|part| {
            joins += usize::from(matches!(part, Expr::ScalarSubquery(_)));
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(joins <= 1 || reads_windows(outer))
}

fn only_if(condition: &Option<Expr>, value: Expr) -> Result<Expr> {
    match condition {
        Some(condition) => when(condition.clone(), value).end(),
        None => Ok(value),
    }
}

/// The one row that a subquery may have, as expressions of the outer query.
struct Row {
    /// Whether the row exists, if it may not.
    condition: Option<Expr>,
    values: Vec<Expr>,
}

impl Row {
    fn of(plan: &LogicalPlan, names: &Names) -> Result<Option<Row>> {
        match plan {
            LogicalPlan::Aggregate(total) if total.group_expr.is_empty() => {
                return Row::of_total(plan, columns_of(plan.schema()), names);
            }
            LogicalPlan::Projection(projection) if by_equalities(plan, names)?.is_some() => {
                return Row::of_total(&projection.input, projection.expr.clone(), names);
            }
            LogicalPlan::Projection(_)
            | LogicalPlan::Filter(_)
            | LogicalPlan::Subquery(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Distinct(Distinct::All(_)) => {}
            _ => return Ok(None),
        }
        let input = plan.inputs()[0];
        let Some(row) = Row::of(input, names)? else { return Ok(None) };
        let exprs = plan.expressions().into_iter().map(|expr| row.substitute(expr, input.schema(), names));
        let Some(exprs) = exprs.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
        Ok(Some(match plan {
            LogicalPlan::Projection(_) => Row { values: exprs, ..row },
            _ => Row { condition: conjunction(row.condition.into_iter().chain(exprs)), ..row },
        }))
    }

    fn of_total(total: &LogicalPlan, exprs: Vec<Expr>, names: &Names) -> Result<Option<Row>> {
        let mut values = Vec::new();
        for expr in exprs {
            let value = project(total.clone(), [expr])?;
            if by_equalities(&value, names)?.is_none() {
                return Ok(None);
            }
            names.count_copy_of(&value)?;
            values.push(scalar_subquery(Arc::new(ordering::repeatable(value, names)?)));
        }
        Ok(Some(Row { condition: None, values }))
    }

    /// `expr`, which reads this row by the names in `schema`, as an expression of the outer query. `None` if one of its
    /// own subqueries could not be moved there.
    fn substitute(&self, expr: Expr, schema: &DFSchema, names: &Names) -> Result<Option<Expr>> {
        let must_stay = expr.exists(|part| match part {
            Expr::ScalarSubquery(inner) => Ok(outer_columns(&inner.subquery)?.iter().any(|it| schema.has_column(it))),
            _ => Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_))),
        })?;
        if must_stay {
            return Ok(None);
        }
        // A value is not computed for a row that does not exist, where it might divide by zero.
        let expr = expr.unalias();
        let guard = self.condition.clone().filter(|_| expr.try_as_col().is_none());
        guard.iter().try_for_each(|condition| names.count_copy_of_expression(condition))?;
        let substituted = expr.transform_up(|part| match part {
            Expr::Column(column) => {
                let value = &self.values[schema.index_of_column(&column)?];
                names.count_copy_of_expression(value)?;
                Ok(Transformed::yes(value.clone()))
            }
            Expr::OuterReferenceColumn(_, column) => Ok(Transformed::yes(column.into())),
            Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
            other => Ok(Transformed::no(other)),
        })?;
        only_if(&guard, substituted.data).map(Some)
    }
}
