//! Lateral column aliases: lets an alias be used later in the same `SELECT` list, and in `WHERE`, as DuckDB does.
//!
//! Invariant: a real column always wins, because a name is treated as an alias only after planning has failed on it. A
//! definition also keeps its meaning wherever it is substituted: no subquery's table captures its columns.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::common::{Column, Result, Span};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, Select, SelectItem, Spanned, Statement, TableFactor, Visitor, VisitorMut,
};
use datafusion::sql::sqlparser::tokenizer;

use super::catalog::Catalog;
use super::unknown_names::{self, unknown_name};
use super::walk::{visit_expressions_mut, walk, walk_mut};
use super::{aggregates, ambiguity, group_by, macros, ordering, replace, scopes, subquery_names, text_limits, using};
use crate::error::Error;

/// The most alias uses in a query. Each costs one more attempt at planning.
const MAX_USES: usize = 200;

/// The most terms that substitution may add. Aliases that are built from aliases can double at every step.
const MAX_ADDED_TERMS: usize = 5_000;

/// Builds the unoptimised plan. Whenever planning fails on a name that is an alias, this substitutes the definition and
/// tries again.
pub(super) fn plan(mut statement: Statement, catalog: &Catalog) -> Result<LogicalPlan> {
    let (mut uses, mut first_terms, mut is_numbered) = (0, None, false);
    scopes::add_probes(&mut statement, catalog);
    loop {
        let outcome = SqlToRel::new(catalog).sql_statement_to_plan(statement.clone());
        if let Err(error) = &outcome
            && scopes::resolve_probe(&mut statement, error, catalog)?
        {
            continue;
        }
        if !is_numbered && outcome.as_ref().is_err_and(subquery_names::may_have_collided) {
            subquery_names::number(&mut statement)?;
            is_numbered = true;
            continue;
        }
        let error = outcome.as_ref().err().filter(|_| uses < MAX_USES);
        let unknown = error.and_then(|error| unknown_names::locate(error, &statement, catalog));
        let found = unknown.and_then(|place| walk(&statement, &mut FindAlias(place)).break_value());
        let Some(alias_use) = found else {
            let plan = ordering::fix_hidden_columns(outcome?)?;
            replace::check(&statement, &plan, catalog)?;
            return ambiguity::check(&statement, plan, catalog);
        };
        alias_use.substitute(&mut statement, catalog)?;

        let terms = text_limits::terms(&statement)?;
        if terms > *first_terms.get_or_insert(terms) + MAX_ADDED_TERMS {
            let why = "The aliases here build on one another too much; define some of them in a subquery";
            return Err(Error::refusal_at(statement.span(), why).into());
        }
        uses += 1;
    }
}

/// One use of an alias.
struct AliasUse {
    name: Ident,
    definition: Expr,
    /// Whether its `SELECT` gives this alias to several columns.
    is_ambiguous: bool,
    /// Where the `SELECT` that defines the alias starts.
    owner: tokenizer::Span,
    /// The tables of the subquery that the use is in, if it is in one.
    inner_tables: Option<HashSet<String>>,
}

impl AliasUse {
    fn substitute(mut self, statement: &mut Statement, catalog: &Catalog) -> Result<()> {
        if self.is_ambiguous {
            let why = format!("The alias {} is given to more than one column; rename one of them", self.name);
            return Err(Error::refusal_at(self.name.span, why).into());
        }
        if let Some(inner_tables) = &self.inner_tables {
            let columns = self.owners_columns(statement.clone(), catalog);
            if qualify(&mut self.definition, &columns, inner_tables).is_break() {
                let why = format!(
                    "The alias {} cannot be used in this subquery, where its definition could mean something else; \
                     define it in a subquery in FROM",
                    self.name
                );
                return Err(Error::refusal_at(self.name.span, why).into());
            }
        }
        let _: ControlFlow<()> = visit_expressions_mut(statement, |expr| {
            if matches!(expr, Expr::Identifier(name) if name.span == self.name.span && *name == self.name) {
                *expr = Expr::Nested(Box::new(self.definition.clone()));
            }
            ControlFlow::Continue(())
        });
        // What looked like a column may have turned out to be a constant.
        scopes::for_each_select(statement, |select, _| group_by::drop_constant_keys(select));
        Ok(())
    }

    /// The columns in scope in the `SELECT` that defines the alias. They are read from the planner's error for a
    /// deliberately unknown name, which saves resolving `WITH`, `*` and joins a second time.
    fn owners_columns(&self, mut statement: Statement, catalog: &Catalog) -> Vec<Column> {
        struct Probe<'a>(&'a AliasUse);
        impl VisitorMut for Probe<'_> {
            type Break = ();

            fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
                if select.select_token.0.span == self.0.owner {
                    // The query's own names are in lower case, so no column has this one.
                    let unknown = Ident::with_quote_and_span('"', self.0.name.span, "UNKNOWN");
                    select.selection = Some(Expr::Identifier(unknown));
                }
                ControlFlow::Continue(())
            }
        }
        let _ = walk_mut(&mut statement, &mut Probe(self));
        let error = SqlToRel::new(catalog).sql_statement_to_plan(statement).err();
        let probed = Span::try_from_sqlparser_span(self.name.span);
        let failure = error.as_ref().and_then(unknown_name).filter(|(place, _)| Some(*place) == probed);
        failure.map_or_else(Vec::new, |(_, columns)| columns.to_vec())
    }
}

/// Qualifies each column in a definition with its table. Breaks if one of `inner_tables` would capture it, or if the
/// definition has a subquery, or an aggregate or window function that would range over the inner rows.
fn qualify(definition: &mut Expr, columns: &[Column], inner_tables: &HashSet<String>) -> ControlFlow<()> {
    visit_expressions_mut(definition, |expr| {
        let (table, name) = match &*expr {
            Expr::Identifier(name) => (None, name),
            Expr::CompoundIdentifier(path) if let [table, name] = &path[..] => (Some(&*table.value), name),
            Expr::Function(call) if call.over.is_some() || aggregates::is_aggregate(&macros::last_part(&call.name)) => {
                return ControlFlow::Break(());
            }
            Expr::CompoundIdentifier(_) | Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => {
                return ControlFlow::Break(());
            }
            _ => return ControlFlow::Continue(()),
        };
        let named = columns.iter().filter(|column| column.name == name.value);
        let tables = named.map(|column| column.relation.as_ref().map(|relation| relation.table()));
        match tables.filter(|found| table.is_none() || *found == table).collect::<Vec<_>>()[..] {
            [Some(table)] if !inner_tables.contains(table) => {
                *expr = Expr::CompoundIdentifier(vec![Ident::with_quote('"', table), name.clone()]);
                ControlFlow::Continue(())
            }
            _ => ControlFlow::Break(()),
        }
    })
}

/// Finds the innermost `SELECT` that defines an alias for the name at this span.
struct FindAlias(Span);

impl Visitor for FindAlias {
    type Break = AliasUse;

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<AliasUse> {
        let mut search = FindName { place: self.0, depth: 0, name: None, inner_tables: HashSet::new() };
        let holder = select.projection.iter().position(|item| walk(item, &mut search).is_break());
        if holder.is_none() {
            let _ = walk(&select.selection, &mut search);
        }
        let Some((name, is_in_subquery)) = search.name else { return ControlFlow::Continue(()) };
        for item in &select.projection[..holder.unwrap_or(select.projection.len())] {
            if let SelectItem::ExprWithAlias { expr, alias } = item
                && alias.value == name.value
            {
                let inner_tables = is_in_subquery.then_some(search.inner_tables);
                return ControlFlow::Break(AliasUse {
                    is_ambiguous: select.projection.iter().any(|other| redefines(other, alias, expr)),
                    name,
                    definition: expr.clone(),
                    owner: select.select_token.0.span,
                    inner_tables,
                });
            }
        }
        ControlFlow::Continue(())
    }
}

/// Whether `item` gives `alias` another meaning. Repeated names have been numbered by now, as in `z:1`. So has a column
/// that merely uses the alias, before or after substitution, which is not a redefinition.
fn redefines(item: &SelectItem, alias: &Ident, definition: &Expr) -> bool {
    let SelectItem::ExprWithAlias { expr, alias: other } = item else { return false };
    let mut bare = expr;
    while let Expr::Nested(inner) = bare
        && bare != definition
    {
        bare = inner;
    }
    let is_use = bare == definition || matches!(bare, Expr::Identifier(name) if name.value == alias.value);
    !is_use && other.value.rsplit_once(':').is_some_and(|(stem, _)| stem == alias.value)
}

/// Finds the name at a span, and collects the tables of the outermost subquery around it.
struct FindName {
    place: Span,
    /// How many subqueries down the visit is.
    depth: usize,
    /// The name, and whether it is in a subquery.
    name: Option<(Ident, bool)>,
    inner_tables: HashSet<String>,
}

impl Visitor for FindName {
    type Break = ();

    fn pre_visit_query(&mut self, _query: &Query) -> ControlFlow<()> {
        if self.depth == 0 {
            self.inner_tables.clear();
        }
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        self.inner_tables.extend(using::name_of(factor).map(|name| name.value.clone()));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Expr::Identifier(name) = expr
            && Span::try_from_sqlparser_span(name.span) == Some(self.place)
        {
            self.name = Some((name.clone(), self.depth > 0));
        }
        if self.name.is_some() && self.depth == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
