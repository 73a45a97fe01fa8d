//! Finds the names that are distinct in SQL, but that DataFusion would confuse.
//!
//! | The clash | The cure |
//! | --- | --- |
//! | A column of a subquery with no alias has the name of another column | an alias for every subquery |
//! | In a subquery that has a column `depot`, `depot.id` means a column of an outer table | other names for all the tables |
//!
//! Invariant: a cure changes no name's meaning. If it might, the query is left as it is, and the planner refuses it.

use std::collections::HashSet;
use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::{Column, Location, Span};
use datafusion::sql::sqlparser::ast::{Expr, Ident, Statement};

use super::stars::is_of;
use super::{Binder, table_names};
use crate::language::catalog::Catalog;
use crate::language::walk::visit_expressions;
use crate::language::{selects, snippets};

/// Ends the spans of a column that a subquery with no alias passes on, still under its own table's name.
pub(super) const PASSED_ON: Span =
    Span { start: Location { line: 0, column: 1 }, end: Location { line: 0, column: 1 } };

/// What one walk of a statement has found.
#[derive(Default)]
pub(super) struct Clashes {
    of_columns: bool,
    of_tables: bool,
    /// The second words of paths that clash, unless their first word, a computed column, is a struct with such a member.
    possible_members: Vec<String>,
    /// Whether the query names the table of a column that is [`PASSED_ON`], which an alias would hide.
    reaches_through: bool,
}

impl Clashes {
    /// Renames what clashes, and returns whether anything did.
    pub(super) fn cure(&self, statement: &mut Statement, catalog: &Catalog) -> bool {
        let of_tables = self.of_tables
            || !self.possible_members.is_empty() && !may_have_member(statement, catalog, &self.possible_members);
        if of_tables {
            table_names::set_apart(statement);
        }
        let of_columns = self.of_columns && !self.reaches_through;
        if of_columns {
            selects::name_all(statement);
        }
        of_tables || of_columns
    }

    /// Notes the columns of a `FROM`, or of one of its joins.
    pub(super) fn note_from(&mut self, columns: &[Column]) {
        self.note_joined(columns.iter());
        self.of_columns |= columns.iter().any(is_passed_on) && HashSet::<_>::from_iter(columns).len() < columns.len();
    }

    /// Notes that all these `columns` may meet in one join.
    pub(super) fn note_joined<'a>(&mut self, columns: impl Iterator<Item = &'a Column> + Clone) {
        let unqualified: HashSet<_> = columns.clone().filter(|it| it.relation.is_none()).map(|it| &it.name).collect();
        self.of_columns |= columns.filter(|column| unqualified.contains(&column.name)).count() > unqualified.len();
    }
}

impl Binder<'_> {
    /// Notes the name `table.name`, in the innermost scope.
    pub(super) fn note_path(&mut self, table: &Ident, name: &Ident) {
        let is_meant = |column: &&Column| column.name == name.value && is_of(column, Some(&table.value));
        let mut scopes = self.scopes.iter().enumerate().rev();
        let Some((level, meant)) = scopes.find_map(|(level, it)| Some((level, it.columns.iter().find(is_meant)?)))
        else {
            return;
        };
        self.clashes.reaches_through |= is_passed_on(meant);
        let mut inner = self.scopes[level + 1..].iter().rev().flat_map(|it| it.columns.iter().chain(&it.selected));
        let Some(namesake) = inner.find(|column| column.name == table.value) else { return };
        let stored_in = self.tables.iter().find(|(mention, _)| namesake.spans.0 == [*mention]);
        let stored = stored_in.and_then(|(_, table)| self.catalog.type_of(table, &namesake.name));
        match stored {
            Some(data_type) => self.clashes.of_tables |= !matches!(data_type, DataType::Struct(_) | DataType::Map(..)),
            None => self.clashes.possible_members.push(name.value.clone()),
        }
    }
}

fn is_passed_on(column: &Column) -> bool {
    column.spans.0.last() == Some(&PASSED_ON)
}

/// Whether any value in the query could be a struct or a map that has one of these `members`.
fn may_have_member(statement: &Statement, catalog: &Catalog, members: &[String]) -> bool {
    let is_stored = catalog.column_types().filter(|it| it.is_nested()).any(|data_type| {
        let described = data_type.to_string().to_lowercase();
        described.contains("map") || members.iter().any(|member| described.contains(member))
    });
    let names_one = |name: String| ["struct", "map", "zip"].iter().any(|it| name.contains(it)) || name == "row";
    let made = visit_expressions(statement, |expr| {
        let makes_one = match expr {
            Expr::Dictionary(_) | Expr::Struct { .. } | Expr::Map(_) | Expr::Tuple(_) => true,
            Expr::Function(call) => names_one(snippets::last_part(&call.name)),
            Expr::Cast { data_type, .. } => names_one(data_type.to_string().to_lowercase()),
            _ => false,
        };
        if makes_one { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    is_stored || made.is_break()
}
