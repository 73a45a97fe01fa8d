//! The keys of `GROUP BY` that DataFusion would misread: a row, which is a list of keys and not one struct; an ordinal
//! in a grouping set, which is a column and not a constant; and the constants that `ALL` would include.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select, SelectItem, Value};

use super::rows::is_row;
use super::snippets::{expr_of, without_brackets};
use super::walk::{visit_expressions, visit_expressions_mut};
use super::{catalog, snippets};
use crate::error::{Error, Result};

/// Rewrites those keys of `select` as plain ones. Names must be in lower case by now.
pub(super) fn spell_out(select: &mut Select) -> Result<()> {
    drop_constant_keys(select);
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return Ok(()) };
    *keys = std::mem::take(keys).into_iter().flat_map(flatten).collect();
    for key in keys {
        unbracket(key);
        let (Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets)) = key else { continue };
        for member in sets.iter_mut().flatten() {
            unbracket(member);
            if let Expr::Value(literal) = &*member
                && let Value::Number(ordinal, _) = &literal.value
            {
                let why = "An ordinal here must be that of a column of the SELECT, with no * before it";
                let column = column_at(&select.projection, ordinal);
                *member = column.ok_or_else(|| Error::refusal_at(literal.span, why))?.clone();
            }
        }
    }
    Ok(())
}

/// Takes the brackets off a key that is an ordinal, which DataFusion would otherwise take for a constant.
pub(super) fn unbracket(key: &mut Expr) {
    let bare = without_brackets(key);
    if matches!(bare, Expr::Value(literal) if matches!(literal.value, Value::Number(..))) {
        *key = bare.clone();
    }
}

/// DataFusion's `ALL` would group by the constants, and so give no row at all for an empty input. This sees
/// only the text, and leaves what that cannot settle to [`super::group_by_all`].
pub(super) fn drop_constant_keys(select: &mut Select) {
    if matches!(select.group_by, GroupByExpr::All(_)) && has_only_aggregates_and_constants(&select.projection) {
        select.group_by = GroupByExpr::Expressions(Vec::new(), Vec::new());
    }
}

fn flatten(key: Expr) -> Vec<Expr> {
    match key {
        Expr::Tuple(keys) if keys.is_empty() => vec![Expr::GroupingSets(vec![Vec::new()])],
        Expr::Tuple(keys) => keys.into_iter().flat_map(flatten).collect(),
        Expr::Nested(inner) if is_row(&inner) => flatten(*inner),
        other => vec![other],
    }
}

fn column_at<'a>(projection: &'a [SelectItem], ordinal: &str) -> Option<&'a Expr> {
    projection.iter().map_while(expr_of).nth(ordinal.parse::<usize>().ok()?.checked_sub(1)?)
}

fn has_only_aggregates_and_constants(projection: &[SelectItem]) -> bool {
    let has = |item: &SelectItem, test: fn(&Expr) -> bool| {
        visit_expressions(item, |expr| if test(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            .is_break()
    };
    let is_aggregate = |expr: &Expr| matches!(expr, Expr::Function(call) if call.over.is_none() && catalog::is_aggregate(&snippets::last_part(&call.name)));
    let is_column = |expr: &Expr| matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
    let is_subquery = |expr: &Expr| matches!(expr, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. });
    let is_expression =
        |item: &SelectItem| matches!(item, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. });
    // An aggregate in a subquery may be the subquery's own, and a subquery may read this query's columns.
    let is_total = |item: &SelectItem| {
        let mut outer = item.clone();
        let _: ControlFlow<()> = visit_expressions_mut(&mut outer, |expr| {
            if is_subquery(expr) {
                *expr = Expr::value(Value::Null);
            }
            ControlFlow::Continue(())
        });
        has(&outer, is_aggregate)
    };
    projection.iter().all(is_expression)
        && projection.iter().any(is_total)
        && projection.iter().all(|item| is_total(item) || !(has(item, is_column) || has(item, is_subquery)))
}
