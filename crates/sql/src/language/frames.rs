//! The offsets of `RANGE` frames, which DataFusion would convert to the sort key's type without regard to their meaning.

use std::sync::Arc;

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Window, WindowFrameBound, WindowFrameUnits, cast};
use firstlight_model::TimeZone;

use super::build::{columns_of, project};
use super::casts::HUGEINT;
use super::peer_order::calls_of;
use super::zones::ticks_in_a_second;
use crate::semantics::rewrite::rewrite_expressions;
use crate::semantics::zone::counts_months;

/// Makes a bare number count days over dates, and refuses one over times, where Arrow would count months. Rounds an
/// offset that is finer than the key towards the inside of the frame, which then has the same rows.
pub(super) fn fit_offsets(window: &mut WindowFunctionParams, schema: &DFSchema) -> Result<()> {
    let Some(Ok(key)) = window.order_by.first().map(|key| key.expr.get_type(schema)) else { return Ok(()) };
    let frame = &mut window.window_frame;
    for (bound, is_start) in [(&mut frame.start_bound, true), (&mut frame.end_bound, false)] {
        // Only the offsets of `RANGE` are still text.
        let (offset, round_up) = match bound {
            WindowFrameBound::Preceding(ScalarValue::Utf8(Some(offset))) => (offset, !is_start),
            WindowFrameBound::Following(ScalarValue::Utf8(Some(offset))) => (offset, is_start),
            _ => continue,
        };
        if key.is_temporal() && offset.trim().parse::<f64>().is_ok() {
            if key != DataType::Date32 || offset.parse::<u32>().is_err() {
                return plan_err!("This frame's offset needs a unit, as in RANGE INTERVAL '{offset} days' PRECEDING");
            }
            offset.push_str(" days");
        }
        let rounded = match key {
            DataType::Date32 => in_whole_days(offset, round_up),
            DataType::Timestamp(unit, _) => in_whole_ticks(offset, unit, round_up),
            DataType::Decimal128(_, scale @ 0..) => with_places(offset, scale as usize, round_up),
            _ if key.is_integer() => with_places(offset, 0, round_up),
            _ => None,
        };
        if let Some(rounded) = rounded {
            *offset = rounded;
        }
    }
    Ok(())
}

/// Widens an integer key to which a frame adds an offset. On an overflow DataFusion takes the partition's edge, which may lie
/// beyond the rows whose key is NULL. This must run before DataFusion's coercion.
pub(super) fn widen_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let widened = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
        let has_offset = |call: &&WindowFunction| {
            let frame = &call.params.window_frame;
            [&frame.start_bound, &frame.end_bound]
                .iter()
                .any(|it| !it.is_unbounded() && **it != WindowFrameBound::CurrentRow)
                && frame.units == WindowFrameUnits::Range
        };
        let keys = calls_of(window).filter(has_offset).filter_map(|call| call.params.order_by.first());
        let keys = Vec::from_iter(keys.map(|key| key.expr.clone()));
        // The calls of one node share a sort, so all of them get the wider key.
        let widen = |mut expr: Expr, schema: &DFSchema| {
            let Expr::WindowFunction(call) = &mut expr else { return Ok(expr) };
            let own = call.params.order_by.iter_mut().map(|key| &mut key.expr).chain(&mut call.params.partition_by);
            for key in own.filter(|key| keys.contains(key)) {
                match key.get_type(schema)? {
                    DataType::Int64 | DataType::UInt64 => *key = cast(std::mem::take(key), HUGEINT),
                    narrow if narrow.is_integer() => *key = cast(std::mem::take(key), DataType::Int64),
                    _ => {}
                }
            }
            Ok(expr)
        };
        rewrite_expressions(node, widen).map(Transformed::yes)
    });
    Ok(widened?.data)
}

/// Names the query's zone in the type of each instant that a frame counts months from, where the operator finds it. Such calls
/// get a node of their own, since those of one node share their keys. This must run after the zone has been applied to casts.
pub(super) fn count_local_months(plan: LogicalPlan, zone: Option<TimeZone>) -> Result<LogicalPlan> {
    let Some(zone) = zone else { return Ok(plan) };
    let localized = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
        let localize = |mut expr: Expr, schema: &DFSchema| {
            if let Expr::WindowFunction(call) = &mut expr
                && counts_months(&call.params.window_frame)
                && let Some(key) = call.params.order_by.first_mut()
                && let DataType::Timestamp(unit, Some(_)) = key.expr.get_type(schema)?
            {
                key.expr = cast(std::mem::take(&mut key.expr), DataType::Timestamp(unit, Some(zone.name().into())));
            }
            Ok(expr)
        };
        let calls = rewrite_expressions(node.clone(), localize)?.expressions();
        let (others, own): (Vec<_>, Vec<_>) = calls.into_iter().partition(|call| window.window_expr.contains(call));
        if own.is_empty() {
            return Ok(Transformed::no(node));
        }
        let mut stacked = window.input.clone();
        for calls in [others, own].into_iter().filter(|calls| !calls.is_empty()) {
            stacked = Arc::new(LogicalPlan::Window(Window::try_new(calls, stacked)?));
        }
        project(stacked, columns_of(&window.schema)).map(Transformed::yes)
    });
    Ok(localized?.data)
}

/// Rounds an interval, if it has a time of day.
fn in_whole_days(interval: &str, round_up: bool) -> Option<String> {
    let IntervalMonthDayNano { months, days, nanoseconds } = parse_interval_month_day_nano(interval).ok()?;
    let has_rest = nanoseconds % NANOSECONDS_IN_DAY != 0;
    let days = i64::from(days) + nanoseconds.div_euclid(NANOSECONDS_IN_DAY) + i64::from(round_up && has_rest);
    (nanoseconds != 0).then(|| format!("{months} months {days} days"))
}

/// Rounds an interval, if it is finer than `unit`.
fn in_whole_ticks(interval: &str, unit: TimeUnit, round_up: bool) -> Option<String> {
    let IntervalMonthDayNano { months, days, nanoseconds } = parse_interval_month_day_nano(interval).ok()?;
    let tick = ticks_in_a_second(TimeUnit::Nanosecond) / ticks_in_a_second(unit);
    let rounded = (nanoseconds.div_euclid(tick) + i64::from(round_up && tick > 1)).checked_mul(tick)?;
    (nanoseconds % tick != 0).then(|| format!("{months} months {days} days {rounded} nanoseconds"))
}

/// Rounds a number, if it has more than `places` digits after its point.
fn with_places(number: &str, places: usize, round_up: bool) -> Option<String> {
    let (whole, fraction) = number.split_once('.')?;
    let (kept, rest) = fraction.split_at_checked(places)?;
    let has_rest = rest.parse::<u128>().ok()? > 0;
    let units = format!("0{whole}{kept}").parse::<u128>().ok()?.checked_add(u128::from(round_up && has_rest))?;
    let digits = format!("{units:0width$}", width = places + 1);
    let (whole, fraction) = digits.split_at(digits.len() - places);
    Some(if places == 0 { digits } else { format!("{whole}.{fraction}") })
}
