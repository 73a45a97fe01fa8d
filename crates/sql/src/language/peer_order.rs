//! Fixes the order of a window's peers, which are the rows that its `ORDER BY` leaves tied, and keeps its frames as written.
//!
//! Invariant: once [`mark`]ed, a window's values depend only on the multiset of its rows, and not on their order or on which
//! other columns the optimiser leaves them.
//!
//! Until the plan is optimised, each call carries the keys in its `FILTER`, which keeps them from being pruned. [`lower`] then
//! makes them the first columns of the window's input, where [the operators](crate::operators::Order::of_peers) find them.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Window, WindowFrameUnits, lit};

use super::build::{Names, columns_of, project};
use super::kernel::kernel;
use super::ties::TieBreaker;
use crate::semantics::END_OF_PEER_KEYS;

const MARK: &str = "PEER_KEYS";

/// How much of the order of its peers a call's value shows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sensitivity {
    None,
    /// The order of its arguments' values decides how floats are rounded.
    Rounding,
    /// It lists its arguments' values, or picks one by its place.
    Sequence,
    /// It counts rows, so peers get different values even if they have the same arguments.
    Position,
}

impl Sensitivity {
    /// A function that is not named here is taken to show the order of its arguments.
    pub(super) fn of(call: &WindowFunction, input: &DFSchema) -> Sensitivity {
        const STATISTICS: [&str; 8] = ["sum", "avg", "var", "stddev", "covar", "corr", "regr_", "approx_"];
        let frame = &call.params.window_frame;
        let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        let is_exact = |value: &Expr| value.get_type(input).is_ok_and(|it| it.is_integer() || it.is_decimal());
        match call.fun.name() {
            "rank" | "dense_rank" | "percent_rank" | "cume_dist" => Sensitivity::None,
            "row_number" | "ntile" | "lag" | "lead" => Sensitivity::Position,
            _ if frame.units == WindowFrameUnits::Rows && !is_whole => Sensitivity::Position,
            "count" | "min" | "max" | "median" | "percentile_cont" => Sensitivity::None,
            "bool_and" | "bool_or" | "bit_and" | "bit_or" | "bit_xor" => Sensitivity::None,
            "sum" | "avg" if call.params.args.iter().all(is_exact) => Sensitivity::None,
            name if STATISTICS.iter().any(|start| name.starts_with(start)) => Sensitivity::Rounding,
            _ => Sensitivity::Sequence,
        }
    }

    /// That of the most sensitive of a node's calls.
    fn of_all(window: &Window) -> Sensitivity {
        calls_of(window).map(|call| Sensitivity::of(call, window.input.schema())).max().unwrap_or(Sensitivity::None)
    }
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

/// A marked call's own condition, and the keys.
fn mark_of(call: &WindowFunction) -> Option<(&Expr, &[Expr])> {
    match call.params.filter.as_deref()? {
        Expr::ScalarFunction(mark) if mark.name().starts_with(MARK) => mark.args.split_first(),
        _ => None,
    }
}

pub(super) fn is_marked(window: &Window) -> bool {
    calls_of(window).any(|call| mark_of(call).is_some())
}

/// Orders the peers by whatever could change a value. The node may gain columns.
pub(super) fn mark(window: Window, names: &Names) -> Result<Window> {
    let schema = window.input.schema();
    let is_sensitive = |call: &WindowFunction| Sensitivity::of(call, schema) != Sensitivity::None;
    let deciding = match Sensitivity::of_all(&window) {
        _ if is_marked(&window) => return Ok(window),
        Sensitivity::None => return Ok(window),
        Sensitivity::Position => schema.columns(),
        Sensitivity::Rounding | Sensitivity::Sequence => {
            let calls = calls_of(&window).filter(|call| is_sensitive(call));
            let read = calls.flat_map(|call| call.params.args.iter().chain(call.params.filter.as_deref()));
            Vec::from_iter(BTreeSet::from_iter(read.flat_map(Expr::column_refs).cloned()))
        }
    };
    let (input, keys) = TieBreaker { names, is_usable: |_| true }.sources(&window.input, deciding)?;
    with_calls(&window, input, |call, name| {
        if is_sensitive(call) && !keys.is_empty() {
            // Each mark has a name of its own, or it would be taken out of its call as a common subexpression.
            let mark = kernel(format!("{MARK} {name}"), DataType::Boolean, |it| Ok(it[0].clone()));
            let condition = call.params.filter.take().map_or(lit(true), |condition| condition.is_true());
            let arguments = [condition].into_iter().chain(keys.iter().cloned().map(Expr::Column));
            call.params.filter = Some(Box::new(mark.call(arguments.collect())));
        }
    })
}

/// Replaces the marks in an optimised plan.
pub(super) fn lower(plan: LogicalPlan) -> Result<LogicalPlan> {
    let lowered = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
        let Some((_, keys)) = calls_of(window).find_map(mark_of) else { return Ok(Transformed::no(node)) };
        let others = columns_of(window.input.schema()).into_iter().filter(|column| !keys.contains(column));
        let columns = keys.iter().cloned().chain([lit(true).alias(END_OF_PEER_KEYS)]).chain(others);
        let plain = with_calls(window, project(window.input.clone(), columns)?, |call, _| {
            if let Some((condition, _)) = mark_of(call) {
                call.params.filter = (*condition != lit(true)).then(|| Box::new(condition.clone()));
            }
        })?;
        project(LogicalPlan::Window(plain), columns_of(&window.schema)).map(Transformed::yes)
    });
    Ok(lowered?.data)
}

/// `window` over another input, with each call changed. `change` is also given the name of its column, which stays.
fn with_calls(window: &Window, input: LogicalPlan, change: impl Fn(&mut WindowFunction, &str)) -> Result<Window> {
    let changed = window.window_expr.iter().map(|expr| {
        let name = expr.schema_name().to_string();
        let changed = expr.clone().unalias().transform_up(|mut part| {
            if let Expr::WindowFunction(call) = &mut part {
                change(call, &name);
            }
            Ok(Transformed::yes(part))
        });
        Ok(changed?.data.alias(name))
    });
    Window::try_new(changed.collect::<Result<_>>()?, Arc::new(input))
}
