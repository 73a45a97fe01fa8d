//! `RANGE` frames of months over timestamps.
//!
//! A month before 30 March 01:00 is earlier than a month before 29 March 20:00, so the ends of such a frame may move back from
//! one row to the next. DataFusion searches only forward. Here each frame is found by a binary search, and DataFusion supplies
//! just the functions.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, new_empty_array};
use arrow::compute::kernels::numeric::{add, sub};
use arrow::compute::{SortColumn, SortOptions, cast, concat, filter};
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Window, WindowFrame, WindowFrameBound};
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr, WindowExpr,
};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use firstlight_compute::budget;

use crate::error::Result;
use crate::operators::delegate::Delegated;
use crate::operators::sizes::take;
use crate::operators::sorting::Sorting;
use crate::operators::{Expression, RowBatch};
use crate::semantics::zone::{Zone, counts_months};

/// Whether `plan` is a window operator that has such a frame.
pub(crate) fn are_in(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Window(window) = plan else { return false };
    calls(window).any(|call| has_months(&call, window))
}

fn calls(window: &Window) -> impl Iterator<Item = Box<WindowFunction>> {
    window.window_expr.iter().filter_map(|expr| match expr.clone().unalias_nested().data {
        Expr::WindowFunction(call) => Some(call),
        _ => None,
    })
}

fn has_months(call: &WindowFunction, window: &Window) -> bool {
    let key = call.params.order_by.first();
    counts_months(&call.params.window_frame)
        && key.is_some_and(|key| matches!(key.expr.get_type(window.input.schema()), Ok(DataType::Timestamp(..))))
}

/// Runs the operator. Peers keep their order.
pub(crate) fn run(window: &Window, rows: &RowBatch) -> Result<RowBatch> {
    let rows = rows.decoded()?;
    let delegated = Delegated::new(&LogicalPlan::Window(window.clone()), vec![rows.slice(0, 0)])?;
    let (mut functions, mut schema) = (Vec::new(), delegated.physical.schema());
    delegated.physical.apply(|node| {
        let bounded = node.downcast_ref::<BoundedWindowAggExec>().map(|it| it.window_expr());
        if let Some(own) = bounded.or(node.downcast_ref::<WindowAggExec>().map(|it| it.window_expr())) {
            (functions, schema) = (own.to_vec(), node.children()[0].schema());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut columns = [&rows.columns[..], &rows.carried].concat();
    for (call, function) in calls(window).zip(functions) {
        let key = |key: &Expr, options| -> Result<SortColumn> {
            Ok(SortColumn { values: Expression::compile(key, window.input.schema())?.evaluate(&rows)?, options })
        };
        let mut sorting = Sorting::new((0..rows.count as u32).collect());
        sorting.refine(&call.params.partition_by.iter().map(|it| key(it, None)).collect::<Result<Vec<_>>>()?)?;
        let borders = sorting.borders();
        let order =
            call.params.order_by.iter().map(|it| key(&it.expr, Some(SortOptions::new(!it.asc, it.nulls_first))));
        let order = order.collect::<Result<Vec<_>>>()?;
        sorting.refine(&order)?;

        let mut values = vec![new_empty_array(function.field()?.data_type())];
        for ends in borders.windows(2).filter(|ends| ends[0] < ends[1]) {
            budget::check()?;
            let members = UInt32Array::from(sorting.rows[ends[0] as usize..ends[1] as usize].to_vec());
            let partition = rows.take(&members)?;
            let partition = RecordBatch::try_new(schema.clone(), [partition.columns, partition.carried].concat())?;
            values.push(match has_months(&call, window) {
                true => {
                    let times = take(&order[0].values, &members)?;
                    let frames = frames(&call.params.window_frame, &times, call.params.order_by[0].asc)?;
                    over_frames(&function, &partition, &frames)?
                }
                false => function.evaluate(&partition)?,
            });
        }
        let mut places = vec![0; rows.count];
        sorting.rows.iter().zip(0..).for_each(|(&row, place)| places[row as usize] = place);
        columns.push(take(&joined(&values)?, &UInt32Array::from(places))?);
    }
    delegated.rows_of(&columns, rows.count)
}

/// The frame of each of one partition's sorted `times`.
fn frames(frame: &WindowFrame, times: &ArrayRef, is_rising: bool) -> Result<Vec<Range<usize>>> {
    let ticks = |times: &ArrayRef| cast(times, &DataType::Int64).map(|it| it.as_primitive::<Int64Type>().clone());
    let (keys, count, nulls) = (ticks(times)?, times.len(), times.null_count());
    let (known, unknown) =
        if keys.is_null(0) { (nulls..count, 0..nulls) } else { (0..count - nulls, count - nulls..count) };
    let edges = |bound: &WindowFrameBound, is_end: bool| -> Result<Vec<usize>> {
        let limits = match bound {
            _ if bound.is_unbounded() => return Ok(vec![if is_end { count } else { 0 }; count]),
            WindowFrameBound::CurrentRow => times.clone(),
            WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => {
                shifted(times, offset, matches!(bound, WindowFrameBound::Following(_)) == is_rising)?
            }
        };
        let edge = |limit: Option<i64>| match limit {
            None if is_end => unknown.end,
            None => unknown.start,
            Some(limit) => {
                let is_before = |&key: &i64| if key == limit { is_end } else { (key < limit) == is_rising };
                known.start + keys.values()[known.clone()].partition_point(is_before)
            }
        };
        Ok(ticks(&limits)?.iter().map(edge).collect())
    };
    let (starts, ends) = (edges(&frame.start_bound, false)?, edges(&frame.end_bound, true)?);
    Ok(starts.into_iter().zip(ends).map(|(start, end)| start..end.max(start)).collect())
}

/// The months of an offset are those of the zone that the type of `times` names. Its days have 24 hours.
fn shifted(times: &ArrayRef, offset: &ScalarValue, is_forward: bool) -> Result<ArrayRef> {
    let shift = if is_forward { add } else { sub };
    let (DataType::Timestamp(unit, Some(zone)), ScalarValue::IntervalMonthDayNano(Some(length))) =
        (times.data_type(), offset)
    else {
        return Ok(shift(times, &offset.to_scalar()?)?);
    };
    let (zone, ticks) = (Zone::named(zone)?, cast(times, &DataType::Int64)?);
    let months =
        IntervalMonthDayNano::new(if is_forward { length.months } else { length.months.saturating_neg() }, 0, 0);
    let moved = ticks.as_primitive::<Int64Type>().try_unary::<_, Int64Type, _>(|it| zone.add(it, months, *unit))?;
    let rest = ScalarValue::new_interval_mdn(0, length.days, length.nanoseconds);
    Ok(shift(&cast(&moved, &DataType::Timestamp(*unit, None))?, &rest.to_scalar()?)?)
}

fn over_frames(function: &Arc<dyn WindowExpr>, partition: &RecordBatch, frames: &[Range<usize>]) -> Result<ArrayRef> {
    let any = function.as_any();
    if let Some(sliding) = any.downcast_ref::<SlidingAggregateWindowExpr>() {
        return aggregate(sliding, partition, frames);
    }
    if let Some(growing) = any.downcast_ref::<PlainAggregateWindowExpr>() {
        return aggregate(growing, partition, frames);
    }
    let standard = any.downcast_ref::<StandardWindowExpr>().map(|it| it.get_standard_func_expr());
    let Some(picker) = standard.filter(|it| it.create_evaluator().is_ok_and(|it| it.uses_window_frame())) else {
        return Ok(function.evaluate(partition)?);
    };
    // An evaluator may remember how far it has come, so each run of frames that move forward gets its own.
    let arguments = function.evaluate_args(partition)?;
    let runs = frames.chunk_by(|a, b| a.start <= b.start && a.end <= b.end);
    let values = runs.map(|run| picker.create_evaluator()?.evaluate_ranges(&arguments, run));
    joined(&values.collect::<Result<Vec<_>, _>>()?)
}

fn joined(parts: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(concat(&Vec::from_iter(parts.iter().map(|it| &**it)))?)
}

/// Slides one accumulator along the frames, and starts afresh at the few that move back.
fn aggregate(
    function: &impl AggregateWindowExpr,
    partition: &RecordBatch,
    frames: &[Range<usize>],
) -> Result<ArrayRef> {
    let arguments = function.evaluate_args(partition)?;
    let is_kept =
        function.filter_expr().map(|it| it.evaluate(partition)?.into_array(partition.num_rows())).transpose()?;
    let values = |rows: Range<usize>| {
        let part = |all: &ArrayRef| all.slice(rows.start, rows.len());
        let kept =
            |all| is_kept.as_ref().map_or(Ok(part(all)), |is_kept| filter(&part(all), part(is_kept).as_boolean()));
        arguments.iter().map(kept).collect::<Result<Vec<_>, _>>()
    };
    let (mut accumulator, mut held, mut results) = (function.get_accumulator()?, 0..0, Vec::new());
    for frame in frames {
        if frame.start < held.start || frame.end < held.end || frame.start >= held.end {
            (accumulator, held) = (function.get_accumulator()?, frame.start..frame.start);
        }
        if held.end < frame.end {
            accumulator.update_batch(&values(held.end..frame.end)?)?;
        }
        if held.start < frame.start {
            accumulator.retract_batch(&values(held.start..frame.start)?)?;
        }
        held = frame.clone();
        results.push(accumulator.evaluate()?);
    }
    Ok(ScalarValue::iter_to_array(results)?)
}
