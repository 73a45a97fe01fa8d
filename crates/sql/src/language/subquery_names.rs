//! Gives different subqueries different names.
//!
//! DataFusion names a group's key, an aggregate or a window function by its text, but leaves out that of any subquery in
//! it. Two that differ only there are refused as duplicates. And it names a scalar subquery after its column, so that in a
//! sort key it would take `(SELECT max(t.x) FROM t)` for the outer query's own `max(t.x)`.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, SchemaError};
use datafusion::sql::sqlparser::ast::{Expr, Query, SetExpr, Statement, TableFactor, Visitor, VisitorMut};
use datafusion::sql::sqlparser::dialect::DuckDbDialect;

use super::walk::{visit_expressions, visit_expressions_mut, walk, walk_mut};
use super::{parser, snippets};
use crate::error::{Error, Result};

const TAG: &str = "'SUBQUERY";

/// Gives the column of each scalar subquery in an `ORDER BY` a name of its own. A copy elsewhere gets the same name, so
/// that it can still be matched with the sort key.
pub(super) fn rename_in_sort_keys(query: &mut Query) -> Result<()> {
    let mut subqueries = SortedBy::default();
    let _ = walk(query, &mut subqueries);
    if subqueries.numbers.is_empty() {
        return Ok(());
    }
    walk_mut(query, &mut subqueries).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct SortedBy {
    /// By each subquery's text.
    numbers: HashMap<String, usize>,
}

impl Visitor for SortedBy {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        visit_expressions(&query.order_by, |expr| {
            if let Expr::Subquery(subquery) = expr {
                let next = self.numbers.len();
                self.numbers.entry(subquery.to_string()).or_insert(next);
            }
            ControlFlow::Continue(())
        })
    }
}

impl VisitorMut for SortedBy {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let Expr::Subquery(subquery) = expr else { return ControlFlow::Continue(()) };
        let Some(number) = self.numbers.get(&subquery.to_string()) else { return ControlFlow::Continue(()) };
        let text = format!("SELECT * FROM (SELECT 1) AS \"RENAMED\" (\"SUBQUERY{number}\")");
        let mut outer =
            parser::parse_query(&DuckDbDialect, &text).map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
        if let SetExpr::Select(select) = &mut *outer.body
            && let TableFactor::Derived { subquery: inner, .. } = &mut select.from[0].relation
        {
            std::mem::swap(inner, subquery);
            *subquery = outer;
        }
        ControlFlow::Continue(())
    }
}

pub(super) fn may_have_collided(error: &DataFusionError) -> bool {
    match error.iter().next().map(DataFusionError::find_root) {
        Some(DataFusionError::SchemaError(cause, _)) => {
            matches!(**cause, SchemaError::DuplicateUnqualifiedField { .. })
        }
        Some(DataFusionError::Plan(message)) => message.contains("require unique expression names"),
        _ => false,
    }
}

/// Wraps each subquery in a `CASE` that has its number, and that the optimiser removes again.
pub(super) fn number(statement: &mut Statement) -> Result<()> {
    let mut numbers = HashMap::new();
    let visited = visit_expressions_mut(statement, |expr| {
        match expr {
            Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => {}
            // This subquery is not a value, so its number goes around the whole comparison.
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if let Some(subquery) = unnumbered(right) => {
                **right = subquery;
            }
            _ => return ControlFlow::Continue(()),
        }
        let next = numbers.len();
        let number = numbers.entry(expr.to_string()).or_insert(next);
        let wrapper = snippets::parse(&format!("CASE WHEN {TAG}{number}' IS NOT NULL THEN $1 END"));
        *expr = snippets::substitute(wrapper.map_or_else(ControlFlow::Break, ControlFlow::Continue)?, &[expr]);
        ControlFlow::Continue(())
    });
    visited.break_value().map_or(Ok(()), Err)
}

fn unnumbered(expr: &Expr) -> Option<Expr> {
    let Expr::Case { conditions, .. } = expr else { return None };
    let branch = conditions.first().filter(|branch| branch.condition.to_string().starts_with(TAG))?;
    if let Expr::Nested(subquery) = &branch.result { Some((**subquery).clone()) } else { None }
}
