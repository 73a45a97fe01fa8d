//! Decides what a name in `ORDER BY` means when it is both an alias of the `SELECT` and a column of its `FROM`.
//!
//! Invariant: a name on its own is the alias. In an expression the column wins wherever it may be read, as in DuckDB and
//! PostgreSQL; after grouping, that is in an aggregate or as a key. DataFusion would always take the alias.

use std::ops::ControlFlow;

use datafusion::common::{Column, TableReference};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, Value, Visit,
    VisitorMut,
};

use super::lookalikes::outline;
use super::snippets::{expr_of, without_brackets};
use super::walk::{find_own_expression, visit_expressions, walk_mut};
use super::{catalog, snippets, using};
use crate::error::Result;

/// The prefix of the columns that only hold a sort's keys. The query's own names are in lower case.
const SORT_KEY: &str = "SORT_KEY";

/// Whether an expression in `ORDER BY` uses an alias at all.
pub(super) fn may_apply(select: &Select, order: Option<&OrderBy>) -> bool {
    !changed_keys(select, order, &mut |_| Some(Expr::value(Value::Null))).is_empty()
}

/// Replaces each sort key of a `SELECT DISTINCT` that is a selected expression by its alias, since DataFusion would not
/// match the two.
pub(super) fn name_distinct_keys(select: &Select, order: Option<&mut OrderBy>) {
    let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order else { return };
    for key in keys.iter_mut().filter(|key| select.distinct == Some(Distinct::Distinct) && is_computed(&key.expr)) {
        let alias = select.projection.iter().find_map(|item| match item {
            SelectItem::ExprWithAlias { expr, alias } if alike(expr, &key.expr) => Some(alias),
            _ => None,
        });
        if let Some(alias) = alias {
            key.expr = Expr::Identifier(alias.clone());
        }
    }
}

/// Qualifies the names that are to mean one of `columns`, which are those of the `FROM`. DataFusion cannot sort by a
/// column beside an alias of the same name, so each such key becomes a column of the `SELECT`, for [`hide_keys`] to hide.
pub(super) fn prefer_columns(select: &mut Select, order: Option<&mut OrderBy>, columns: &[Column]) {
    let mut spell = using::speller(select);
    let changed = changed_keys(select, order.as_deref(), &mut |name| {
        let [column] = Vec::from_iter(columns.iter().filter(|column| column.name == name.value))[..] else {
            let merged = spell(&Expr::Identifier(name.clone()));
            return (!matches!(merged, Expr::Identifier(_))).then_some(merged);
        };
        let table = Ident::with_quote_and_span('"', name.span, column.relation.as_ref()?.table());
        Some(Expr::CompoundIdentifier(vec![table, name.clone()]))
    });
    let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order else { return };
    for (place, expr) in changed {
        let alias = Ident::with_quote('"', format!("{SORT_KEY}{place}"));
        keys[place].expr = Expr::Identifier(alias.clone());
        select.projection.push(SelectItem::ExprWithAlias { expr, alias });
    }
}

/// Wraps a query in one that leaves out the columns that it gained from [`prefer_columns`], and takes them out of
/// its `columns`.
pub(super) fn hide_keys(query: &mut Query, columns: &mut Vec<Column>) -> Result<()> {
    let SetExpr::Select(select) = &*query.body else { return Ok(()) };
    let keys = Vec::from_iter(aliases_of(select).filter(|it| it.starts_with(SORT_KEY)).map(|it| format!("\"{it}\"")));
    if keys.is_empty() {
        return Ok(());
    }
    columns.retain(|column| !column.name.starts_with(SORT_KEY));
    columns.iter_mut().for_each(|column| column.relation = Some(TableReference::bare("SORTED")));
    snippets::enclose(query, &format!("SELECT * EXCLUDE ({}) FROM (SELECT 1) AS \"SORTED\"", keys.join(", ")))
}

/// Offers `replace` each use of an alias at which a column of that name could be read. Returns the keys that it changed,
/// and those that are such a column already, each with its place.
fn changed_keys(
    select: &Select,
    order: Option<&OrderBy>,
    replace: &mut dyn FnMut(&Ident) -> Option<Expr>,
) -> Vec<(usize, Expr)> {
    let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order else { return Vec::new() };
    let aliases = aliases_of(select).cloned().collect();
    let (groups, spell) = (keys_of(select, order), &mut using::speller(select));
    let mut uses = Uses { aliases, keys: groups, replace, spell, subqueries: 0, readable: Vec::new() };
    // Only what is selected can order the rows of a `DISTINCT`.
    let is_distinct = matches!(select.distinct, Some(Distinct::Distinct));
    let is_shown = |key: &Expr| select.projection.iter().any(|item| expr_of(item).is_some_and(|it| alike(it, key)));
    let mut changed = Vec::new();
    for (place, key) in keys.iter().map(|key| &key.expr).enumerate() {
        let mut rewritten = key.clone();
        if !matches!(without_brackets(key), Expr::Identifier(_)) && (!is_distinct || is_shown(&(uses.spell)(key))) {
            let _ = walk_mut(&mut rewritten, &mut uses);
        }
        let is_namesake = |part: &Expr| matches!(part, Expr::CompoundIdentifier(path) if path.last().is_some_and(|it| uses.aliases.contains(&it.value)));
        let is_qualified = is_namesake(key) || uses.keys.is_none() && has_part(key, is_namesake);
        // In the `SELECT` list, a subquery's bare names prefer a column to an alias too.
        let is_alias = |part: &Expr| matches!(part, Expr::Identifier(name) if uses.aliases.contains(&name.value));
        let is_subquery =
            |part: &Expr| matches!(part, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. });
        let must_move = is_qualified || uses.keys.is_none() && has_part(key, is_subquery) && has_part(key, is_alias);
        let must_move = must_move
            || !is_alias(without_brackets(key)) && uses.keys.iter().any(|it| may_be_mistaken(key, select, it));
        if rewritten != *key || must_move && !is_distinct && !is_shown(key) {
            changed.push((place, rewritten));
        }
    }
    changed
}

/// Whether DataFusion could take part of a sort key for a selected key of `GROUP BY` that only looks like it, as it would
/// `k` for `k::VARCHAR`. That needs a key that is computed from another key.
fn may_be_mistaken(sort_key: &Expr, select: &Select, keys: &[Expr]) -> bool {
    let is_key = |expr: &Expr| keys.iter().any(|key| alike(key, expr) || alike(expr, key));
    select.projection.iter().any(|item| {
        let SelectItem::ExprWithAlias { expr, alias } = item else { return false };
        is_computed(expr)
            && (is_key(expr) || is_key(&Expr::Identifier(alias.clone())))
            && has_part(expr, |part| without_brackets(part) != without_brackets(expr) && is_key(part))
            && outline(sort_key).contains(&outline(expr))
    })
}

fn is_computed(expr: &Expr) -> bool {
    !matches!(without_brackets(expr), Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_))
}

fn aliases_of(select: &Select) -> impl Iterator<Item = &String> {
    select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(&alias.value),
        _ => None,
    })
}

/// The expressions that a `SELECT` groups by, or `None` if it does not aggregate.
fn keys_of(select: &Select, order: Option<&OrderBy>) -> Option<Vec<Expr>> {
    let shown = || select.projection.iter().filter_map(expr_of);
    let GroupByExpr::Expressions(keys, _) = &select.group_by else {
        return Some(shown().filter(|expr| !has_aggregate(*expr)).cloned().collect());
    };
    let sorts_by_aggregate = order.is_some_and(has_aggregate);
    if keys.is_empty() && select.having.is_none() && !shown().any(has_aggregate) && !sorts_by_aggregate {
        return None;
    }
    let spelled_out = keys.iter().flat_map(|key| match key {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => sets.concat(),
        Expr::Value(literal) if let Value::Number(ordinal, _) = &literal.value => {
            Vec::from_iter(ordinal.parse::<usize>().ok().and_then(|it| shown().nth(it.checked_sub(1)?)).cloned())
        }
        other => vec![other.clone()],
    });
    Some(spelled_out.collect())
}

struct Uses<'a> {
    aliases: Vec<String>,
    keys: Option<Vec<Expr>>,
    replace: &'a mut dyn FnMut(&Ident) -> Option<Expr>,
    /// Spells out the columns that `USING` merges, as they are in the keys.
    spell: &'a mut dyn FnMut(&Expr) -> Expr,
    /// How many subqueries down the visit is. They have their own scopes, and are left alone.
    subqueries: usize,
    /// For each expression around the visit, whether the columns of `FROM` may be read in it.
    readable: Vec<bool>,
}

impl VisitorMut for Uses<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _query: &mut Query) -> ControlFlow<()> {
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &mut Query) -> ControlFlow<()> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let is_key = self.keys.as_ref().is_none_or(|keys| {
            let spelled = (self.spell)(expr);
            keys.iter().any(|key| alike(key, expr) || alike(key, &spelled))
        });
        self.readable.push(self.readable.last() == Some(&true) || is_key || is_aggregate(expr));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let (Some(true), 0, Expr::Identifier(name)) = (self.readable.pop(), self.subqueries, &*expr)
            && self.aliases.contains(&name.value)
            && let Some(column) = (self.replace)(name)
        {
            *expr = column;
        }
        ControlFlow::Continue(())
    }
}

/// Whether two expressions are the same, or name one column with and without its table.
fn alike(left: &Expr, right: &Expr) -> bool {
    match (without_brackets(left), without_brackets(right)) {
        (Expr::CompoundIdentifier(path), Expr::Identifier(name)) => {
            path.last().is_some_and(|it| it.value == name.value)
        }
        (left, right) => left == right,
    }
}

fn is_aggregate(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if call.over.is_none() && catalog::is_aggregate(&snippets::last_part(&call.name)))
}

/// A subquery's aggregates are its own, and do not count.
fn has_aggregate(syntax: &impl Visit) -> bool {
    find_own_expression(syntax, |expr| is_aggregate(expr).then_some(())).is_some()
}

fn has_part(syntax: &impl Visit, is_wanted: impl Fn(&Expr) -> bool) -> bool {
    let find = |expr: &Expr| if is_wanted(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    visit_expressions(syntax, find).is_break()
}
