//! Rewrites the syntax that can only be spelled out once the columns of its `FROM` are known.
//!
//! Such a `SELECT` is given a first column that no table has. Planning fails on that *probe* with a list of the columns
//! in scope, which saves resolving `WITH`, `*` and joins a second time. The probe is then removed, and planning retried.

use std::ops::ControlFlow;

use datafusion::common::{Column, DataFusionError, SchemaError};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, OrderBy, Query, Select, SelectItem, SetExpr, Statement, TableAlias, TableFactor, TableWithJoins,
    VisitorMut,
};

use super::catalog::Catalog;
use super::forms::columns;
use super::walk::walk_mut;
use super::{shadowing, syntax, using};
use crate::error::Result;

/// The query's own names are in lower case, so none begins with this.
const PROBE: &str = "PROBE";

/// Gives a probe to each `SELECT` that needs one.
pub(super) fn add_probes(statement: &mut Statement, catalog: &Catalog) {
    let (mut probes, mut named, mut merges_columns) = (0.., 0, false);
    for_each_select(statement, |select, _| merges_columns |= using::merges_columns(select));
    // DataFusion cannot exclude a hidden column from a `*` over two tables that both have it.
    let splits_stars = merges_columns || !catalog.hidden_columns().is_empty();
    for_each_select(statement, |select, mut order| {
        shadowing::name_distinct_keys(select, order.as_deref_mut());
        if splits_stars && using::has_star_over_join(select)
            || shadowing::may_apply(select, order.as_deref())
            || columns::is_used(select)
        {
            let probe = format!("{PROBE}{}", probes.next().unwrap_or_default());
            select.from.iter_mut().for_each(|tables| name_subqueries(tables, "SUBQUERY", &mut named));
            let probe = Expr::Identifier(Ident::with_quote('"', probe));
            // The planner would read `WHERE` before the probe. It ignores `PREWHERE`, which no query may write.
            select.prewhere = select.selection.take_if(|own| columns::call_in(own).is_some());
            select.projection.insert(0, SelectItem::UnnamedExpr(probe));
        }
    });
}

/// If planning failed on a probe, rewrites its `SELECT` and returns true.
pub(super) fn resolve_probe(statement: &mut Statement, error: &DataFusionError, catalog: &Catalog) -> Result<bool> {
    let Some((probe, columns)) = failed_probe(error) else { return Ok(false) };
    let mut is_resolved = Ok(false);
    for_each_select(statement, |select, order| {
        if probe_of(select) == Some(probe) {
            select.projection.remove(0);
            select.selection = select.selection.take().or(select.prewhere.take());
            is_resolved = expand_columns(select, columns, catalog).map(|()| true);
            shadowing::prefer_columns(select, order, columns);
            using::expand_stars(select, columns);
        }
    });
    is_resolved
}

/// Spells out each `COLUMNS`, which ranges over those of the `FROM`'s columns that `*` would show.
fn expand_columns(select: &mut Select, all: &[Column], catalog: &Catalog) -> Result<()> {
    if !columns::is_used(select) {
        return Ok(());
    }
    let (copies, hidden, mut spell) =
        (using::merged_copies(select, all), catalog.hidden_columns(), using::speller(select));
    let shown = all.iter().filter(|column| !copies.contains(column) && !hidden.contains(&&column.name)).map(|column| {
        let merged = spell(&Expr::Identifier(Ident::with_quote('"', &column.name)));
        (column, if matches!(merged, Expr::Function(_)) { merged } else { columns::reference_to(column) })
    });
    columns::expand(select, &Vec::from_iter(shown))?;
    syntax::name_columns(select);
    Ok(())
}

fn probe_of(select: &Select) -> Option<&str> {
    match select.projection.first()? {
        SelectItem::UnnamedExpr(Expr::Identifier(name)) if name.value.starts_with(PROBE) => Some(&name.value),
        _ => None,
    }
}

fn failed_probe(error: &DataFusionError) -> Option<(&str, &[Column])> {
    let DataFusionError::SchemaError(cause, _) = error.iter().next()?.find_root() else { return None };
    let SchemaError::FieldNotFound { field, valid_fields } = &**cause else { return None };
    field.name.starts_with(PROBE).then_some((&field.name, valid_fields))
}

/// Gives an alias to every subquery in a `FROM`, and returns whether any lacked one.
pub(super) fn name_all(statement: &mut Statement) -> bool {
    let mut named = 0;
    for_each_select(statement, |select, _| {
        select.from.iter_mut().for_each(|it| name_subqueries(it, "SUBQUERY", &mut named))
    });
    named > 0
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
        let has_probe = |query: &Query| query.body.as_select().is_some_and(|select| probe_of(select).is_some());
        let had_probe = has_probe(query);
        self.visit_body(&mut query.body, query.order_by.as_mut());
        if had_probe && !has_probe(query) {
            shadowing::hide_keys(query);
        }
        ControlFlow::Continue(())
    }
}
