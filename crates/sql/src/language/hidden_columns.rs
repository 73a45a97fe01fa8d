//! Leaves a table's hidden column, such as a stream's `_unknown_keys`, out of `*`. It must be selected by its name.

use std::ops::ControlFlow;

use arrow::datatypes::Field;
use datafusion::sql::sqlparser::ast::{
    ExcludeSelectItem, Ident, ObjectName, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, Statement,
    TableFactor, TableWithJoins, VisitorMut, WildcardAdditionalOptions,
};
use firstlight_model::stream::HIDDEN_COLUMN;

use super::walk::walk_mut;
use super::{snippets, using};
use crate::semantics::Tables;

/// Adds an `EXCLUDE` to each `*` that covers a hidden column. Names must be in lower case by now.
pub(super) fn exclude_from_stars(statement: &mut Statement, tables: &Tables) {
    let _ = walk_mut(statement, &mut Stars { tables, scopes: Vec::new() });
}

/// Whether a field is marked as hidden.
pub(super) fn is_hidden(field: &Field) -> bool {
    field.metadata().contains_key(HIDDEN_COLUMN)
}

struct Stars<'a> {
    tables: &'a Tables,
    /// For each enclosing query, the names in its `WITH`, and how many of its subqueries have been visited. Those of the
    /// `WITH` come first, and each hides a table's name only from its own end on.
    scopes: Vec<(Vec<String>, usize)>,
}

impl Stars<'_> {
    /// The hidden columns of a `FROM` item, each with the name that qualifies it.
    fn hidden_in(&self, from: &TableWithJoins) -> Vec<(String, String)> {
        let factors = [&from.relation].into_iter().chain(from.joins.iter().map(|join| &join.relation));
        let of_factor = |factor: &TableFactor| {
            let (mut found, alias) = match factor {
                TableFactor::Table { name, alias, .. } => (Vec::from_iter(self.hidden_of(name)), alias),
                TableFactor::NestedJoin { table_with_joins, alias } => (self.hidden_in(table_with_joins), alias),
                _ => return Vec::new(),
            };
            if let Some(alias) = alias {
                found.iter_mut().for_each(|(qualifier, _)| qualifier.clone_from(&alias.name.value));
            }
            found
        };
        factors.flat_map(of_factor).collect()
    }

    fn hidden_of(&self, table: &ObjectName) -> Option<(String, String)> {
        let name = snippets::last_part(table);
        let mut subqueries = self.scopes.iter().flat_map(|(names, visited)| names.iter().take(*visited));
        let is_subquery = table.0.len() == 1 && subqueries.any(|it| *it == name);
        let last = self.tables.get(&name)?.schema().fields().last()?;
        (is_hidden(last) && !is_subquery).then(|| (name, last.name().clone()))
    }
}

impl VisitorMut for Stars<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let subqueries = query.with.iter().flat_map(|with| &with.cte_tables);
        self.scopes.push((subqueries.map(|it| it.alias.name.value.clone()).collect(), 0));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &mut Query) -> ControlFlow<()> {
        self.scopes.pop();
        if let Some((_, visited)) = self.scopes.last_mut() {
            *visited += 1;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for (qualifier, column) in select.from.iter().flat_map(|from| self.hidden_in(from)) {
            for item in &mut select.projection {
                match item {
                    SelectItem::Wildcard(star) => exclude(star, &column),
                    SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), star)
                        if snippets::last_part(table) == qualifier =>
                    {
                        exclude(star, &column);
                    }
                    _ => {}
                }
            }
        }
        ControlFlow::Continue(())
    }
}

fn exclude(star: &mut WildcardAdditionalOptions, column: &str) {
    let mut excluded = using::take_excluded(star);
    excluded.retain(|name| snippets::last_part(name) != column);
    excluded.push(Ident::with_quote('"', column).into());
    star.opt_exclude = Some(ExcludeSelectItem::Multiple(excluded));
}
