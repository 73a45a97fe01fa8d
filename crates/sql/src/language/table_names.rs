//! Renames a query's tables, so that none has the name of a column.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, ObjectNamePart, Select, SelectItem, SelectItemQualifiedWildcardKind, Statement, TableAlias,
    TableFactor, VisitorMut,
};

use super::using;
use super::walk::walk_mut;

/// The query's own names are in lower case, so none begins with this.
const PREFIX: &str = "TABLE_";

/// Gives every table an alias with [`PREFIX`], and qualifies columns with that.
pub(super) fn set_apart(statement: &mut Statement) {
    let mut tables = Tables(HashSet::new());
    let _ = walk_mut(statement, &mut tables);
    let _ = walk_mut(statement, &mut Qualifiers(tables.0));
}

fn rename(table: &mut Ident) {
    *table = Ident::with_quote_and_span('"', table.span, format!("{PREFIX}{}", table.value));
}

/// Renames the tables, and collects their old names.
struct Tables(HashSet<String>);

impl VisitorMut for Tables {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let Some(name) = using::name_of(factor).cloned()
            && let TableFactor::Table { alias, .. }
            | TableFactor::Derived { alias, .. }
            | TableFactor::NestedJoin { alias, .. } = factor
        {
            self.0.insert(name.value.clone());
            rename(&mut alias.get_or_insert(TableAlias { explicit: true, name, columns: Vec::new(), at: None }).name);
        }
        ControlFlow::Continue(())
    }
}

/// Renames the uses of these tables' names.
struct Qualifiers(HashSet<String>);

impl VisitorMut for Qualifiers {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            if let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) = item
                && let [ObjectNamePart::Identifier(table)] = &mut name.0[..]
                && self.0.contains(&table.value)
            {
                rename(table);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::CompoundIdentifier(path) = expr
            && self.0.contains(&path[0].value)
        {
            rename(&mut path[0]);
        }
        ControlFlow::Continue(())
    }
}
