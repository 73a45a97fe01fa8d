//! What a window function must remember of earlier windows, so that later ones need nothing else of them.
//!
//! Invariant: the remembered rows, followed by a window's own, give that window the values that all the rows of all the
//! windows so far would. A call for which no bounded memory does that is refused.

use arrow::datatypes::DataType;
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, lit, when,
};

use crate::error::{Error, Result};

/// What is remembered of each `PARTITION BY` group.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Memory {
    /// Its last rows, up to this many.
    Rows(usize),
    /// The rows of the windows of the last so many microseconds.
    Span(i64),
    /// One row, whose argument is the call's own last value.
    Total,
}

/// The calls that compute `call`, whose value is of type `result`, and what each remembers. A running mean is a sum and a
/// count, and anything else is one call.
pub(super) fn parts_of(
    call: &WindowFunction,
    result: &DataType,
    input: &DFSchema,
) -> Result<Vec<(WindowFunction, Memory)>> {
    let (name, params) = (call.fun.name(), &call.params);
    let (frame, skips_nulls) =
        (&params.window_frame, params.null_treatment.is_some_and(|it| it.to_string() == "IGNORE NULLS"));
    let has_frame = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_)) || name.ends_with("_value");
    let memory = match (name, &frame.start_bound, frame.units) {
        ("lag", ..) if !skips_nulls => params.args.get(1).map_or(Some(1), literal_count).map(Memory::Rows),
        ("row_number", ..) => {
            let mut counting = summing(call, lit(1_i64));
            counting.params.window_frame = WindowFrame::new(Some(true));
            return Ok(vec![(counting, Memory::Total)]);
        }
        _ if !has_frame || matches!(frame.end_bound, WindowFrameBound::Following(_)) => None,
        (_, start, _) if start.is_unbounded() => return running(call, result, input),
        (_, WindowFrameBound::CurrentRow, _) => Some(Memory::Rows(0)),
        (_, WindowFrameBound::Preceding(rows), WindowFrameUnits::Rows) => count(rows).map(Memory::Rows),
        (_, WindowFrameBound::Preceding(ScalarValue::IntervalMonthDayNano(Some(span))), WindowFrameUnits::Range) => {
            // No month has more days than this, and it does no harm to remember more.
            let days = i64::from(span.months) * 31 + i64::from(span.days);
            Some(Memory::Span(days.saturating_mul(MICROSECONDS_IN_DAY).saturating_add(span.nanoseconds / 1000 + 1)))
        }
        _ => None,
    };
    Ok(vec![(call.clone(), memory.ok_or_else(|| refusal(call))?)])
}

/// The parts of a call whose frame starts with the first window.
fn running(call: &WindowFunction, result: &DataType, input: &DFSchema) -> Result<Vec<(WindowFunction, Memory)>> {
    let params = &call.params;
    if params.distinct || params.args.len() > 1 || params.window_frame.end_bound != WindowFrameBound::CurrentRow {
        return Err(refusal(call));
    }
    let value = params.args.first().cloned().unwrap_or(lit(1_i64));
    let value = params.filter.as_deref().map_or(Ok(value.clone()), |filter| when(filter.clone(), value).end())?;
    let counting = summing(call, value.clone().is_not_null().cast_to(&DataType::Int64, input)?);
    let parts = match call.fun.name() {
        "count" => vec![counting],
        "avg" if *result == DataType::Float64 => vec![summing(call, value.cast_to(result, input)?), counting],
        "sum" | "min" | "max" | "bool_and" | "bool_or" | "first_value" | "last_value" => {
            let mut total = call.clone();
            (total.params.args, total.params.filter) = (vec![value.cast_to(result, input)?], None);
            vec![total]
        }
        _ => return Err(refusal(call)),
    };
    Ok(parts.into_iter().map(|part| (part, Memory::Total)).collect())
}

/// The sum of `value` over the same rows as `call`.
fn summing(call: &WindowFunction, value: Expr) -> WindowFunction {
    let mut sum = WindowFunction { fun: WindowFunctionDefinition::AggregateUDF(sum_udaf()), ..call.clone() };
    (sum.params.args, sum.params.filter, sum.params.null_treatment) = (vec![value], None, None);
    sum
}

pub(super) fn literal_count(expr: &Expr) -> Option<usize> {
    count(expr.clone().unalias().as_literal()?)
}

fn count(value: &ScalarValue) -> Option<usize> {
    usize::try_from(u64::try_from(value.cast_to(&DataType::UInt64).ok()?).ok()?).ok()
}

/// The error for a call that needs other windows, and cannot be given them.
pub(super) fn refusal(call: &WindowFunction) -> Error {
    Error::refusal(format!(
        "Not supported: this {}() OVER (...) cannot reach across windows. What can is ordered by window_start first, and \
         looks only back: lag, row_number, a running count, sum, avg, min or max, or any aggregate of so many ROWS or an \
         INTERVAL PRECEDING. For anything else, run the query without it, with --name NAME, and use it in a query of the \
         table NAME. To keep it within each window, add PARTITION BY window_start",
        call.fun.name()
    ))
}
