//! The order of rows within a plan: which sorts matter, and which orders must leave nothing to chance.
//!
//! Invariants: a subquery's `ORDER BY` holds for whatever reads its rows in order, which is the answer, a `LIMIT`, or a
//! window with no order of its own. And a subquery that is evaluated twice gives the same rows both times.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Distinct, Expr, FetchType, Limit, LogicalPlan, SkipType, Sort, SortExpr, Window, WindowFrame, WindowFrameBound,
    WindowFrameUnits,
};

use super::build::{Names, columns_of, project, with_input};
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

/// Removes the sorts whose order nothing can see, since a sort ends estimates and gathers its rows on one node. Those
/// that remain are repeated above any subquery that will become a join, which would lose their order.
pub(super) fn keep_visible_sorts(plan: LogicalPlan, is_visible: bool, names: &Names) -> Result<LogicalPlan> {
    if is_visible
        && matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Filter(_))
        && plan.expressions().iter().any(becomes_a_join)
        && let Some((input, expr)) = with_sort_keys(&plan, names)?
    {
        let sorted = LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch: None });
        return project(keep_visible_sorts(sorted, true, names)?, columns_of(plan.schema()));
    }
    // The windows of one `SELECT` are stacked, and a lower one may have put the rows in its own order.
    if let LogicalPlan::Window(window) = &plan
        && reads_in_order(window)
        && matches!(*window.input, LogicalPlan::Window(_))
        && let Some((input, expr)) = with_sort_keys(&window.input, names)?
    {
        let sorted = LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch: None });
        return keep_visible_sorts(
            with_input(&plan, project(sorted, columns_of(window.input.schema()))?)?,
            is_visible,
            names,
        );
    }
    let shows_input = match &plan {
        LogicalPlan::Sort(sort) if !is_visible => return keep_visible_sorts((*sort.input).clone(), false, names),
        LogicalPlan::Limit(_) => true,
        LogicalPlan::Window(window) => {
            let is_plain =
                |call: &WindowFunction| call.params.partition_by.is_empty() && call.params.order_by.is_empty();
            reads_in_order(window) || is_visible && calls_of(window).all(is_plain)
        }
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::Union(_) => is_visible,
        _ => false,
    };
    let plan = plan.map_subqueries(|inner| keep_visible_sorts(inner, false, names).map(Transformed::yes))?.data;
    Ok(plan.map_children(|input| keep_visible_sorts(input, shows_input, names).map(Transformed::yes))?.data)
}

fn reads_in_order(window: &Window) -> bool {
    calls_of(window).any(|call| call.params.order_by.is_empty() && sees_ties(call))
}

fn becomes_a_join(expr: &Expr) -> bool {
    let is_joined = |part: &Expr| match part {
        Expr::ScalarSubquery(inner) => Ok(!inner.outer_ref_columns.is_empty()),
        _ => Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))),
    };
    expr.exists(is_joined).unwrap_or(true)
}

/// If `plan` gives its rows in the order of a sort within it: the plan with that sort's keys as further columns, and the
/// order in terms of those.
fn with_sort_keys(plan: &LogicalPlan, names: &Names) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    if let LogicalPlan::Sort(sort) = plan {
        let keys = Vec::from_iter(sort.expr.iter().map(|key| key.with_expr(names.column("ORDER").into())));
        let values = sort.expr.iter().zip(&keys).map(|(key, named)| key.expr.clone().alias(named.expr.to_string()));
        return Ok(Some((project(plan.clone(), columns_of(plan.schema()).into_iter().chain(values))?, keys)));
    }
    let (LogicalPlan::Projection(_)
    | LogicalPlan::Filter(_)
    | LogicalPlan::SubqueryAlias(_)
    | LogicalPlan::Limit(_)
    | LogicalPlan::Window(_)) = plan
    else {
        return Ok(None);
    };
    let Some((input, mut keys)) = with_sort_keys(plan.inputs()[0], names)? else { return Ok(None) };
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
    let settled = plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Limit(limit) => {
            let input = match with_total_sort(&limit.input, names)? {
                Some(sorted) => sorted,
                None => sorted(&limit.input, Vec::new(), names)?,
            };
            Ok(Transformed::yes(LogicalPlan::Limit(Limit { input: Arc::new(input), ..limit })))
        }
        LogicalPlan::Window(window) if calls_of(&window).any(sees_ties) => {
            let input = with_total_sort_under_windows(&window.input, names)?;
            let (is_sorted, breaker) = (input.is_some(), TieBreaker { names, is_usable: can_order_a_window });
            let (input, keys) = breaker.keys_of(input.as_ref().unwrap_or(&window.input))?;
            let settle = |expr: Expr| match expr.clone().unalias() {
                Expr::WindowFunction(mut call)
                    if sees_ties(&call) && !(is_sorted && call.params.order_by.is_empty()) =>
                {
                    append(&mut call.params.order_by, keys.clone());
                    // With no ties left this is the same frame, and unlike `RANGE` it allows keys of any type.
                    if call.params.window_frame.units != WindowFrameUnits::Rows {
                        call.params.window_frame = WindowFrame::new(Some(true));
                    }
                    Expr::WindowFunction(call).alias(expr.schema_name().to_string())
                }
                _ => expr,
            };
            let calls = window.window_expr.iter().cloned().map(settle).collect();
            Ok(Transformed::yes(LogicalPlan::Window(Window::try_new(calls, Arc::new(input))?)))
        }
        // The window below may have gained columns.
        LogicalPlan::Window(_) => node.recompute_schema().map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    });
    Ok(settled?.data)
}

/// `plan` with the ties of the sort that orders its rows broken, if there is such a sort.
fn with_total_sort(plan: &LogicalPlan, names: &Names) -> Result<Option<LogicalPlan>> {
    match plan {
        LogicalPlan::Sort(sort) => sorted(&sort.input, sort.expr.clone(), names).map(Some),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Limit(_) => {
            with_total_sort(plan.inputs()[0], names)?.map(|input| with_input(plan, input)).transpose()
        }
        _ => Ok(None),
    }
}

fn with_total_sort_under_windows(plan: &LogicalPlan, names: &Names) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Window(window) = plan else { return with_total_sort(plan, names) };
    with_total_sort_under_windows(&window.input, names)?.map(|input| with_input(plan, input)).transpose()
}

fn sorted(rows: &LogicalPlan, mut expr: Vec<SortExpr>, names: &Names) -> Result<LogicalPlan> {
    let (input, keys) = TieBreaker { names, is_usable: |_| true }.keys_of(rows)?;
    append(&mut expr, keys);
    if expr.is_empty() {
        return Ok(rows.clone());
    }
    project(LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch: None }), columns_of(rows.schema()))
}

fn append(keys: &mut Vec<SortExpr>, further: Vec<SortExpr>) {
    for key in further {
        if keys.iter().all(|earlier| earlier.expr != key.expr) {
            keys.push(key);
        }
    }
}

fn can_order_a_window(data_type: &DataType) -> bool {
    !data_type.is_nested() && !matches!(data_type, DataType::Interval(_))
}

/// The window functions that a node computes.
pub(crate) fn calls_of(window: &Window) -> impl Iterator<Item = &WindowFunction> {
    fn call_in(expr: &Expr) -> Option<&WindowFunction> {
        match expr {
            Expr::Alias(alias) => call_in(&alias.expr),
            Expr::WindowFunction(call) => Some(call),
            _ => None,
        }
    }
    window.window_expr.iter().filter_map(call_in)
}

/// Whether a window function's value depends on the order of rows that its `ORDER BY` leaves tied, and further keys would
/// not change its frame.
fn sees_ties(call: &WindowFunction) -> bool {
    let frame = &call.params.window_frame;
    let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    let by_rows = frame.units == WindowFrameUnits::Rows;
    match call.fun.name() {
        "row_number" | "ntile" | "lag" | "lead" => true,
        "first_value" => by_rows || frame.start_bound.is_unbounded() && frame.end_bound == WindowFrameBound::CurrentRow,
        "last_value" | "nth_value" => by_rows,
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
        _ => by_rows && !is_whole,
    }
}

/// A limit's `OFFSET` and `LIMIT`, if they are written as plain numbers.
pub(super) fn bounds(limit: &Limit) -> Option<(usize, Option<usize>)> {
    match (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?) {
        (SkipType::Literal(skip), FetchType::Literal(fetch)) => Some((skip, fetch)),
        _ => None,
    }
}
