//! The casts that we carry out ourselves, because Arrow or the optimiser would give another value than SQL's.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, IntervalMonthDayNanoArray, ListArray, StringArray, StructArray,
    new_null_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::kernels::numeric::add;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Float32Type, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast, lit};
use firstlight_storage::tables::sql_type_name;

use super::casts::item_of;
use super::clocks;
use super::kernel::kernel;
use super::time_spellings::{Offset, dropped_fractions};
use super::times::INTERVAL;
use crate::semantics::rewrite::rewrite_plan;

/// Replaces those casts. This must run after type coercion, whose casts are no better than written ones.
pub(super) fn correct_casts(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, correct)
}

pub(super) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let is_try = matches!(expr, Expr::TryCast(_));
    let (Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })) = &mut expr else {
        return Ok(expr);
    };
    let (Ok(from), to) = (value.get_type(schema), field.data_type().clone()) else { return Ok(expr) };
    // A literal keeps its cast, so that a malformed one is reported when the query is planned.
    if let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = &**value {
        if is_local_time(&to) || is_instant(&to) {
            let offset = if is_instant(&to) { Offset::Applied } else { Offset::Dropped };
            **value = lit(offset.read(text)?.as_ref());
            return Ok(expr);
        }
        let is_plain = match to {
            DataType::Time32(_) | DataType::Time64(_) => clocks::time_of_day(text).map(|read| read == *text),
            DataType::Interval(_) => clocks::interval(text)
                .map(|read| read == *text && dropped_fractions(text) == IntervalMonthDayNano::ZERO),
            _ => Ok(false),
        };
        if is_plain.or_else(|error| if is_try { Ok(false) } else { Err(error) })? {
            return Ok(expr);
        }
    }
    let is_ours = match &to {
        // `arithmetic` has rounded the argument of these.
        _ if to.is_integer() => false,
        // The optimiser would drop this cast from a comparison, and so never find that its value is NULL.
        _ if to.is_decimal() => is_try,
        _ => differs_in_arrow(&from, &to),
    };
    Ok(if is_ours { own_cast(std::mem::take(value), to, is_try, Offset::Dropped) } else { expr })
}

/// A cast as a call of [`convert`], which the optimiser leaves alone.
pub(super) fn own_cast(value: Expr, to: DataType, is_try: bool, offset: Offset) -> Expr {
    let prefix = match offset {
        Offset::Dropped => "",
        Offset::Applied => "utc_",
        Offset::Refused => "local_",
    };
    let name = format!("{prefix}{}cast_to_{}", if is_try { "try_" } else { "" }, sql_type_name(&to).to_lowercase());
    let options = CastOptions { safe: is_try, ..CastOptions::default() };
    let function = kernel(name, to.clone(), move |values| Ok(convert(&values[0], &to, &options, offset)?));
    function.call(vec![value])
}

fn differs_in_arrow(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        _ if let (Some(from), Some(to)) = (item_of(from), item_of(to)) => differs_in_arrow(from, to),
        (DataType::Struct(from), DataType::Struct(to)) => {
            let mut namesakes = from.iter().filter_map(|from| Some((from, to.find(from.name())?.1)));
            namesakes.any(|(from, to)| differs_in_arrow(from.data_type(), to.data_type()))
        }
        (DataType::Float64, DataType::Float32) | (DataType::Decimal256(..), DataType::Float64) => true,
        (DataType::Time32(_) | DataType::Time64(_), _) if to.is_string() => true,
        (_, DataType::Time32(_) | DataType::Time64(_) | DataType::Duration(_) | &INTERVAL) => from.is_string(),
        _ if from.is_string() => is_local_time(to) || is_instant(to),
        _ => to.is_integer() && (from.is_floating() || from.is_decimal()),
    }
}

fn convert(values: &ArrayRef, to: &DataType, options: &CastOptions, offset: Offset) -> Result<ArrayRef, ArrowError> {
    let cast = |values: &dyn Array, to: &DataType| cast_with_options(values, to, options);
    match (values.data_type(), to) {
        (from, _) if !differs_in_arrow(from, to) => cast(values, to),
        _ if let Some(item) = item_of(to) => {
            cast(&map_items(values, |items| convert(items, item, options, offset))?, to)
        }
        (_, DataType::Struct(fields)) => {
            let members = fields.iter().map(|field| match values.as_struct().column_by_name(field.name()) {
                Some(member) => convert(member, field.data_type(), options, offset),
                None => Ok(new_null_array(field.data_type(), values.len())),
            });
            let members = members.collect::<Result<_, _>>()?;
            Ok(Arc::new(StructArray::try_new(fields.clone(), members, values.nulls().cloned())?))
        }
        (DataType::Time32(_) | DataType::Time64(_), _) => {
            let padded = cast(values, &DataType::Utf8)?;
            let texts = padded.as_string::<i32>().iter();
            let texts = texts.map(|text| text.map(without_padded_fraction));
            cast(&texts.collect::<StringArray>(), to)
        }
        // Arrow would divide by a power of ten that no float holds, and make 1.4999999999999998 of 1.5.
        (_, DataType::Float64) => cast(&cast(values, &DataType::Utf8)?, to),
        (_, DataType::Float32) => {
            let narrow = |value: f64| Some(value as f32).filter(|narrow| narrow.is_finite() == value.is_finite());
            let too_large = |value: f64| ArrowError::CastError(format!("{value:e} is too large for a FLOAT"));
            let values = values.as_primitive::<Float64Type>();
            Ok(Arc::new(match options.safe {
                true => values.unary_opt::<_, Float32Type>(narrow),
                false => values.try_unary(|value| narrow(value).ok_or_else(|| too_large(value)))?,
            }))
        }
        (_, &DataType::Duration(unit)) => {
            let intervals = convert(values, &INTERVAL, options, offset)?;
            let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
            let length = |interval| clocks::length_in(unit, interval);
            let misfit = || ArrowError::CastError("An INTERVAL is too long or too fine for those beside it".to_owned());
            let lengths: Int64Array = match options.safe {
                true => intervals.unary_opt(length),
                false => intervals.try_unary(|interval| length(interval).ok_or_else(misfit))?,
            };
            cast(&lengths, to)
        }
        (from, _) if from.is_string() => {
            let read = |text| match to {
                DataType::Time32(_) | DataType::Time64(_) => clocks::time_of_day(text),
                DataType::Interval(_) => clocks::interval(text),
                _ if is_instant(to) => Offset::Applied.read(text),
                _ => offset.read(text),
            };
            let written = cast(values, &DataType::Utf8)?;
            let texts = written.as_string::<i32>().iter().map(|text| match options.safe {
                true => Ok(text.and_then(|text| read(text).ok())),
                false => text.map(read).transpose(),
            });
            let texts = texts.collect::<Result<StringArray, _>>()?;
            if *to != INTERVAL {
                return cast(&texts, to);
            }
            let dropped = texts.iter().map(|text| text.map(dropped_fractions));
            add(&cast(&texts, to)?, &dropped.collect::<IntervalMonthDayNanoArray>())
        }
        // Casts to integers round: floats to even, and decimals away from zero.
        (from, _) if from.is_floating() => {
            let floats = cast(values, &DataType::Float64)?;
            cast(&floats.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even), to)
        }
        _ => cast(&cast(values, &DataType::Decimal128(38, 0))?, to),
    }
}

/// The same lists, of any kind, as plain lists of what `convert` makes of their items.
pub(super) fn map_items(
    lists: &ArrayRef,
    convert: impl FnOnce(&ArrayRef) -> Result<ArrayRef, ArrowError>,
) -> Result<ArrayRef, ArrowError> {
    let item = item_of(lists.data_type()).unwrap_or(lists.data_type());
    let lists = arrow::compute::cast(lists, &DataType::new_list(item.clone(), true))?;
    let (field, offsets, items, nulls) = lists.as_list::<i32>().clone().into_parts();
    // The items of a slice lie among those of other rows, which must neither cost time nor fail the cast.
    let (first, last) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
    let items = convert(&items.slice(first, last - first))?;
    let field = Arc::new(field.as_ref().clone().with_data_type(items.data_type().clone()));
    Ok(Arc::new(ListArray::try_new(field, OffsetBuffer::from_lengths(offsets.lengths()), items, nulls)?))
}

/// Arrow pads the fraction of a second to three, six or nine digits, and SQL does not.
pub(super) fn without_padded_fraction(time: &str) -> &str {
    if time.contains('.') { time.trim_end_matches('0') } else { time }
}

pub(super) fn is_instant(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(_)))
}

fn is_local_time(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Date64 | DataType::Timestamp(_, None))
}
