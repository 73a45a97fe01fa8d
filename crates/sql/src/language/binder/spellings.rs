//! How each column's name was spelled where it was given, which `UNPIVOT` makes a value of. Names are bound in lower case.
//!
//! Invariant: a bound column's spans are the places that may have named it, nearest first: aliases, or its table's mention.

use datafusion::common::{Column, Span, Spans};
use datafusion::sql::sqlparser::ast::{Expr, Ident, Value};

use super::Binder;
use crate::error::{Error, Result};
use crate::language::written_aliases::place;

/// The column that `alias` names. An alias that we have added ourselves only repeats the name of one of `inputs`.
pub(super) fn named_by(alias: &Ident, inputs: &[Column]) -> Column {
    let namesake = inputs.iter().find(|input| input.name == alias.value);
    let places = [place(alias.span)].into_iter().chain(namesake.into_iter().flat_map(|it| it.spans.0.clone()));
    Column::new_unqualified(&alias.value).with_spans(Spans(places.collect()))
}

impl Binder<'_> {
    /// The name of the innermost scope's column `name`, as a literal.
    pub(super) fn spelling_of(&self, name: &Ident) -> Result<Expr> {
        let at = |place: &Span| {
            let mut tables = self.tables.iter().filter(|(own, _)| own == place);
            let stored = tables.find_map(|(_, table)| self.catalog.spelling(table, &name.value));
            stored.or_else(|| self.written.0.get(&(*place, name.value.clone())))
        };
        let column = self.scopes.last().and_then(|scope| scope.columns.iter().find(|it| it.name == name.value));
        let spelled = match column.filter(|column| !column.spans.0.is_empty()) {
            Some(column) => column.spans.0.iter().find_map(at).ok_or_else(|| {
                let why =
                    format!("UNPIVOT cannot tell how {0} is spelled; name it, as in IN ({0} AS \"{0}\")", name.value);
                Error::refusal_at(name.span, why)
            })?,
            None => &name.value,
        };
        Ok(Expr::value(Value::SingleQuotedString(spelled.clone())))
    }
}
