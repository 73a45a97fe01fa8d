//! Finds the parts of a catalog query that can have no rows.
//!
//! Most of what tools ask is about indexes, triggers, policies and their like, in SQL that only PostgreSQL can plan.
//! Firstlight has none of those. So a `SELECT` that needs a row of such a table is empty, whatever else it says.

use std::ops::ControlFlow::{self, Continue};

use firstlight_sql::walk::visit_expressions;
use sqlparser::ast::{Expr, GroupByExpr, JoinOperator, Select, SetExpr, TableFactor};

use super::tables;

/// The name of the catalog's table that `factor` reads, if it reads one.
pub(super) fn catalog_table(factor: &TableFactor) -> Option<String> {
    let TableFactor::Table { name, args: None, .. } = factor else { return None };
    let name = name.to_string().replace('"', "").to_lowercase();
    (name.starts_with("pg_") || name.starts_with("information_schema.")).then_some(name)
}

/// Whether a query must have no rows, because it needs a row of a table that is always empty.
pub(super) fn is_provably_empty(body: &SetExpr) -> bool {
    match body {
        SetExpr::SetOperation { left, right, .. } => is_provably_empty(left) && is_provably_empty(right),
        SetExpr::Select(select) => has_no_rows(select),
        _ => false,
    }
}

/// As [`is_provably_empty`], for one `SELECT`.
pub(super) fn has_no_rows(select: &Select) -> bool {
    let is_empty = |factor: &TableFactor| match factor {
        TableFactor::Derived { subquery, .. } => is_provably_empty(&subquery.body),
        _ => catalog_table(factor).is_some_and(|name| tables::is_empty(&name)),
    };
    let needs_an_empty_table = select.from.iter().any(|from| {
        from.joins.iter().fold(is_empty(&from.relation), |so_far, join| match join.join_operator {
            JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => so_far,
            JoinOperator::Right(_) | JoinOperator::RightOuter(_) => is_empty(&join.relation),
            JoinOperator::FullOuter(_) => false,
            _ => so_far || is_empty(&join.relation),
        })
    });
    // Without `GROUP BY`, an aggregate over no rows still gives one row. Tools use aggregates other than these four
    // only in subqueries.
    let is_grouped = !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    let counts = visit_expressions(&select.projection, |expr| match expr {
        Expr::Function(call) if ["count", "min", "max", "sum"].contains(&&*call.name.to_string().to_lowercase()) => {
            ControlFlow::Break(())
        }
        _ => Continue(()),
    });
    needs_an_empty_table && (is_grouped || counts.is_continue())
}
