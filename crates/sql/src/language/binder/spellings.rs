//! How each column's name was spelled where it was given, which `UNPIVOT` makes a value of. Names are bound in lower case.
//!
//! Invariant: a bound column's spans are the places that may have named it, nearest first: aliases, or its table's mention.

use std::collections::HashMap;

use datafusion::common::{Column, Location, Span, Spans};
use datafusion::sql::sqlparser::ast::{Expr, Ident, SelectItem, Value, WildcardAdditionalOptions};
use datafusion::sql::sqlparser::tokenizer;

use super::Binder;
use crate::error::{Error, Result};

/// The aliases of columns as they were written, by their place and their lower-case form.
#[derive(Clone, Default)]
pub(crate) struct WrittenAliases(HashMap<(Span, String), String>);

impl WrittenAliases {
    pub(in crate::language) fn add_those_of(&mut self, item: &SelectItem) {
        match item {
            SelectItem::ExprWithAlias { alias, .. } => self.add(alias),
            SelectItem::Wildcard(star) | SelectItem::QualifiedWildcard(_, star) => {
                replaced_in(star).for_each(|name| self.add(name))
            }
            _ => {}
        }
    }

    pub(in crate::language) fn add(&mut self, alias: &Ident) {
        self.0.entry((place(alias.span), alias.value.to_lowercase())).or_insert_with(|| alias.value.clone());
    }
}

/// The names that a `* REPLACE` gives.
pub(super) fn replaced_in(star: &WildcardAdditionalOptions) -> impl Iterator<Item = &Ident> {
    star.opt_replace.iter().flat_map(|replace| &replace.items).map(|element| &element.column_name)
}

pub(super) fn place(span: tokenizer::Span) -> Span {
    let [start, end] = [span.start, span.end].map(|it| Location { line: it.line, column: it.column });
    Span::new(start, end)
}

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
