//! Inlines views. A query that reads views is stored as a script: its own text, and then a `CREATE VIEW` for each.
//!
//! So a job keeps the definitions that it began with, and errors point into the text that their user wrote. Each view
//! becomes a `WITH` query, and from then on the planner cannot tell it from one.
//!
//! Invariant: a name within a view never means a `WITH` query of the query that reads the view.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    Cte, Ident, ObjectName, Query, Spanned, Statement, TableAlias, TableFactor, VisitorMut, With,
};

use super::snippets::last_part;
use super::text_limits::check_tree;
use super::walk::walk_mut;
use crate::error::{Error, Result};

/// Why a text of several statements is refused.
pub(crate) const ONE_STATEMENT: &str = "Send one statement at a time";

/// The script for `query`, and for `views` by their names and queries. Each view must follow those that it reads.
pub fn with_views<'a>(query: &str, views: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
    let definitions = views.into_iter().map(|(name, sql)| format!("\n;\nCREATE VIEW \"{name}\" AS {sql}"));
    definitions.fold(query.to_owned(), |script, definition| script + &definition)
}

/// Makes one query of a script's `query` and the statements that follow it.
pub(super) fn inline(mut query: Box<Query>, definitions: impl Iterator<Item = Statement>) -> Result<Box<Query>> {
    let (mut references, mut views) = (References::default(), Vec::new());
    for statement in definitions {
        let Statement::CreateView(mut view) = statement else {
            return Err(Error::refusal_at(statement.span(), ONE_STATEMENT));
        };
        let _ = walk_mut(&mut view.query, &mut references);
        let name = last_part(&view.name);
        views.push(Cte {
            alias: alias(private_name(&Ident::new(&name))),
            query: view.query,
            from: None,
            materialized: None,
            closing_paren_token: AttachedToken::empty(),
        });
        references.views.push(name);
    }
    if !views.is_empty() {
        let _ = walk_mut(&mut query, &mut references);
        let none = With { with_token: AttachedToken::empty(), recursive: false, cte_tables: Vec::new() };
        query.with.get_or_insert(none).cte_tables.splice(0..0, views);
        check_tree(&query)?;
    }
    Ok(query)
}

/// The name of a view's `WITH` query. No table has a space in its name.
pub(super) fn private_name(view: &Ident) -> Ident {
    Ident::with_quote_and_span('"', view.span, format!("view {}", view.value.to_lowercase()))
}

fn alias(name: Ident) -> TableAlias {
    TableAlias { explicit: true, name, columns: Vec::new(), at: None }
}

/// Points each mention of a view at its `WITH` query.
#[derive(Default)]
struct References {
    views: Vec<String>,
    /// For each enclosing query, the names in its `WITH`, and how many of them are visible by now.
    scopes: Vec<(Vec<String>, usize)>,
}

impl VisitorMut for References {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let subqueries = query.with.iter().flat_map(|with| &with.cte_tables);
        let is_recursive = query.with.as_ref().is_some_and(|with| with.recursive);
        self.scopes.push((subqueries.map(|it| it.alias.name.value.to_lowercase()).collect(), is_recursive.into()));
        ControlFlow::Continue(())
    }

    /// A query's `WITH` queries are the first of its children to be visited.
    fn post_visit_query(&mut self, _query: &mut Query) -> ControlFlow<()> {
        self.scopes.pop();
        if let Some((_, visible)) = self.scopes.last_mut() {
            *visible += 1;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        let TableFactor::Table { name, alias: given_alias, args: None, .. } = factor else {
            return ControlFlow::Continue(());
        };
        let Some(last) = name.0.last().and_then(|part| part.as_ident()).cloned() else {
            return ControlFlow::Continue(());
        };
        let wanted = last.value.to_lowercase();
        let means_catalog = match &name.0[..] {
            [_] => !self.scopes.iter().any(|(names, visible)| names.iter().take(*visible).any(|it| *it == wanted)),
            [schema, _] => schema.to_string() == "public",
            _ => false,
        };
        if means_catalog && self.views.contains(&wanted) {
            *name = ObjectName::from(vec![private_name(&last)]);
            given_alias.get_or_insert(alias(last));
        }
        ControlFlow::Continue(())
    }
}
