//! A query's time zone, if it is not UTC.
//!
//! Instants are always stored and compared in UTC. The zone matters only where one meets a calendar or a clock: in a cast,
//! in a function of its fields, and when days are added to it. Each such place gets an explicit conversion.
//!
//! Invariant: this runs after type coercion, when every cast is in the plan, and it changes no expression's type.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, StringArray};
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, IntervalMonthDayNanoType, TimeUnit};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::datetime::expr_fn::now;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, binary_expr, cast, try_cast, when,
};
use firstlight_model::TimeZone;

use super::casts::item_of;
use super::conversion::is_instant;
use super::formats;
use super::kernel::kernel;
use super::nanoseconds::COUNTED;
use super::time_spellings::has_offset;
use super::times::{self, INTERVAL};
use super::zones::{Zone, at_time_zone, converted_type, from_ticks, offset_text, out_of_range, ticks};
use crate::semantics::rewrite::rewrite_plan;

/// The units that elapse, whatever the clock is changed to meanwhile.
const ELAPSING_UNITS: [&str; 6] = ["hour", "minute", "second", "millisecond", "microsecond", "nanosecond"];

pub(super) fn apply(plan: LogicalPlan, zone: Option<TimeZone>) -> Result<LogicalPlan> {
    let Some(name) = zone.map(|zone| zone.name()) else { return Ok(plan) };
    let localizer = Localizer { name, zone: Zone::named(name)?, counts_instants: counts_instants(&plan)? };
    let rewrite = |expr, schema: &DFSchema| localizer.rewrite(expr, schema);
    rewrite_plan(plan, rewrite)
}

/// Whether any instant is compared by its [count of nanoseconds](super::nanoseconds), which leaves no cast in the plan.
fn counts_instants(plan: &LogicalPlan) -> Result<bool> {
    let search = plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let is_counted = |part: &Expr| match part {
            Expr::ScalarFunction(call) if call.name() == COUNTED => Ok(is_instant(&call.args[0].get_type(&schema)?)),
            _ => Ok(false),
        };
        node.apply_expressions(|expr| {
            Ok(if expr.exists(is_counted)? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        })
    });
    Ok(search? == TreeNodeRecursion::Stop)
}

struct Localizer {
    name: &'static str,
    zone: Zone,
    counts_instants: bool,
}

impl Localizer {
    fn rewrite(&self, expr: Expr, schema: &DFSchema) -> Result<Expr> {
        let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
        match &expr {
            // DataFusion's own `now()` has no zone, though it is in UTC.
            Expr::Cast(own) if matches!(&*own.expr, Expr::ScalarFunction(call) if call.name() == "now") => Ok(expr),
            Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
                let to = if matches!(expr, Expr::Cast(_)) { cast } else { try_cast };
                Ok(self.cast((**value).clone(), &type_of(value), field.data_type(), to)?.unwrap_or(expr))
            }
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) => {
                let (time, interval) = if type_of(left) == INTERVAL { (right, left) } else { (left, right) };
                let is_elapsed = matches!(
                    interval.as_literal(),
                    Some(ScalarValue::IntervalMonthDayNano(Some(it))) if (it.months, it.days) == (0, 0)
                );
                Ok(match type_of(time) {
                    own @ DataType::Timestamp(unit, Some(_)) if type_of(interval) == INTERVAL && !is_elapsed => {
                        self.shifted((**time).clone(), *op, (**interval).clone(), own, unit)
                    }
                    _ => expr,
                })
            }
            Expr::ScalarFunction(call) => {
                let types = Vec::from_iter(call.args.iter().map(type_of));
                Ok(self.call(call, &types, &type_of(&expr))?.unwrap_or(expr))
            }
            _ => Ok(expr),
        }
    }

    /// The replacement for a cast, which `convert` makes, if the zone bears on it.
    fn cast(
        &self,
        value: Expr,
        from: &DataType,
        to: &DataType,
        convert: fn(Expr, DataType) -> Expr,
    ) -> Result<Option<Expr>> {
        Ok(Some(match (from, to) {
            _ if !depends_on_zone(from, to) => return Ok(None),
            (&DataType::Timestamp(unit, Some(_)), _) if to.is_string() => {
                let local = cast(self.local_time(value.clone(), unit)?, DataType::Utf8);
                cast(binary_expr(local, Operator::StringConcat, self.offset_text(value, unit)), to.clone())
            }
            (&DataType::Timestamp(unit, Some(_)), _) => convert(self.local_time(value, unit)?, to.clone()),
            (_, &DataType::Timestamp(unit, Some(_))) => {
                let local = convert(value.clone(), DataType::Timestamp(unit, None));
                let instant = cast(self.instant(local, unit)?, to.clone());
                if !from.is_string() {
                    return Ok(Some(instant));
                }
                let has_offset = kernel("has_offset", DataType::Boolean, |texts| {
                    Ok(Arc::new(BooleanArray::from_unary(texts[0].as_string::<i32>(), has_offset)))
                });
                let has_offset = has_offset.call(vec![cast(value.clone(), DataType::Utf8)]);
                when(has_offset, convert(value, to.clone())).otherwise(instant)?
            }
            _ => {
                return self
                    .refuse("a cast of the times in a list or a struct", "Cast each one before it is put there");
            }
        }))
    }

    /// The replacement for a call, if the zone bears on it.
    fn call(&self, call: &ScalarFunction, types: &[DataType], returns: &DataType) -> Result<Option<Expr>> {
        let with_local_times = || {
            let localized = call.args.iter().zip(types).map(|(argument, own)| match own {
                &DataType::Timestamp(unit, Some(_)) => self.local_time(argument.clone(), unit),
                _ => Ok(argument.clone()),
            });
            localized.collect::<Result<Vec<_>>>()
        };
        let part = call.args.first().and_then(times::constant_text).unwrap_or_default().to_lowercase();
        let elapses = ELAPSING_UNITS.contains(&part.trim_end_matches('s'));
        Ok(Some(match (call.name(), types) {
            ("current_date" | "current_time", []) => {
                let instant = cast(now(), converted_type(TimeUnit::Microsecond, false));
                cast(self.local_time(instant, TimeUnit::Microsecond)?, returns.clone())
            }
            (COUNTED, [DataType::Date32 | DataType::Timestamp(_, None)]) if self.counts_instants => {
                let unit = if let DataType::Timestamp(unit, _) = types[0] { unit } else { TimeUnit::Second };
                call.func.call(vec![self.instant(cast(call.args[0].clone(), DataType::Timestamp(unit, None)), unit)?])
            }
            ("array_to_string", [list, ..]) if depends_on_zone(item_of(list).unwrap_or(list), &DataType::Utf8) => {
                return self.refuse("array_to_string() of instants", "Cast each to VARCHAR first");
            }
            ("cast_to_type" | "try_cast_to_type", [from, to]) if depends_on_zone(from, to) => {
                return self.refuse("cast_to_type() of a time", "Write CAST");
            }
            _ if !types.iter().any(is_instant) => return Ok(None),
            ("date_part", _) if part.starts_with("timezone") => {
                return self.refuse("the offset as a part of a date", "Write strftime(t, '%z')");
            }
            ("date_part", _) if part != "epoch" => call.func.call(with_local_times()?),
            ("date_sub", _) if !elapses => call.func.call(with_local_times()?),
            ("date_trunc", &[_, DataType::Timestamp(unit, _)]) => {
                let arguments = with_local_times()?;
                let (local, start) = (arguments[1].clone(), call.func.call(arguments));
                // An hour that the clock shows twice is two hours, so the time keeps its own offset.
                let start = if elapses { call.args[1].clone() - (local - start) } else { self.instant(start, unit)? };
                cast(start, returns.clone())
            }
            ("strftime" | "to_char" | "date_format", _) => {
                formats::in_zone(&call.func, self.name).call(call.args.clone())
            }
            (name @ ("range" | "generate_series"), [time, ..]) => {
                times::series_in(self.name, name, time)?.call(call.args.clone())
            }
            ("to_local_time", _) => cast(with_local_times()?.swap_remove(0), returns.clone()),
            (name, _) if matches!(name, "to_date" | "to_time" | "last_day") || name.starts_with("to_timestamp") => {
                call.func.call(with_local_times()?)
            }
            _ => return Ok(None),
        }))
    }

    fn local_time(&self, instant: Expr, unit: TimeUnit) -> Result<Expr> {
        Ok(at_time_zone(self.name, unit, true)?.call(vec![instant]))
    }

    fn instant(&self, local_time: Expr, unit: TimeUnit) -> Result<Expr> {
        Ok(at_time_zone(self.name, unit, false)?.call(vec![local_time]))
    }

    fn offset_text(&self, instant: Expr, unit: TimeUnit) -> Expr {
        let zone = self.zone;
        let function = kernel(format!("offset_in_{}", self.name), DataType::Utf8, move |instants| {
            let text = |instant: Option<i64>| instant.map(|it| zone.offset_at(it, unit).map(offset_text)).transpose();
            Ok(Arc::new(ticks(&instants[0])?.iter().map(text).collect::<Result<StringArray, _>>()?))
        });
        function.call(vec![instant])
    }

    /// An instant of type `own`, plus or minus an interval.
    fn shifted(&self, instant: Expr, op: Operator, interval: Expr, own: DataType, unit: TimeUnit) -> Expr {
        let (zone, is_back) = (self.zone, op == Operator::Minus);
        let name = format!("{}_in_{}", if is_back { "subtract" } else { "add" }, self.name);
        let function = kernel(name, own.clone(), move |operands| {
            let intervals = operands[1].as_primitive::<IntervalMonthDayNanoType>();
            let shifted = try_binary(&ticks(&operands[0])?, intervals, |instant, interval| {
                zone.add(
                    instant,
                    if is_back { interval.checked_neg().ok_or_else(out_of_range)? } else { interval },
                    unit,
                )
            });
            Ok(from_ticks(shifted?, &own)?)
        });
        function.call(vec![instant, interval])
    }

    fn refuse<T>(&self, what: &str, advice: &str) -> Result<T> {
        plan_err!("Not supported in the time zone {}: {what}. {advice}", self.name)
    }
}

/// Whether a cast converts between an instant and a local time, a date or text, at any depth of lists and structs.
fn depends_on_zone(from: &DataType, to: &DataType) -> bool {
    let is_local = |it: &DataType| it.is_string() || it.is_temporal() && !is_instant(it);
    match (from, to) {
        _ if let (Some(from), Some(to)) = (item_of(from), item_of(to)) => depends_on_zone(from, to),
        (DataType::Map(from, _), DataType::Map(to, _)) => depends_on_zone(from.data_type(), to.data_type()),
        (DataType::Struct(from), DataType::Struct(to)) => {
            let mut namesakes = from.iter().filter_map(|from| Some((from, to.find(from.name())?.1)));
            namesakes.any(|(from, to)| depends_on_zone(from.data_type(), to.data_type()))
        }
        _ => is_instant(from) && is_local(to) || is_local(from) && is_instant(to),
    }
}
