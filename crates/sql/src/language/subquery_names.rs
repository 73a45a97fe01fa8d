//! Gives the subqueries in sort keys names of their own.
//!
//! DataFusion names a scalar subquery after its column, so that in a sort key it would take `(SELECT max(t.x) FROM t)` for
//! the outer query's own `max(t.x)`.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Query, Visitor, VisitorMut};

use super::snippets;
use super::walk::{visit_expressions, walk, walk_mut};
use crate::error::{Error, Result};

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
        snippets::enclose(subquery, &text).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
