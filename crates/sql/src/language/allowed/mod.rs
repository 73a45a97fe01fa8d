//! The allow-list of syntax. The parser reads many dialects, and DataFusion's planner silently ignores some of what it
//! is given: `TABLESAMPLE` on a subquery would sample nothing, for instance.
//!
//! Invariant: a query passes only if the planner is known to implement every part of it. Structs are destructured
//! without `..`, so a field that a new parser adds breaks the build until someone has checked what the planner does
//! with it. A new variant of an enum is refused.

mod clauses;
mod expressions;

use std::fmt::Display;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, ObjectName, OrderByExpr, Query, Select, Spanned, TableFactor, Visitor};

use super::SYSTEM_JOBS;
use super::walk::walk;
use crate::error::{Error, Result};

/// Checks a query as it was parsed, before any rewriting.
pub(super) fn check(query: &Query) -> Result<()> {
    walk(query, &mut AllowList).break_value().map_or(Ok(()), Err)
}

/// Whether this names the one table that has a schema of its own.
pub(super) fn is_system_jobs(name: &ObjectName) -> bool {
    let parts = name.0.iter().map(|part| part.as_ident().map(|it| it.value.to_lowercase()).unwrap_or_default());
    parts.eq(SYSTEM_JOBS.split('.'))
}

/// Each check looks at one node, and leaves the node's children to the visit.
struct AllowList;

impl Visitor for AllowList {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        stop_on_error(clauses::check_query(query))
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        stop_on_error(clauses::check_select(select))
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Error> {
        stop_on_error(clauses::check_table(factor))
    }

    fn pre_visit_order_by_expr(&mut self, key: &OrderByExpr) -> ControlFlow<Error> {
        stop_on_error(clauses::check_sort_key(key))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        stop_on_error(expressions::check(expr))
    }
}

fn stop_on_error(outcome: Result<()>) -> ControlFlow<Error> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

/// Refuses the first entry of `syntax` that is present. Each entry is a flag, and the name to put in the error.
fn refuse_any(place: &impl Spanned, syntax: &[(bool, &str)]) -> Result<()> {
    syntax.iter().find(|(is_present, _)| *is_present).map_or(Ok(()), |(_, name)| Err(unsupported(place, name)))
}

fn unsupported(place: &impl Spanned, name: impl Display) -> Error {
    Error::refusal_at(place.span(), format!("Not supported: {name}. See docs/sql.md for what runs"))
}
