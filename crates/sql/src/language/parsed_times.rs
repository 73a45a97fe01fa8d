//! `to_timestamp`, `to_date` and their like, of text.
//!
//! Invariant: all that a pattern reads reaches the value, and text with an offset stays the instant that it names. DataFusion
//! would drop an hour that has no minutes, take `%f` for a count of nanoseconds, and give UTC's clock for the local one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::{DataType, Date32Type, TimeUnit};
use chrono::format::{Fixed, Item, StrftimeItems};
use chrono::{NaiveDateTime, NaiveTime, TimeDelta, Utc};
use datafusion::common::config::ConfigOptions;
use datafusion::common::{DFSchema, Result, exec_datafusion_err, plan_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawScalarExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};
use firstlight_model::{TimeZone, abridge};
use firstlight_storage::tables::TimeReading;

use super::kernel::kernel;
use super::time_spellings::has_offset;
use super::times::constant_text;
use super::zones::{Zone, from_ticks, out_of_range};
use crate::semantics::rewrite::rewrite_plan;

const TO_TIMESTAMP: [&str; 5] =
    ["to_timestamp", "to_timestamp_seconds", "to_timestamp_millis", "to_timestamp_micros", "to_timestamp_nanos"];

/// Plans `to_timestamp` as an instant if its patterns read an offset, as `strptime` is.
#[derive(Debug)]
pub(super) struct ParsedInstants;

impl ExprPlanner for ParsedInstants {
    fn plan_scalar(&self, mut call: RawScalarExpr, _: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        match (call.func.name(), &call.args[..]) {
            // Its type would have that zone, and every other instant's has UTC.
            ("from_unixtime", [_, _]) => {
                return plan_err!("from_unixtime() takes no zone. Write to_timestamp(seconds) AT TIME ZONE zone");
            }
            (name, [_, patterns @ ..])
                if TO_TIMESTAMP.contains(&name) && patterns.iter().filter_map(constant_text).any(reads_an_offset) =>
            {
                let mut config = ConfigOptions::new();
                config.execution.time_zone = Some("UTC".parse()?);
                call.func = call.func.inner().with_updated_config(&config).map_or(call.func.clone(), Arc::new);
            }
            _ => {}
        }
        Ok(PlannerResult::Original(call))
    }
}

fn reads_an_offset(pattern: &str) -> bool {
    let offsets = Vec::from_iter(StrftimeItems::new("%z%:z%::z%:::z%#z%+"));
    StrftimeItems::new(pattern).any(|item| offsets.contains(&item) || item == Item::Fixed(Fixed::TimezoneName))
}

/// Replaces the calls. This must run after the query's zone has been applied. It changes no expression's type.
pub(super) fn replace_calls(plan: LogicalPlan, zone: Option<TimeZone>) -> Result<LogicalPlan> {
    let rewrite = |expr, schema: &DFSchema| replace(expr, schema, zone);
    rewrite_plan(plan, rewrite)
}

fn replace(expr: Expr, schema: &DFSchema, zone: Option<TimeZone>) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &expr else { return Ok(expr) };
    let name = call.name();
    let is_text = |argument: &Expr| argument.get_type(schema).is_ok_and(|it| it.is_string());
    let is_parser = TO_TIMESTAMP.contains(&name) || matches!(name, "to_date" | "to_time" | "to_unixtime");
    match (name, &call.args[..]) {
        _ if !is_parser || !call.args.iter().all(is_text) => return Ok(expr),
        ("to_date", [text]) => return Ok(cast(text.clone(), DataType::Date32)),
        (_, []) | ("to_time" | "to_unixtime", [_]) => return Ok(expr),
        (_, [_]) if zone.is_none() => return Ok(expr),
        _ => {}
    }
    let (zone, returns) = (zone.map_or("UTC", |zone| zone.name()), expr.get_type(schema)?);
    let parser = Parser { zone: Zone::named(zone)?, returns: returns.clone() };
    let function = kernel(format!("{name}_in_{zone}"), returns, move |arguments| parser.read_all(arguments));
    Ok(function.call(call.args.iter().map(|text| cast(text.clone(), DataType::Utf8)).collect()))
}

struct Parser {
    /// The query's.
    zone: Zone,
    returns: DataType,
}

impl Parser {
    /// Reads texts, each by the first of the patterns after it that fits.
    fn read_all(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let columns = Vec::from_iter(arguments.iter().map(|it| it.as_string::<i32>()));
        let read = |(row, text): (usize, Option<&str>)| {
            let Some(text) = text else { return Ok(None) };
            if columns.len() == 1 {
                let time = string_to_datetime(&Utc, text)?.naive_utc();
                return self.value_of(time, has_offset(text).then_some(0)).map(Some);
            }
            let mut patterns = columns[1..].iter().filter(|it| it.is_valid(row)).map(|it| it.value(row));
            let misfit = |pattern: &str| {
                let [text, pattern] = [text, pattern].map(|it| abridge(it.to_owned(), 100));
                Err(exec_datafusion_err!("Error parsing '{text}' as '{pattern}'"))
            };
            let value = patterns.clone().find_map(|pattern| self.read(text, pattern));
            value.or_else(|| patterns.next_back().map(misfit)).transpose()
        };
        let values: Int64Array = columns[0].iter().enumerate().map(read).collect::<Result<_>>()?;
        Ok(from_ticks(values, &self.returns)?)
    }

    /// `None` if the text does not fit the pattern.
    fn read(&self, text: &str, pattern: &str) -> Option<Result<i64>> {
        let reading = TimeReading::new(text, pattern).filter(|it| it.rest.is_empty())?;
        if let DataType::Time64(_) = self.returns {
            return (reading.clock()? - NaiveTime::MIN).num_nanoseconds().map(Ok);
        }
        reading.time().map(|(time, offset)| self.value_of(time, offset))
    }

    /// The result for a time as it is written, and the seconds of its offset.
    fn value_of(&self, written: NaiveDateTime, offset: Option<i32>) -> Result<i64> {
        let moved = written.checked_sub_signed(TimeDelta::seconds(offset.unwrap_or(0).into()));
        let moved = moved.ok_or_else(out_of_range)?.and_utc();
        let (unit, is_instant) = match &self.returns {
            DataType::Timestamp(unit, zone) => (*unit, zone.is_some()),
            DataType::Date32 => return Ok(Date32Type::from_naive_date(written.date()).into()),
            _ => return Ok(moved.timestamp()),
        };
        let ticks = match unit {
            TimeUnit::Second => moved.timestamp(),
            TimeUnit::Millisecond => moved.timestamp_millis(),
            TimeUnit::Microsecond => moved.timestamp_micros(),
            TimeUnit::Nanosecond => moved.timestamp_nanos_opt().ok_or_else(|| {
                exec_datafusion_err!("{written} is beyond the years that nanoseconds reach; use to_timestamp_micros()")
            })?,
        };
        Ok(match (offset, is_instant) {
            (Some(_), false) => self.zone.local_time(ticks, unit)?,
            (None, true) => self.zone.instant(ticks, unit)?,
            _ => ticks,
        })
    }
}
