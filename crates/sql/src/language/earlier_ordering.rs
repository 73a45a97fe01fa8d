//! The rules of [`ordering`](super::ordering) as the first two editions of SQL have them.
//!
//! Invariant: these never change. The keys of a sort decide which calls and columns the optimiser prunes, and a running continuous
//! query has stored the state of just the calls that were left, by their places, and a copy of just those columns.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, Limit, LogicalPlan, Sort, Window, WindowFrame, WindowFrameBound, WindowFrameUnits,
};

use super::build::{Names, columns_of, project, with_input};
use super::ordering::{append, becomes_a_join, sorted, with_sort_keys};
use super::peer_order::calls_of;
use super::ties::TieBreaker;

/// Removes the sorts whose order nothing can see, since a sort ends estimates and gathers its rows on one node. Those
/// that remain are repeated above any subquery that will become a join, which would lose their order.
pub(super) fn keep_visible_sorts(plan: LogicalPlan, is_visible: bool, names: &Names) -> Result<LogicalPlan> {
    if is_visible
        && matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Filter(_))
        && plan.expressions().iter().any(becomes_a_join)
        && let Some((input, expr)) = with_sort_keys(&plan, keeps_sort_keys, names)?
    {
        let sorted = LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch: None });
        return project(keep_visible_sorts(sorted, true, names)?, columns_of(plan.schema()));
    }
    // The windows of one `SELECT` are stacked, and a lower one may have put the rows in its own order.
    if let LogicalPlan::Window(window) = &plan
        && reads_in_order(window)
        && matches!(*window.input, LogicalPlan::Window(_))
        && let Some((input, expr)) = with_sort_keys(&window.input, keeps_sort_keys, names)?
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

fn keeps_sort_keys(node: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Limit, Projection, SubqueryAlias, Window};
    matches!(node, Projection(_) | Filter(_) | SubqueryAlias(_) | Limit(_) | Window(_))
}

fn reads_in_order(window: &Window) -> bool {
    calls_of(window).any(|call| call.params.order_by.is_empty() && sees_ties(call))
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

fn can_order_a_window(data_type: &DataType) -> bool {
    !data_type.is_nested() && !matches!(data_type, DataType::Interval(_))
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
