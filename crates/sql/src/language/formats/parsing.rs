//! `to_timestamp` and `to_date` with one of PostgreSQL's templates, which is how Superset writes a time filter. A format
//! that has a `%` is chrono's, and is left to DataFusion.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, TimeUnit};
use chrono::NaiveDateTime;
use chrono::format::{ParseResult, Parsed, StrftimeItems};
use datafusion::common::{DFSchema, Result, exec_datafusion_err, plan_datafusion_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawScalarExpr};
use datafusion::logical_expr::{Expr, cast};

use super::items::{Field, Item, Name};
use super::{PATTERN_BYTES_MAX, postgres};
use crate::language::kernel::kernel;

#[derive(Debug)]
pub(in crate::language) struct TemplateParsing;

impl ExprPlanner for TemplateParsing {
    fn plan_scalar(&self, call: RawScalarExpr, _: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        if let (name @ ("to_timestamp" | "to_date"), [text, Expr::Literal(template, _)]) =
            (call.func.name(), &call.args[..])
            && let Some(Some(template)) = template.try_as_str()
            && !template.contains('%')
        {
            let format = chrono_format(template).ok_or_else(|| {
                plan_datafusion_err!(
                    "This template is not supported by {name}(). It reads YYYY, MM, Mon, Month, DD, HH24, HH12, AM, \
                     MI, SS, MS and US"
                )
            })?;
            let (label, template) = (format!("{name} '{template}'"), template.to_owned());
            let parse = move |texts: &[ArrayRef]| parse_all(&texts[0], &format, &template);
            let parse = kernel(label, DataType::Timestamp(TimeUnit::Microsecond, None), parse);
            let time = parse.call(vec![cast(text.clone(), DataType::Utf8)]);
            return Ok(PlannerResult::Planned(if name == "to_date" { cast(time, DataType::Date32) } else { time }));
        }
        Ok(PlannerResult::Original(call))
    }
}

fn chrono_format(template: &str) -> Option<String> {
    let specifier = |item: Item| {
        Some(String::from(match item {
            Item::Text(letter) => return Some(letter.to_string()),
            Item::Number(Field::Year, _) => "%Y",
            Item::Number(Field::Month, _) => "%m",
            Item::Name(Name::Month, ..) => "%B",
            Item::Number(Field::Day, _) => "%d",
            Item::Number(Field::HourFromZero(24), _) => "%H",
            Item::Number(Field::HourFromOne(12), _) => "%I",
            Item::Name(Name::Meridiem, ..) => "%p",
            Item::Number(Field::Minute, _) => "%M",
            Item::Number(Field::Second, _) => "%S",
            Item::Fraction(3) => "%3f",
            Item::Fraction(6) => "%6f",
            _ => return None,
        }))
    };
    let items = (template.len() <= PATTERN_BYTES_MAX).then(|| postgres::compile(template).ok())??;
    items.into_iter().map(specifier).collect()
}

fn parse_all(texts: &ArrayRef, format: &str, template: &str) -> Result<ArrayRef> {
    let micros = |text: &str| match parse(text, format) {
        Ok(time) => Ok(time.and_utc().timestamp_micros()),
        Err(why) => Err(exec_datafusion_err!("Error parsing '{text}' as '{template}': {why}")),
    };
    let times = texts.as_string::<i32>().iter().map(|text| text.map(micros).transpose());
    Ok(Arc::new(times.collect::<Result<TimestampMicrosecondArray>>()?))
}

fn parse(text: &str, format: &str) -> ParseResult<NaiveDateTime> {
    let mut parsed = Parsed::new();
    chrono::format::parse(&mut parsed, text.trim(), StrftimeItems::new(format))?;
    // These are the defaults. Each call fails, and changes nothing, if the text has given that field.
    let _ = (parsed.set_month(1), parsed.set_day(1), parsed.set_ampm(false), parsed.set_hour12(12));
    let _ = parsed.set_minute(0);
    parsed.to_naive_datetime_with_offset(0)
}
