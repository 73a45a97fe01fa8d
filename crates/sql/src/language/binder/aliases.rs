//! Lateral column aliases: an alias may be used later in the same `SELECT` list, and in `WHERE`, as in DuckDB.
//!
//! Invariant: a definition keeps its meaning wherever it is substituted. No subquery's table captures its columns.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::common::Column;
use datafusion::sql::sqlparser::ast::{Expr, Ident, Select, SelectItem};

use crate::error::{Error, Result};
use crate::language::snippets::without_brackets;
use crate::language::walk::visit_expressions_mut;
use crate::language::{catalog, members, snippets};

pub(super) struct Alias {
    pub name: String,
    pub definition: Expr,
    /// Whether its `SELECT` gives this alias to several columns.
    is_ambiguous: bool,
}

impl Alias {
    /// The alias that `item` defines, once its own names have been bound.
    pub(super) fn of(item: &SelectItem, ambiguous: &HashSet<String>) -> Option<Alias> {
        let SelectItem::ExprWithAlias { expr, alias } = item else { return None };
        Some(Alias {
            name: alias.value.clone(),
            definition: expr.clone(),
            is_ambiguous: ambiguous.contains(&alias.value),
        })
    }

    /// What to write for a use of the alias. `columns` are those of its own `FROM`, and `inner_tables` those of the
    /// subquery that the use is in, if it is in one.
    pub(super) fn definition_for(
        &self,
        used: &Ident,
        columns: &[Column],
        inner_tables: Option<&HashSet<String>>,
    ) -> Result<Expr> {
        let mut definition = self.definition.clone();
        let why = if self.is_ambiguous {
            format!("The alias {used} is given to more than one column; rename one of them")
        } else if inner_tables.is_some_and(|tables| qualify(&mut definition, columns, tables).is_break()) {
            format!(
                "The alias {used} cannot be used in this subquery, where its definition could mean something else; \
                 define it in a subquery in FROM"
            )
        } else {
            return Ok(definition);
        };
        Err(Error::refusal_at(used.span, why))
    }
}

/// The aliases that `select` gives several meanings. Repeated names have been numbered by now, as in `z:1`. So has a column
/// that merely uses the alias or repeats its definition, which is no other meaning.
pub(super) fn ambiguous_in(select: &Select) -> HashSet<String> {
    let aliases = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((&*alias.value, without_brackets(expr))),
        _ => None,
    });
    let redefined = aliases.clone().filter_map(|(numbered, meaning)| {
        let (name, _) = numbered.rsplit_once(':')?;
        let is_use = matches!(meaning, Expr::Identifier(used) if used.value == name);
        (!is_use && !aliases.clone().any(|first| first == (name, meaning))).then(|| name.to_owned())
    });
    redefined.collect()
}

/// Qualifies each column in a definition with its table. Breaks if one of `inner_tables` would capture it, or if the
/// definition has a subquery, or an aggregate or window function that would range over the inner rows.
fn qualify(definition: &mut Expr, columns: &[Column], inner_tables: &HashSet<String>) -> ControlFlow<()> {
    visit_expressions_mut(definition, |expr| {
        let (table, name) = match &*expr {
            Expr::Identifier(name) => (None, name),
            Expr::CompoundIdentifier(path) if let [table, name] = &path[..] => (Some(&*table.value), name),
            Expr::Function(call) if call.over.is_some() || catalog::is_aggregate(&snippets::last_part(&call.name)) => {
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
                *expr = members::outer_column(Ident::with_quote('"', table), name.clone());
                ControlFlow::Continue(())
            }
            _ => ControlFlow::Break(()),
        }
    })
}
