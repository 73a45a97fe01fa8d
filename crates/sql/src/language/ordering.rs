//! The order of rows within a plan: which sorts matter, and which orders must leave nothing to chance.
//!
//! Invariants: a subquery's `ORDER BY` holds for whatever reads its rows in order, which is the answer, a `LIMIT`, or a
//! window with no order of its own. And a subquery that is evaluated twice gives the same rows both times.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Distinct, Expr, FetchType, Limit, LogicalPlan, SkipType, Sort, SortExpr, Window};
use firstlight_model::SqlEdition;

use super::build::{Names, columns_of, project, with_input};
use super::earlier_ordering;
use super::peer_order::{self, Sensitivity, calls_of};
use super::ties::TieBreaker;

/// Puts the columns that only an `ORDER BY` reads in the order of their names. DataFusion adds them in the order of a
/// hash set, which differs from node to node, whereas rows are exchanged by position.
pub(super) fn fix_hidden_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    fn sorted_after(plan: &LogicalPlan, shown: usize) -> Result<LogicalPlan> {
        match plan {
            LogicalPlan::Projection(projection) => {
                let mut exprs = projection.expr.clone();
                exprs[shown..].sort_by_cached_key(Expr::qualified_name);
                project(projection.input.clone(), exprs)
            }
            LogicalPlan::Sort(_) | LogicalPlan::Filter(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
                with_input(plan, sorted_after(plan.inputs()[0], shown)?)
            }
            _ => Ok(plan.clone()),
        }
    }
    let fixed = plan.transform_up_with_subqueries(|node| match &node {
        LogicalPlan::Sort(sort) => {
            let keys = sort.expr.iter().flat_map(|key| key.expr.column_refs());
            match BTreeSet::from_iter(keys.filter(|key| !sort.input.schema().has_column(key))) {
                none if none.is_empty() => Ok(Transformed::no(node.clone())),
                lost => with_input(&node, carry_past_unnest(&sort.input, &lost)?).map(Transformed::yes),
            }
        }
        LogicalPlan::Projection(shown)
            if matches!(*shown.input, LogicalPlan::Sort(_))
                && shown.input.schema().fields().len() > shown.expr.len() =>
        {
            with_input(&node, sorted_after(&shown.input, shown.expr.len())?).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(fixed?.data)
}

/// Makes `keys` the last columns of `plan`. DataFusion adds them to the projection below an `unnest`, and not to those above.
fn carry_past_unnest(plan: &LogicalPlan, keys: &BTreeSet<&Column>) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Projection(projection) => {
            let input = match &*projection.input {
                below @ LogicalPlan::Unnest(unnest) => {
                    below.with_new_exprs(Vec::new(), vec![carry_past_unnest(&unnest.input, keys)?])?
                }
                other => other.clone(),
            };
            let others = projection.expr.iter().filter(|it| it.try_as_col().is_none_or(|it| !keys.contains(it)));
            project(input, others.cloned().chain(keys.iter().map(|&key| Expr::Column(key.clone()))))
        }
        _ => Ok(plan.clone()),
    }
}

/// Removes the sorts whose order nothing can see, since a sort ends estimates and gathers its rows on one node. Those
/// that remain are repeated above whatever would lose their order: a window, or a subquery that will become a join.
pub(super) fn keep_visible_sorts(plan: LogicalPlan, is_visible: bool, names: &Names) -> Result<LogicalPlan> {
    if names.edition < SqlEdition::Third {
        return earlier_ordering::keep_visible_sorts(plan, is_visible, names);
    }
    let loses_order = || match &plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => plan.expressions().iter().any(becomes_a_join),
        LogicalPlan::Window(window) => moves_rows(window),
        _ => false,
    };
    if is_visible
        && loses_order()
        && let Some((input, expr)) = with_sort_keys(&plan, passes_order_on, names)?
    {
        let sorted = LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch: None });
        return project(keep_visible_sorts(sorted, true, names)?, columns_of(plan.schema()));
    }
    let shows_input = match &plan {
        LogicalPlan::Sort(sort) if !is_visible => return keep_visible_sorts((*sort.input).clone(), false, names),
        LogicalPlan::Limit(_) => true,
        LogicalPlan::Window(window) => reads_in_order(window) || is_visible && !moves_rows(window),
        other => is_visible && passes_order_on(other),
    };
    let plan = plan.map_subqueries(|inner| keep_visible_sorts(inner, false, names).map(Transformed::yes))?.data;
    Ok(plan.map_children(|input| keep_visible_sorts(input, shows_input, names).map(Transformed::yes))?.data)
}

/// Whether a call takes its rows in the order of the window's input.
fn reads_in_order(window: &Window) -> bool {
    let shows_order = |call| Sensitivity::of(call, window.input.schema()) >= Sensitivity::Sequence;
    calls_of(window).any(|call| call.params.order_by.is_empty() && shows_order(call))
}

/// Whether the operator gives its rows in an order of its own.
fn moves_rows(window: &Window) -> bool {
    peer_order::is_marked(window)
        || calls_of(window).any(|call| !call.params.partition_by.is_empty() || !call.params.order_by.is_empty())
}

pub(super) fn becomes_a_join(expr: &Expr) -> bool {
    let is_joined = |part: &Expr| match part {
        Expr::ScalarSubquery(inner) => Ok(!inner.outer_ref_columns.is_empty()),
        _ => Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))),
    };
    expr.exists(is_joined).unwrap_or(true)
}

/// If `plan` gives its rows in the order of a sort within it: the plan with that sort's keys as further columns, and the
/// order in terms of those. The sort is sought only through the nodes that `passes` accepts.
pub(super) fn with_sort_keys(
    plan: &LogicalPlan,
    passes: fn(&LogicalPlan) -> bool,
    names: &Names,
) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    if let LogicalPlan::Sort(sort) = plan {
        let keys = Vec::from_iter(sort.expr.iter().map(|key| key.with_expr(names.column("ORDER").into())));
        let values = sort.expr.iter().zip(&keys).map(|(key, named)| key.expr.clone().alias(named.expr.to_string()));
        return Ok(Some((project(plan.clone(), columns_of(plan.schema()).into_iter().chain(values))?, keys)));
    }
    if !passes(plan) || plan.inputs().len() > 1 {
        return Ok(None);
    }
    let Some((input, mut keys)) = with_sort_keys(plan.inputs()[0], passes, names)? else { return Ok(None) };
    if let LogicalPlan::Projection(projection) = plan {
        let exprs = projection.expr.iter().cloned().chain(keys.iter().map(|key| key.expr.clone()));
        return Ok(Some((project(input, exprs)?, keys)));
    }
    for key in &mut keys {
        if let (LogicalPlan::SubqueryAlias(alias), Expr::Column(column)) = (plan, &mut key.expr) {
            *column = Column::new(Some(alias.alias.clone()), &column.name);
        }
    }
    Ok(Some((with_input(plan, input)?, keys)))
}

/// Makes each `LIMIT` or window [`repeatable`] that the plan has more than once, as when a `WITH` query is used twice.
pub(super) fn settle_repeated(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let may_choose = |node: &LogicalPlan| matches!(node, LogicalPlan::Limit(_) | LogicalPlan::Window(_));
    let mut uses = HashMap::<LogicalPlan, usize>::new();
    plan.apply_with_subqueries(|node| {
        if may_choose(node) {
            *uses.entry(node.clone()).or_default() += 1;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let settled = plan.transform_down_with_subqueries(|node| match may_choose(&node) && uses.get(&node) > Some(&1) {
        true => Ok(Transformed::new(repeatable(node, names)?, true, TreeNodeRecursion::Jump)),
        false => Ok(Transformed::no(node)),
    });
    Ok(settled?.data)
}

/// Breaks every tie that could decide which rows `plan` gives. Otherwise two copies of it could differ, since each may be
/// run in another way and be left with other columns.
pub(super) fn repeatable(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    if names.edition < SqlEdition::Third {
        return earlier_ordering::repeatable(plan, names);
    }
    let settled = plan.transform_up_with_subqueries(|node| {
        Ok(Transformed::yes(match node {
            LogicalPlan::Limit(limit) => {
                LogicalPlan::Limit(Limit { input: Arc::new(in_total_order(&limit.input, names)?), ..limit })
            }
            LogicalPlan::Window(ref window)
                if reads_in_order(window)
                    && let Some(input) = with_total_sort(&window.input, names)? =>
            {
                with_input(&node, input)?
            }
            // The window below may have gained columns.
            LogicalPlan::Window(window) => LogicalPlan::Window(peer_order::mark(window, names)?).recompute_schema()?,
            other => return Ok(Transformed::no(other)),
        }))
    });
    Ok(settled?.data)
}

/// `plan` in an order that has no ties, and that agrees with its own if it has one.
fn in_total_order(plan: &LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    with_total_sort(plan, names)?.map_or_else(|| sorted(plan, Vec::new(), names), Ok)
}

/// `plan` with the ties of the sort that orders its rows broken, if there is such a sort.
fn with_total_sort(plan: &LogicalPlan, names: &Names) -> Result<Option<LogicalPlan>> {
    match plan {
        _ if !is_sorted(plan) => Ok(None),
        LogicalPlan::Sort(sort) => sorted(&sort.input, sort.expr.clone(), names).map(Some),
        LogicalPlan::Window(window) if moves_rows(window) => {
            let Some((input, keys)) = with_sort_keys(plan, passes_order_on, names)? else { return Ok(None) };
            project(sorted(&input, keys, names)?, columns_of(plan.schema())).map(Some)
        }
        _ => {
            let settled = plan.clone().map_children(|input| in_total_order(&input, names).map(Transformed::yes))?;
            Ok(Some(settled.data))
        }
    }
}

/// Whether an `ORDER BY` within `plan` holds for any of its rows.
fn is_sorted(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Sort(_)) || passes_order_on(plan) && plan.inputs().into_iter().any(is_sorted)
}

/// Whether the order of a node's inputs holds for its own rows.
fn passes_order_on(node: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Limit, Projection, SubqueryAlias, Union, Unnest, Window};
    matches!(node, Projection(_) | Filter(_) | SubqueryAlias(_) | Limit(_) | Unnest(_) | Union(_) | Window(_))
}

pub(super) fn sorted(rows: &LogicalPlan, mut expr: Vec<SortExpr>, names: &Names) -> Result<LogicalPlan> {
    let (input, keys) = TieBreaker { names, is_usable: |_| true }.keys_of(rows)?;
    append(&mut expr, keys);
    if expr.is_empty() {
        return Ok(rows.clone());
    }
    project(LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch: None }), columns_of(rows.schema()))
}

pub(super) fn append(keys: &mut Vec<SortExpr>, further: Vec<SortExpr>) {
    for key in further {
        if keys.iter().all(|earlier| earlier.expr != key.expr) {
            keys.push(key);
        }
    }
}

/// A limit's `OFFSET` and `LIMIT`, if they are written as plain numbers.
pub(super) fn bounds(limit: &Limit) -> Option<(usize, Option<usize>)> {
    match (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?) {
        (SkipType::Literal(skip), FetchType::Literal(fetch)) => Some((skip, fetch)),
        _ => None,
    }
}
