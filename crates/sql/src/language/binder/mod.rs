//! Binds a query's names in one walk of its syntax tree, before DataFusion plans it.
//!
//! The walk works out the columns of each `FROM` from the catalog and the text. With those it spells out what DataFusion
//! would not resolve, or would resolve otherwise than DuckDB: [`aliases`] in `WHERE` and in later columns, `*` over
//! merged columns, `COLUMNS`, sort keys that an alias hides, and the [`spellings`] of `UNPIVOT`'s names. It also finds the
//! [`clashes`] between names that DataFusion would confuse.
//!
//! Invariant: the binder never decides that a name is unknown. It leaves such a name for the planner to report.

mod aliases;
mod clashes;
mod names;
mod spellings;
mod stars;
mod subquery_numbers;

use std::collections::HashSet;

use datafusion::common::{Column, Span, Spans, TableReference};
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::{
    JoinOperator, OrderBy, Query, Select, SetExpr, SetQuantifier, Spanned, Statement, TableAlias, TableFactor,
    TableWithJoins,
};

use self::aliases::Alias;
use self::clashes::{Clashes, PASSED_ON};
use super::catalog::Catalog;
use super::forms::columns;
use super::written_aliases::{WrittenAliases, place};
use super::{group_by, ordering, selects, shadowing, snippets, text_limits, using};
use crate::error::Result;
use crate::semantics::distinct_names;

/// Builds the unoptimised plan.
pub(super) fn plan(mut statement: Statement, written: &WrittenAliases, catalog: &Catalog) -> Result<LogicalPlan> {
    let (mut bound, clashes) = bind(statement.clone(), written, catalog)?;
    // Binding writes out the names of tables, so it starts afresh if those change.
    if clashes.need_aliases() {
        selects::name_all(&mut statement);
        bound = bind(statement, written, catalog)?.0;
    }
    text_limits::check_tree(&bound)?;
    Ok(ordering::fix_hidden_columns(SqlToRel::new(catalog).sql_statement_to_plan(bound)?)?)
}

fn bind(mut statement: Statement, written: &WrittenAliases, catalog: &Catalog) -> Result<(Statement, Clashes)> {
    let mut merges_columns = false;
    selects::for_each_select(&mut statement, |select, _| merges_columns |= using::merges_columns(select));
    // DataFusion cannot exclude a hidden column from a `*` over two tables that both have it.
    let splits_stars = merges_columns || !catalog.hidden_columns().is_empty();
    let mut binder = Binder {
        catalog,
        written,
        tables: Vec::new(),
        splits_stars,
        subqueries: Vec::new(),
        scopes: Vec::new(),
        added_terms: 0,
        bound_subqueries: 0,
        clashes: Clashes::default(),
    };
    let mut named = 0;
    selects::for_each_select(&mut statement, |select, mut order| {
        shadowing::name_distinct_keys(select, order.as_deref_mut());
        if binder.qualifies_columns(select, order.as_deref()) {
            select.from.iter_mut().for_each(|tables| selects::name_subqueries(tables, "SUBQUERY", &mut named));
        }
    });
    if let Statement::Query(query) = &mut statement {
        binder.query(query)?;
    }
    Ok((statement, binder.clashes))
}

struct Binder<'a> {
    catalog: &'a Catalog,
    written: &'a WrittenAliases,
    /// Each mention of a table so far, and the table's name.
    tables: Vec<(Span, String)>,
    /// Whether each `*` over a join is written out for each of its tables.
    splits_stars: bool,
    /// The `WITH` queries that are in scope, each with its columns. The innermost is last.
    subqueries: Vec<(String, Vec<Column>)>,
    /// What names can mean at the place that is being bound. The innermost query is last.
    scopes: Vec<Scope>,
    /// How many terms the definitions of aliases have added.
    added_terms: usize,
    /// How many subqueries in expressions have been bound.
    bound_subqueries: usize,
    clashes: Clashes,
}

/// The names that one clause of one `SELECT` can use.
#[derive(Default)]
struct Scope {
    /// The columns of its `FROM`.
    columns: Vec<Column>,
    /// Its own columns, in the clauses where the planner resolves those.
    selected: Vec<Column>,
    /// Its aliases, in the clauses where the planner does not.
    aliases: Vec<Alias>,
    /// While one of its subqueries is being bound, all the tables in that.
    inner_tables: Option<HashSet<String>>,
}

impl Scope {
    fn of(columns: &[Column]) -> Scope {
        Scope { columns: columns.to_vec(), ..Scope::default() }
    }
}

/// Each method binds one node, and returns the columns that it gives.
impl Binder<'_> {
    fn query(&mut self, query: &mut Query) -> Result<Vec<Column>> {
        let outer_subqueries = self.subqueries.len();
        for subquery in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            let columns = aliased(self.query(&mut subquery.query)?, Some(&subquery.alias));
            self.subqueries.push((subquery.alias.name.value.clone(), columns));
        }
        let mut columns = match &mut *query.body {
            SetExpr::Select(select) => self.select(select, query.order_by.as_mut())?,
            body => {
                let columns = self.body(body)?;
                self.names_in(&mut query.order_by, &mut Scope::of(&columns))?;
                columns
            }
        };
        self.names_in(&mut query.limit_clause, &mut Scope::default())?;
        self.subqueries.truncate(outer_subqueries);
        shadowing::hide_keys(query, &mut columns)?;
        Ok(columns)
    }

    fn body(&mut self, body: &mut SetExpr) -> Result<Vec<Column>> {
        match body {
            SetExpr::Select(select) => self.select(select, None),
            SetExpr::Query(query) => self.query(query),
            SetExpr::SetOperation { left, right, set_quantifier, .. } => {
                use SetQuantifier::{AllByName, ByName, DistinctByName};
                let (mut columns, others) = (self.body(left)?, self.body(right)?);
                for other in
                    others.into_iter().filter(|_| matches!(set_quantifier, ByName | AllByName | DistinctByName))
                {
                    columns.extend(columns.iter().all(|own| own.name != other.name).then_some(other));
                }
                Ok(columns.into_iter().map(|column| Column { relation: None, ..column }).collect())
            }
            SetExpr::Values(values) => {
                self.names_in(values, &mut Scope::default())?;
                let width = values.rows.first().map_or(0, |row| row.content.len());
                Ok((1..=width).map(|number| Column::new_unqualified(format!("column{number}"))).collect())
            }
            _ => Ok(Vec::new()),
        }
    }

    fn select(&mut self, select: &mut Select, mut order: Option<&mut OrderBy>) -> Result<Vec<Column>> {
        let mut columns = Vec::new();
        for tables in &mut select.from {
            columns.extend(self.joined(tables, &columns)?);
        }
        self.clashes.note_from(&columns);
        self.clashes.note_stars(select, &columns);
        let earlier_subqueries = self.bound_subqueries;
        stars::check_replacements(select, &columns)?;
        if self.qualifies_columns(select, order.as_deref()) {
            stars::expand_columns(select, &columns, self.catalog)?;
            shadowing::prefer_columns(select, order.as_deref_mut(), &columns);
            using::expand_stars(select, &columns);
        }
        let (mut scope, ambiguous) = (Scope::of(&columns), aliases::ambiguous_in(select));
        for item in &mut select.projection {
            self.names_in(item, &mut scope)?;
            scope.aliases.extend(Alias::of(item, &ambiguous));
        }
        self.names_in(&mut select.selection, &mut scope)?;
        // What looked like a column may have turned out to be a constant.
        group_by::drop_constant_keys(select);

        let selected = stars::selected_by(select, &columns);
        let mut scope = Scope::of(&columns);
        self.names_in(&mut select.named_window, &mut scope)?;
        scope.selected = selected.iter().filter(|column| column.relation.is_none()).cloned().collect();
        self.names_in(&mut select.group_by, &mut scope)?;
        self.names_in(&mut select.having, &mut scope)?;
        self.names_in(&mut select.qualify, &mut scope)?;
        scope.selected.clone_from(&selected);
        order.as_deref_mut().map_or(Ok(()), |order| self.names_in(order, &mut scope))?;
        if self.bound_subqueries > earlier_subqueries {
            subquery_numbers::number(select, order)?;
        }
        using::spell_out_long_chains(select, &columns)?;
        // A subquery may become a join with any query around it.
        for outer in &self.scopes {
            self.clashes.note_joined(outer.columns.iter().chain(&columns));
        }
        Ok(selected)
    }

    /// `earlier` are the columns of the items before this one in its `FROM`, which a `LATERAL` may read.
    fn joined(&mut self, tables: &mut TableWithJoins, earlier: &[Column]) -> Result<Vec<Column>> {
        let mut left = self.table(&mut tables.relation, earlier)?;
        for join in &mut tables.joins {
            let right = self.table(&mut join.relation, &[earlier, &left].concat())?;
            let both = [&left[..], &right].concat();
            self.clashes.note_from(&both);
            self.names_in(&mut join.join_operator, &mut Scope::of(&both))?;
            left = match join.join_operator {
                JoinOperator::LeftSemi(_) | JoinOperator::LeftAnti(_) => left,
                JoinOperator::RightSemi(_) | JoinOperator::RightAnti(_) => right,
                _ => both,
            };
        }
        Ok(left)
    }

    fn table(&mut self, factor: &mut TableFactor, earlier: &[Column]) -> Result<Vec<Column>> {
        let (columns, alias) = match factor {
            TableFactor::Table { name, alias, .. } => {
                let table = snippets::last_part(name);
                let subquery = self.subqueries.iter().rfind(|(own, _)| name.0.len() == 1 && *own == table);
                let columns = subquery.map(|(_, columns)| columns.clone());
                (columns.unwrap_or_else(|| self.columns_of(&table, place(name.span()))), alias)
            }
            TableFactor::Derived { lateral, subquery, alias, .. } => {
                self.scopes.push(Scope::of(if *lateral { earlier } else { &[] }));
                let columns = self.query(subquery);
                self.scopes.pop();
                let mut columns = columns?;
                let passed_on = columns.iter_mut().filter(|column| alias.is_none() && column.relation.is_some());
                passed_on.for_each(|column| column.spans.0.push(PASSED_ON));
                (columns, alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => (self.joined(table_with_joins, earlier)?, alias),
            _ => return Ok(Vec::new()),
        };
        Ok(aliased(columns, alias.as_ref()))
    }

    fn columns_of(&mut self, table: &str, mention: Span) -> Vec<Column> {
        self.tables.push((mention, table.to_owned()));
        let name = TableReference::bare(table);
        let Ok(source) = self.catalog.get_table_source(name.clone()) else { return Vec::new() };
        let column = |own: &String| Column::new(Some(name.clone()), own).with_spans(Spans(vec![mention]));
        source.schema().fields().iter().map(|field| column(field.name())).collect()
    }

    /// Whether a `SELECT` will have columns written out with their tables' names, so that each of its tables needs one.
    fn qualifies_columns(&self, select: &Select, order: Option<&OrderBy>) -> bool {
        self.splits_stars && using::has_star_over_join(select)
            || shadowing::may_apply(select, order)
            || columns::is_used(select)
    }
}

/// A table's columns under its alias, if it has one.
fn aliased(columns: Vec<Column>, alias: Option<&TableAlias>) -> Vec<Column> {
    let Some(alias) = alias else { return columns };
    let given = alias.columns.iter().map(|column| spellings::named_by(&column.name, &[]));
    let columns = Vec::from_iter(given.chain(columns.into_iter().skip(alias.columns.len())));
    let names = distinct_names(columns.iter().map(|column| column.name.clone()));
    let relation = Some(TableReference::bare(&*alias.name.value));
    let renamed = columns.into_iter().zip(names).map(|(mut column, name)| {
        column.spans.0.retain(|span| *span != PASSED_ON);
        Column { relation: relation.clone(), name, ..column }
    });
    renamed.collect()
}
