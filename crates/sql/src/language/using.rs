//! Gives a column that `USING` merges its standard value: that of whichever side has a row.
//!
//! Left to itself, DataFusion takes a bare name from the left table, and `*` from the table that is first in the
//! alphabet. Either may be the NULL side of an outer join.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, JoinConstraint, JoinOperator, OrderBy, Query, ReplaceSelectElement, ReplaceSelectItem, Select,
    SelectItem, SetExpr, Spanned, TableFactor, TableWithJoins, VisitMut, VisitorMut,
};

use super::macros;
use crate::error::{Error, Result};

/// The expression that each merged column's name stands for.
#[derive(Default)]
struct Shared {
    columns: BTreeMap<String, Expr>,
    /// The visitor's subquery depth. Subqueries have their own scopes, and are left alone.
    depth: usize,
}

/// Spells out the shared columns in a query's own `SELECT`s. Its names must be in lower case by now.
pub(super) fn spell_out(query: &mut Query) -> Result<()> {
    spell_out_in(&mut query.body, query.order_by.as_mut())
}

fn spell_out_in(body: &mut SetExpr, order: Option<&mut OrderBy>) -> Result<()> {
    let select = match body {
        SetExpr::Select(select) => select,
        SetExpr::SetOperation { left, right, .. } => return spell_out_in(left, None).and(spell_out_in(right, None)),
        _ => return Ok(()),
    };
    let mut shared = Shared::default();
    let has_star = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
    select.from.iter().try_for_each(|tables| shared.find_in(tables, has_star))?;
    if shared.columns.is_empty() {
        return Ok(());
    }
    shared.name_columns_of(select);
    let _ = select.visit(&mut shared);
    shared.replace_in_stars(select);
    // `ORDER BY` looks first at the columns of the answer.
    let is_shown = |name: &String| {
        let is_it = |item: &SelectItem| matches!(item, SelectItem::ExprWithAlias { alias, .. } if alias.value == *name);
        has_star || select.projection.iter().any(is_it)
    };
    shared.columns.retain(|name, _| !is_shown(name));
    let _ = order.map(|order| order.visit(&mut shared));
    Ok(())
}

impl Shared {
    fn find_in(&mut self, tables: &TableWithJoins, has_star: bool) -> Result<()> {
        for factor in tables.joins.iter().map(|join| &join.relation).chain([&tables.relation]) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
                self.find_in(table_with_joins, has_star)?;
            }
        }
        let mut merged = Vec::new();
        for (place, join) in tables.joins.iter().enumerate() {
            let refusal = || {
                let why = "The shared columns of this outer join are ambiguous; join with ON, and pick with coalesce()";
                Error::refusal_at(join.relation.span(), why)
            };
            let (constraint, keeps_left, keeps_right) = match &join.join_operator {
                JoinOperator::Join(on) | JoinOperator::Inner(on) => (on, false, false),
                JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (on, true, false),
                JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (on, false, true),
                JoinOperator::FullOuter(on) => (on, true, true),
                JoinOperator::LeftSemi(on) | JoinOperator::LeftAnti(on) => (on, false, false),
                _ => continue,
            };
            let names = match constraint {
                JoinConstraint::Using(names) => names,
                JoinConstraint::Natural if keeps_right || (keeps_left && has_star) || !merged.is_empty() => {
                    return Err(refusal());
                }
                _ => continue,
            };
            for name in names.iter().filter_map(|name| name.0.last()?.as_ident()) {
                // This join would match on one side of the earlier one, instead of on the column that it merged.
                if merged.contains(&&name.value) {
                    return Err(refusal());
                }
                let of = |table: &Ident| Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
                let first = name_of(&tables.relation).filter(|_| place == 0);
                let left = self.columns.entry(name.value.clone());
                let left = left.or_insert_with(|| first.map_or_else(|| Expr::Identifier(name.clone()), of));
                if keeps_right {
                    let right = of(name_of(&join.relation).ok_or_else(refusal)?);
                    *left = macros::parse(&format!("coalesce({left}, {right})"))?;
                    merged.push(&name.value);
                }
            }
        }
        Ok(())
    }

    fn name_columns_of(&self, select: &mut Select) {
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr @ Expr::Identifier(name)) = &*item
                && self.columns.contains_key(&name.value)
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: name.clone() };
            }
        }
    }

    fn replace_in_stars(&self, select: &mut Select) {
        for item in &mut select.projection {
            let SelectItem::Wildcard(star) = item else { continue };
            let replaced = &mut star.opt_replace.get_or_insert(ReplaceSelectItem { items: Vec::new() }).items;
            for (name, expr) in &self.columns {
                if replaced.iter().all(|element| element.column_name.value != *name) {
                    let column_name = Ident::with_quote('"', name);
                    replaced.push(Box::new(ReplaceSelectElement { expr: expr.clone(), column_name, as_keyword: true }));
                }
            }
        }
    }
}

/// The name by which a table's columns are qualified.
pub(super) fn name_of(factor: &TableFactor) -> Option<&Ident> {
    match factor {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => Some(&alias.name),
        TableFactor::Table { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

impl VisitorMut for Shared {
    type Break = ();

    fn pre_visit_query(&mut self, _query: &mut Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &mut Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let (Expr::Identifier(name), 0) = (&*expr, self.depth)
            && let Some(meaning) = self.columns.get(&name.value)
        {
            *expr = meaning.clone();
        }
        ControlFlow::Continue(())
    }
}
