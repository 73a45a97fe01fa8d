//! The columns that a `SELECT` list gives, and those that its `*` and `COLUMNS` stand for.

use std::collections::HashSet;

use datafusion::common::Column;
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Select, SelectItem, SelectItemQualifiedWildcardKind, WildcardAdditionalOptions,
};
use datafusion::sql::sqlparser::tokenizer::Span;

use super::spellings::named_by;
use crate::error::{Error, Result};
use crate::language::catalog::Catalog;
use crate::language::forms::columns;
use crate::language::snippets::without_brackets;
use crate::language::written_aliases::replaced_in;
use crate::language::{snippets, syntax, using};

/// The columns of a `SELECT`, given those of its `FROM`. One that is selected as it is keeps its table's name.
pub(super) fn selected_by(select: &Select, all: &[Column]) -> Vec<Column> {
    let of_item = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => vec![named_by(alias, all)],
        SelectItem::UnnamedExpr(expr) => {
            let (table, name) = match without_brackets(expr) {
                Expr::Identifier(name) => (None, name),
                Expr::CompoundIdentifier(path) if let [.., table, name] = &path[..] => (Some(&*table.value), name),
                _ => return vec![Column::new_unqualified(expr.to_string())],
            };
            let own = all.iter().find(|column| column.name == name.value && is_of(column, table));
            vec![own.cloned().unwrap_or_else(|| Column::new_unqualified(&name.value))]
        }
        _ => star_in(item, all).map_or_else(Vec::new, |(star, shown)| {
            let respelled = |column: &Column| match replaced_in(star).find(|name| name.value == column.name) {
                Some(name) => named_by(name, all),
                None => column.clone(),
            };
            shown.into_iter().map(respelled).collect()
        }),
    };
    select.projection.iter().flat_map(of_item).collect()
}

/// Refuses a `* REPLACE (... AS name)` that replaces nothing, which the planner would silently ignore.
pub(super) fn check_replacements(select: &Select, all: &[Column]) -> Result<()> {
    for (star, shown) in select.projection.iter().filter_map(|item| star_in(item, all)) {
        let mut unreplaced: HashSet<_> = shown.iter().map(|column| &column.name).collect();
        let names = replaced_in(star);
        // Those with no place in the text were added for `USING`, and may name a column that is excluded.
        if let Some(name) = names.filter(|name| name.span != Span::empty()).find(|name| !unreplaced.remove(&name.value))
        {
            let why = format!("This REPLACE of {} has no effect; name a column of the *, and only once", name.value);
            return Err(Error::refusal_at(name.span, why));
        }
    }
    Ok(())
}

/// Spells out each `COLUMNS`, which ranges over those of the `FROM`'s columns that `*` would show.
pub(super) fn expand_columns(select: &mut Select, all: &[Column], catalog: &Catalog) -> Result<()> {
    if !columns::is_used(select) {
        return Ok(());
    }
    let (copies, hidden, mut spell) =
        (using::merged_copies(select, all), catalog.hidden_columns(), using::speller(select));
    let shown = all.iter().filter(|column| !copies.contains(column) && !hidden.contains(&&column.name)).map(|column| {
        let merged = spell(&Expr::Identifier(Ident::with_quote('"', &column.name)));
        (column, if matches!(merged, Expr::Function(_)) { merged } else { columns::reference_to(column) })
    });
    columns::expand(select, &Vec::from_iter(shown))?;
    syntax::name_columns(select);
    Ok(())
}

/// If `item` is a `*`, its options and the columns that it shows.
pub(super) fn star_in<'a>(
    item: &'a SelectItem,
    all: &'a [Column],
) -> Option<(&'a WildcardAdditionalOptions, Vec<&'a Column>)> {
    let (table, star) = match item {
        SelectItem::Wildcard(star) => (None, star),
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), star) => {
            (Some(snippets::last_part(table)), star)
        }
        _ => return None,
    };
    let excluded = using::take_excluded(&mut star.clone());
    let is_shown = |column: &&Column| {
        is_of(column, table.as_deref()) && !excluded.iter().any(|name| columns::is_named(column, name))
    };
    Some((star, all.iter().filter(is_shown).collect()))
}

/// Whether `column` is one of `table`, if that is given.
pub(super) fn is_of(column: &Column, table: Option<&str>) -> bool {
    table.is_none() || column.relation.as_ref().map(|own| own.table()) == table
}
