//! Times as text: PostgreSQL's `to_char`, Spark's `date_format` and DuckDB's `strftime`.
//!
//! Each has a pattern language of its own, which is compiled to the same [`items`].
//!
//! Invariant: a pattern is either honoured or refused by name. None is copied to the result as if it were text, since a
//! report that groups by the result would silently get the wrong groups.

mod items;
mod parsing;
mod postgres;
mod spark;
mod strftime;

use std::sync::Arc;

use arrow::array::{Array, AsArray, StringBuilder};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type, TimeUnit};
use chrono::{DateTime, NaiveDateTime, TimeDelta};
use datafusion::common::utils::take_function_args;
use datafusion::common::{Result, exec_datafusion_err, plan_datafusion_err, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use self::items::{Item, LocalZone};
pub(super) use self::parsing::TemplateParsing;
use super::zones::Zone;

/// The longest pattern allowed, since its output for every row is not charged to the memory budget.
const PATTERN_BYTES_MAX: usize = 256;

/// The three functions, which replace DataFusion's `to_char` and its alias `date_format`.
pub(super) fn functions() -> [Arc<ScalarUDF>; 3] {
    functions_in("UTC")
}

/// The same as `function`, which is one of the three, but that it writes instants in `zone`.
pub(super) fn in_zone(function: &Arc<ScalarUDF>, zone: &'static str) -> Arc<ScalarUDF> {
    functions_in(zone).into_iter().find(|it| it.name() == function.name()).unwrap_or_else(|| function.clone())
}

fn functions_in(zone: &'static str) -> [Arc<ScalarUDF>; 3] {
    let signature = || Signature::user_defined(Volatility::Immutable);
    [Language::Postgres, Language::Spark, Language::Strftime]
        .map(|language| Arc::new(FormatTime { language, zone, signature: signature() }.into()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Language {
    Postgres,
    Spark,
    Strftime,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct FormatTime {
    language: Language,
    /// The zone in which instants are written.
    zone: &'static str,
    signature: Signature,
}

impl FormatTime {
    fn compile(&self, pattern: &str, value_type: &DataType) -> Result<Vec<Item>> {
        let name = self.name();
        if pattern.len() > PATTERN_BYTES_MAX {
            return plan_err!("A format of {name}() may have {PATTERN_BYTES_MAX} bytes at most");
        }
        let (compiled, advice) = match self.language {
            Language::Postgres => (postgres::compile(pattern), postgres::ADVICE),
            Language::Spark => (spark::compile(pattern), spark::ADVICE),
            Language::Strftime => (strftime::compile(pattern), strftime::ADVICE),
        };
        let items = compiled
            .map_err(|unknown| plan_datafusion_err!("The pattern {unknown} is not supported by {name}(). {advice}"))?;
        // PostgreSQL writes an abbreviation, such as JST.
        if self.language == Language::Postgres
            && self.zone != "UTC"
            && items.iter().any(|it| matches!(it, Item::Zone(_)))
        {
            return plan_err!("The pattern TZ of to_char() is supported only in UTC. Write OF for the offset");
        }
        if matches!(value_type, DataType::Time64(_)) && items.iter().any(Item::needs_date) {
            return plan_err!("{name}() cannot write '{pattern}' for a time that has no date");
        }
        Ok(items)
    }
}

impl ScalarUDFImpl for FormatTime {
    fn name(&self) -> &str {
        match self.language {
            Language::Postgres => "to_char",
            Language::Spark => "date_format",
            Language::Strftime => "strftime",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        use DataType::*;
        let is_text = |found: &DataType| found.is_string() || found.is_null();
        let plain =
            |found: &DataType| if let Dictionary(_, values) = found { (**values).clone() } else { found.clone() };
        let value = match &types.iter().map(plain).collect::<Vec<_>>()[..] {
            [value @ Timestamp(..), pattern] if is_text(pattern) => value.clone(),
            [Date32 | Date64, pattern] if is_text(pattern) => Timestamp(TimeUnit::Second, None),
            [Time32(_) | Time64(_), pattern] if is_text(pattern) => Time64(TimeUnit::Nanosecond),
            [value, pattern] if is_text(value) && is_text(pattern) => Timestamp(TimeUnit::Microsecond, None),
            _ => return plan_err!("{}() takes a date, a time or a timestamp, and then a format", self.name()),
        };
        Ok(vec![value, Utf8])
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8)
    }

    /// Refuses a constant pattern while planning, whether or not any row would reach it.
    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        if let ([value, _], [_, Some(pattern)]) = (call.arg_fields, call.scalar_arguments)
            && let Some(Some(pattern)) = pattern.try_as_str()
        {
            self.compile(pattern, value.data_type())?;
        }
        Ok(Arc::new(Field::new(self.name(), DataType::Utf8, true)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [values, patterns] = take_function_args(self.name(), ColumnarValue::values_to_arrays(&call.args)?)?;
        let (unit, is_zoned) = match values.data_type() {
            DataType::Timestamp(unit, zone) => (*unit, zone.is_some()),
            _ => (TimeUnit::Nanosecond, false),
        };
        let (ticks, mut texts) = (cast(&values, &DataType::Int64)?, StringBuilder::new());
        let zone = Zone::named(self.zone)?;
        let (mut compiled_from, mut items) = (None, Vec::new());
        for (ticks, pattern) in ticks.as_primitive::<Int64Type>().iter().zip(patterns.as_string::<i32>()) {
            // PostgreSQL makes NULL of an empty template.
            let pattern = pattern.filter(|pattern| !pattern.is_empty() || self.language != Language::Postgres);
            let (Some(ticks), Some(pattern)) = (ticks, pattern) else {
                texts.append_null();
                continue;
            };
            if compiled_from != Some(pattern) {
                items = self.compile(pattern, values.data_type())?;
                compiled_from = Some(pattern);
            }
            let local = match is_zoned {
                true => {
                    zone.offset_at(ticks, unit).ok().map(|offset_seconds| LocalZone { name: self.zone, offset_seconds })
                }
                false => Some(LocalZone::default()),
            };
            let written = time_at(ticks, unit).zip(local).and_then(|(time, local)| {
                let time = time.checked_add_signed(TimeDelta::seconds(local.offset_seconds.into()))?;
                items.iter().try_for_each(|item| item.write(time, local, &mut texts).ok())
            });
            written.ok_or_else(|| exec_datafusion_err!("{}(): a year is out of range 1 to 9999", self.name()))?;
            // The items wrote into the builder's open value, and appending nothing closes it.
            texts.append_value("");
        }
        Ok(ColumnarValue::Array(Arc::new(texts.finish())))
    }
}

/// Converts ticks to a time in UTC.
fn time_at(ticks: i64, unit: TimeUnit) -> Option<NaiveDateTime> {
    let time = match unit {
        TimeUnit::Second => DateTime::from_timestamp_secs(ticks),
        TimeUnit::Millisecond => DateTime::from_timestamp_millis(ticks),
        TimeUnit::Microsecond => DateTime::from_timestamp_micros(ticks),
        TimeUnit::Nanosecond => Some(DateTime::from_timestamp_nanos(ticks)),
    };
    time.map(|time| time.naive_utc())
}
