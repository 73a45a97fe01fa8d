//! Finds the names that are distinct in SQL, but that DataFusion would confuse because a subquery has no alias.
//!
//! It takes a column that such a subquery computes for any other of that name. One that the subquery passes on keeps its
//! table's name, and so hides that of another mention of the table. The cure is an alias for every subquery.
//!
//! Invariant: a name that SQL gives a meaning has that meaning, or the planner refuses the query.

use std::collections::HashSet;

use datafusion::common::{Column, Location, Span};
use datafusion::sql::sqlparser::ast::{Ident, Select, SelectItem};

use super::Binder;
use super::stars::{is_of, star_in};

/// Ends the spans of a column that a subquery with no alias passes on, still under its own table's name.
pub(super) const PASSED_ON: Span =
    Span { start: Location { line: 0, column: 1 }, end: Location { line: 0, column: 1 } };

/// What one walk of a statement has found.
#[derive(Default)]
pub(super) struct Clashes {
    of_columns: bool,
    /// Whether a column that is [`PASSED_ON`] hides the one that the query means.
    hides_a_column: bool,
    /// Whether the query names the table of a column that is [`PASSED_ON`], which an alias would hide.
    reaches_through: bool,
}

impl Clashes {
    pub(super) fn need_aliases(&self) -> bool {
        self.hides_a_column || self.of_columns && !self.reaches_through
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

    /// Notes each `table.*` of a `SELECT` whose `FROM` has these `columns`.
    pub(super) fn note_stars(&mut self, select: &Select, columns: &[Column]) {
        let stars = select.projection.iter().filter(|item| matches!(item, SelectItem::QualifiedWildcard(..)));
        self.reaches_through |= stars.filter_map(|item| star_in(item, columns)).flat_map(|it| it.1).any(is_passed_on);
    }
}

impl Binder<'_> {
    /// Notes the name `table.name`, in the innermost scope.
    pub(super) fn note_path(&mut self, table: &Ident, name: &Ident) {
        let visible = self.scopes.iter().rev().flat_map(|scope| &scope.columns);
        let mut named = visible.filter(|column| column.name == name.value && is_of(column, Some(&table.value)));
        if named.next().is_some_and(is_passed_on) {
            self.clashes.reaches_through = true;
            self.clashes.hides_a_column |= !named.all(is_passed_on);
        }
    }
}

fn is_passed_on(column: &Column) -> bool {
    column.spans.0.last() == Some(&PASSED_ON)
}
