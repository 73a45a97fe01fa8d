//! Remembers how aliases were spelled, before every name is put in lower case.

use std::collections::HashMap;

use datafusion::common::{Location, Span};
use datafusion::sql::sqlparser::ast::{Ident, SelectItem, WildcardAdditionalOptions};
use datafusion::sql::sqlparser::tokenizer;

/// The aliases of columns as they were written, by their place and their lower-case form.
#[derive(Clone, Default)]
pub(crate) struct WrittenAliases(pub HashMap<(Span, String), String>);

impl WrittenAliases {
    pub(super) fn add_those_of(&mut self, item: &SelectItem) {
        match item {
            SelectItem::ExprWithAlias { alias, .. } => self.add(alias),
            SelectItem::Wildcard(star) | SelectItem::QualifiedWildcard(_, star) => {
                replaced_in(star).for_each(|name| self.add(name))
            }
            _ => {}
        }
    }

    pub(super) fn add(&mut self, alias: &Ident) {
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
