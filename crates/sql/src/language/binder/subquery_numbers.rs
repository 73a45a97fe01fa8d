//! Gives different subqueries different names, in the places where DataFusion needs that.
//!
//! It names a group's key, an aggregate, a window function or an `unnest` by its text, but leaves out that of any subquery in
//! it. Two that differ only there would be refused as duplicates.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, OrderBy, Select, SelectItem, VisitMut};

use crate::error::Result;
use crate::language::snippets::without_brackets;
use crate::language::walk::{visit_expressions, visit_own_expressions_mut};
use crate::language::{catalog, snippets};

/// Wraps each subquery whose name could clash in a `CASE` that has its number, and that the optimiser removes again. Its
/// copies elsewhere in the `SELECT` get the same number, so that they still match it.
pub(super) fn number(select: &mut Select, mut order: Option<&mut OrderBy>) -> Result<()> {
    let mut named = keys_of(select);
    // Such a key has the name of the subquery's column, which any other key or call may have too.
    let has_bare_key = named.iter().any(is_bare_subquery);
    let mut note_call = |expr: &mut Expr| named.extend(is_named_call(expr).then(|| expr.clone()));
    visit_own_expressions_mut(select, &mut note_call);
    order.iter_mut().for_each(|order| visit_own_expressions_mut(*order, &mut note_call));

    let mut subqueries = subqueries_in(&mut select.named_window);
    subqueries.extend(subqueries_in(&mut named));
    subqueries.extend(subqueries_in(&mut definitions_used_by(&named, select)));
    if !has_bare_key && subqueries.iter().all(|subquery| *subquery == subqueries[0]) {
        return Ok(());
    }
    let wrappers = (0..subqueries.len())
        .map(|number| snippets::parse(&format!("CASE WHEN 'SUBQUERY{number}' IS NOT NULL THEN $1 END")));
    let wrappers = wrappers.collect::<Result<Vec<_>>>()?;
    // The walk meets children first, so each subquery's number is found before anything inside it is wrapped.
    let mut all = subqueries_in(select);
    all.extend(order.iter_mut().flat_map(|order| subqueries_in(*order)));
    let mut numbers = all.iter().map(|text| subqueries.iter().position(|own| own == text));
    let mut wrap = |expr: &mut Expr| {
        if let Some(number) = numbers.next().flatten() {
            *expr = snippets::substitute(wrappers[number].clone(), &[expr]);
        }
    };
    for_each_subquery(select, &mut wrap);
    order.into_iter().for_each(|order| for_each_subquery(order, &mut wrap));
    Ok(())
}

/// The expressions that a `SELECT` groups by.
fn keys_of(select: &Select) -> Vec<Expr> {
    let items = Vec::from_iter(select.projection.iter().filter_map(snippets::expr_of));
    let unaggregated = items.iter().map(|&item| item.clone()).filter_map(|mut item| {
        let mut has_call = false;
        visit_own_expressions_mut(&mut item, |part| has_call |= is_named_call(part));
        (!has_call).then_some(item)
    });
    let GroupByExpr::Expressions(keys, _) = &select.group_by else { return unaggregated.collect() };
    let keys = keys.iter().flat_map(|key| match key {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => sets.concat(),
        _ => vec![key.clone()],
    });
    let mut keys = Vec::from_iter(keys);
    keys.extend(definitions_used_by(&keys, select));
    let ordinals = Vec::from_iter(keys.iter().filter_map(|key| key.to_string().parse::<usize>().ok()?.checked_sub(1)));
    if items.len() == select.projection.len() {
        keys.extend(ordinals.into_iter().filter_map(|place| items.get(place).copied().cloned()));
    } else if !ordinals.is_empty() {
        // A `*` shifts the places.
        keys.extend(unaggregated);
    }
    keys
}

/// The definitions of the aliases that `exprs` may use.
fn definitions_used_by(exprs: &[Expr], select: &Select) -> Vec<Expr> {
    let uses = |expr: &Expr, alias: &str| {
        let is_use = |part: &Expr| matches!(part, Expr::Identifier(name) if name.value == alias);
        visit_expressions(expr, |part| if is_use(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    };
    let used = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } if exprs.iter().any(|it| uses(it, &alias.value).is_break()) => {
            Some(expr)
        }
        _ => None,
    });
    used.cloned().collect()
}

fn is_named_call(expr: &Expr) -> bool {
    let Expr::Function(call) = expr else { return false };
    let name = snippets::last_part(&call.name);
    call.over.is_some() || name == "unnest" || catalog::is_aggregate(&name)
}

fn is_bare_subquery(expr: &Expr) -> bool {
    match without_brackets(expr) {
        Expr::Cast { expr, .. } => is_bare_subquery(expr),
        other => matches!(other, Expr::Subquery(_)),
    }
}

/// The text of each subquery that [`for_each_subquery`] meets.
fn subqueries_in(syntax: &mut impl VisitMut) -> Vec<String> {
    let mut found = Vec::new();
    for_each_subquery(syntax, &mut |subquery| found.push(subquery.to_string()));
    found
}

/// Visits each subquery that is a value, and each whole test of any other, such as an `IN` or an `ANY`.
fn for_each_subquery(syntax: &mut impl VisitMut, visit: &mut dyn FnMut(&mut Expr)) {
    let mut quantified = Vec::new();
    visit_own_expressions_mut(syntax, |expr| {
        if let Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } = expr {
            quantified.push(std::ptr::from_ref(&**right));
        }
    });
    visit_own_expressions_mut(syntax, |expr| {
        let is_quantified = quantified.extract_if(.., |it| std::ptr::eq(*it, expr)).count() > 0;
        match expr {
            Expr::Subquery(_) if !is_quantified => visit(expr),
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if matches!(**right, Expr::Subquery(_)) => {
                visit(expr)
            }
            Expr::Exists { .. } | Expr::InSubquery { .. } => visit(expr),
            _ => {}
        }
    });
}
