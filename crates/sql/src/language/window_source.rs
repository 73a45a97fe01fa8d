//! A continuous query's *source*: the view or `WITH` query over a stream that `TUMBLE` or `HOP` names, or the whole text
//! before `EMIT FINAL`.
//!
//! The source is planned as a batch query of its own, over an empty table that stands for the stream. The rest of the text
//! is planned over [`WINDOWED`], which then has the source's columns instead of the stream's.
//!
//! Invariant: a name that does not lead to the stream through a `WITH` query means the stream itself, as it did before there
//! were sources. So stored queries keep their meaning.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{self, Cte, Ident, SelectItem, SetExpr, Visitor, With};
use firstlight_model::Failure;
use firstlight_storage::tables::Table;

use super::walk::walk;
use super::windows::{CallKind, WindowCall, with_bounds};
use super::{Environment, Query, Syntax, Tables, WINDOWED, snippets, views};
use crate::error::{Error, Result};
use crate::operators::ScanPath;

/// Marks the event time of the table that stands for the stream. No other table has such a column.
const EVENT_TIME: &str = "event time of the followed stream";

/// The rows that a continuous query's windows are cut from.
#[derive(Clone)]
pub(crate) struct Source {
    pub plan: LogicalPlan,
    /// For each of its columns, which of [`WINDOWED`]'s that is. Those that nothing reads are left out.
    pub columns: Vec<usize>,
}

/// Adds the empty tables that a continuous query is planned against: [`WINDOWED`], and one under the stream's `name`.
pub fn add_stream(tables: &mut Tables, name: &str, schema: &Schema, time_column: usize) -> Result<(), Failure> {
    let mut fields = schema.fields().to_vec();
    let mark = HashMap::from([(EVENT_TIME.to_owned(), String::new())]);
    fields[time_column] = Arc::new(Field::clone(&fields[time_column]).with_metadata(mark));
    tables.insert(WINDOWED.to_owned(), table_of_a_window(schema)?);
    tables.insert(name.to_owned(), Arc::new(Table::without_rows(Schema::new(fields))?));
    Ok(())
}

/// Builds the empty table [`WINDOWED`] from the stream's schema.
pub(crate) fn table_of_a_window(stream: &Schema) -> Result<Arc<Table>, Failure> {
    with_bounds("the stream", stream)
}

/// The column of event times, if `table` stands for the stream that the query follows.
pub(crate) fn event_time_of(table: &Table) -> Option<usize> {
    table.schema().fields().iter().position(|field| field.metadata().contains_key(EVENT_TIME))
}

/// The queries that the name in a window call may stand for, innermost first. `query` is the whole text, as it was parsed.
pub(super) fn candidates(query: &ast::Query, call: &WindowCall) -> Result<Vec<Box<ast::Query>>> {
    let all_of =
        |name: &Ident| snippets::parse_query(&format!("SELECT * FROM {}", Ident::with_quote('"', &name.value)));
    let mut found = Vec::new();
    let mut named = NamedQueries { name: &call.stream, count: 0 };
    let _ = walk(query, &mut named);
    // A `WITH` within a subquery may hide the outer one.
    if let Some(with) = query.with.as_ref().filter(|with| named.among(with) == named.count) {
        for name in [Ident::new(&call.stream), views::private_name(&Ident::new(&call.stream))] {
            if let Some(place) = with.cte_tables.iter().position(|subquery| is_named(subquery, &name.value)) {
                let with = Some(With { cte_tables: with.cte_tables[..=place].to_vec(), ..with.clone() });
                found.push(Box::new(ast::Query { with, ..*all_of(&name)? }));
            }
        }
    }
    if matches!(call.kind, CallKind::Sessions(_)) {
        found.push(all_of(&Ident::new(&call.stream))?);
    }
    Ok(found)
}

/// Plans a query that has a window call.
pub(super) fn plan(mut syntax: Syntax, call: &WindowCall, environment: Environment, tables: &Tables) -> Result<Query> {
    let is_stream = |name: &String| tables.get(name).is_some_and(|table| event_time_of(table).is_some());
    let Some(mut source) = syntax.source.take().filter(|source| source.mentioned.keys().any(is_stream)) else {
        if tables.keys().any(is_stream) && !is_stream(&call.stream) {
            return Err(Error::refusal(call.no_stream()));
        }
        return Query::locating_errors(syntax, environment, tables);
    };
    let whole = Query::locating_errors(Syntax::clone(&source), environment, tables)?;
    let mut windowed = tables.clone();
    windowed.insert(WINDOWED.to_owned(), with_bounds("the query", &whole.answer_schema())?);
    let query = Query::locating_errors(syntax, environment, &windowed)?;

    // As in a batch query, a column that nothing reads is not computed, and so cannot fail.
    let scans = Vec::from_iter(ScanPath::all_in(&query.plan).into_iter().filter(|path| path.name == WINDOWED));
    let names = Vec::from_iter(whole.plan.schema().fields().iter().map(|field| field.name()));
    let is_read = |column: &usize| {
        call.columns().any(|name| name == names[*column]) || scans.iter().any(|path| path.columns.contains(column))
    };
    let mut columns = Vec::from_iter((0..names.len()).filter(is_read));
    if columns.is_empty() {
        columns.push(0);
    }
    let is_whole = columns.len() == names.len();
    if let ast::Statement::Query(all) = &mut source.statement
        && let SetExpr::Select(select) = &mut *all.body
    {
        let item =
            |&column: &usize| SelectItem::UnnamedExpr(ast::Expr::Identifier(Ident::with_quote('"', names[column])));
        select.projection = columns.iter().map(item).collect();
    }
    let read = if is_whole { whole } else { Query::locating_errors(*source, environment, tables)? };
    let digest = query.digest.rotate_left(1) ^ read.digest;
    Ok(Query { source: Some(Source { plan: read.plan, columns }), digest, ..query })
}

fn is_named(subquery: &Cte, name: &str) -> bool {
    subquery.alias.name.value.to_lowercase() == name
}

/// Counts the `WITH` queries of one name, at any depth.
struct NamedQueries<'a> {
    name: &'a str,
    count: usize,
}

impl NamedQueries<'_> {
    fn among(&self, with: &With) -> usize {
        with.cte_tables.iter().filter(|subquery| is_named(subquery, self.name)).count()
    }
}

impl Visitor for NamedQueries<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        self.count += query.with.as_ref().map_or(0, |with| self.among(with));
        ControlFlow::Continue(())
    }
}
