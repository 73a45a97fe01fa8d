//! `DISTINCT ON`, as an aggregate that takes each group's [`first`](crate::language::ordered_aggregates) row. Unlike a
//! window, it is combined before the shuffle, and holds one row for each group.
//!
//! Its keys are bound by the same rules as those of `ORDER BY`. So they are put at the front of that clause, with a mark
//! after them.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Sort, SortExpr, ident};
use datafusion::sql::sqlparser::ast::{Distinct, OrderBy, OrderByExpr, OrderByKind, Query, SetExpr};

use crate::error::{Error, Result};
use crate::language::build::{Names, columns_of, project, renamed};
use crate::language::{ordered_aggregates, snippets};
use crate::semantics::floats::has_floats;

pub(super) const MARK: &str = "distinct on";

pub(super) fn mark(query: &mut Query) -> Result<()> {
    let SetExpr::Select(select) = &mut *query.body else { return mark_sides(&mut query.body) };
    let Some(Distinct::On(keys)) = select.distinct.take_if(|it| matches!(it, Distinct::On(_))) else { return Ok(()) };
    let no_order = OrderBy { kind: OrderByKind::Expressions(Vec::new()), interpolate: None };
    let OrderByKind::Expressions(order) = &mut query.order_by.get_or_insert(no_order).kind else {
        let why = "Not supported: DISTINCT ON with ORDER BY ALL. List the columns to order by";
        return Err(Error::refusal_at(select.select_token.0.span, why));
    };
    let keys = keys.into_iter().chain([snippets::parse(&format!("\"{MARK}\"(0)"))?]);
    order.splice(..0, keys.map(|expr| OrderByExpr { expr, options: Default::default(), with_fill: None }));
    Ok(())
}

/// Makes each such side of a set operation a query, so that it can have an `ORDER BY`.
fn mark_sides(body: &mut SetExpr) -> Result<()> {
    match body {
        SetExpr::SetOperation { left, right, .. } => [left, right].into_iter().try_for_each(|side| mark_sides(side)),
        SetExpr::Select(select) if matches!(select.distinct, Some(Distinct::On(_))) => {
            let mut query = snippets::parse_query("SELECT 1")?;
            std::mem::swap(&mut *query.body, body);
            mark(&mut query)?;
            *body = SetExpr::Query(query);
            Ok(())
        }
        _ => Ok(()),
    }
}

pub(in crate::language) fn into_aggregates(
    plan: LogicalPlan,
    names: &Names,
) -> datafusion::common::Result<LogicalPlan> {
    let is_mark = |key: &SortExpr| matches!(&key.expr, Expr::ScalarFunction(call) if call.name() == MARK);
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Sort(sort) = &node else { return Ok(Transformed::no(node)) };
        let Some(place) = sort.expr.iter().position(is_mark) else { return Ok(Transformed::no(node)) };
        let keys = Vec::from_iter(sort.expr[..place].iter().map(|key| key.expr.clone()));
        let order = sort.expr[place + 1..].to_vec();
        let rows = first_rows(&sort.input, &keys, &order, names)?;
        Ok(Transformed::yes(match order.is_empty() {
            true => rows,
            false => LogicalPlan::Sort(Sort { expr: order, input: Arc::new(rows), fetch: sort.fetch }),
        }))
    });
    Ok(rewritten?.data)
}

/// Of the rows of `input` that have the same `keys`, the first by `order`.
fn first_rows(
    input: &Arc<LogicalPlan>,
    keys: &[Expr],
    order: &[SortExpr],
    names: &Names,
) -> datafusion::common::Result<LogicalPlan> {
    let key_names = Vec::from_iter(keys.iter().map(|_| names.next("KEY")));
    let order = Vec::from_iter(order.iter().filter(|it| !keys.contains(&it.expr)).cloned());
    let (mut calls, mut columns) = (Vec::new(), Vec::new());
    for column in columns_of(input.schema()) {
        // A key of floats is not the row's own value, since -0.0 is grouped as 0.0.
        let is_exact = !has_floats(&column.get_type(input.schema())?);
        columns.push(match keys.iter().position(|key| is_exact && *key == column) {
            Some(place) => ident(&key_names[place]),
            None => {
                let (name, first) = (names.next("FIRST"), ordered_aggregates::declared("first"));
                let call = AggregateFunction::new_udf(first, vec![column], false, None, order.clone(), None);
                calls.push(Expr::AggregateFunction(call).alias(&name));
                ident(name)
            }
        });
    }
    let keys = keys.iter().zip(&key_names).map(|(key, name)| key.clone().alias(name)).collect();
    project(LogicalPlan::Aggregate(Aggregate::try_new(input.clone(), keys, calls)?), renamed(columns, input.schema()))
}
