//! Visits each `SELECT` of a statement, and names the subqueries in their `FROM`s.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Ident, OrderBy, Query, Select, SetExpr, Statement, TableAlias, TableFactor, TableWithJoins, VisitorMut,
};

use super::walk::walk_mut;

/// Gives an alias to every subquery in a `FROM`.
pub(super) fn name_all(statement: &mut Statement) {
    let mut named = 0;
    for_each_select(statement, |select, _| {
        select.from.iter_mut().for_each(|it| name_subqueries(it, "SUBQUERY", &mut named))
    });
}

/// Names the subqueries in `FROM` that have no alias, so that every column can be qualified.
pub(super) fn name_subqueries(tables: &mut TableWithJoins, prefix: &str, named: &mut usize) {
    for factor in [&mut tables.relation].into_iter().chain(tables.joins.iter_mut().map(|join| &mut join.relation)) {
        match factor {
            TableFactor::Derived { alias: alias @ None, .. } => {
                let name = Ident::with_quote('"', format!("{prefix}{named}"));
                *named += 1;
                *alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
            }
            TableFactor::NestedJoin { table_with_joins, .. } => name_subqueries(table_with_joins, prefix, named),
            _ => {}
        }
    }
}

/// Calls a function with each `SELECT`, and with the `ORDER BY` that is its own.
pub(super) fn for_each_select(statement: &mut Statement, visit: impl FnMut(&mut Select, Option<&mut OrderBy>)) {
    let _ = walk_mut(statement, &mut Selects(visit));
}

struct Selects<F>(F);

impl<F: FnMut(&mut Select, Option<&mut OrderBy>)> Selects<F> {
    fn visit_body(&mut self, body: &mut SetExpr, order: Option<&mut OrderBy>) {
        match body {
            SetExpr::Select(select) => self.0(select, order),
            SetExpr::SetOperation { left, right, .. } => {
                [left, right].into_iter().for_each(|it| self.visit_body(it, None))
            }
            _ => {}
        }
    }
}

impl<F: FnMut(&mut Select, Option<&mut OrderBy>)> VisitorMut for Selects<F> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        // The `ORDER BY` of `(SELECT ...) ORDER BY ...` is that `SELECT`'s own.
        while let (SetExpr::Query(inner), Some(_)) = (&*query.body, &query.order_by)
            && let Query { with: None, order_by: None, limit_clause: None, body, .. } = &**inner
        {
            query.body = body.clone();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.visit_body(&mut query.body, query.order_by.as_mut());
        ControlFlow::Continue(())
    }
}
