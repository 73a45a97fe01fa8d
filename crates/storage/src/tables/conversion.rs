//! Converts a value of a Parquet file or a partition folder to its column's type.
//!
//! Invariant: a value that the type cannot hold is an error, and never becomes another value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Date32Array, ListArray, MapArray, StructArray, new_null_array};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type};
use arrow::error::ArrowError;

use super::text::parse_integer;
use super::types::counterpart;

/// A float tells apart all decimals of so many digits.
const FLOAT_DIGITS: u8 = 15;

/// Like a cast that fails on overflow, but it also fails rather than drop the fraction of a number or make it infinite.
/// Text is read as a date in the way that it is in a text file. A struct's members are matched by name, and those that
/// it lacks are null.
pub fn cast_strictly(array: &ArrayRef, wanted: &DataType) -> Result<ArrayRef, ArrowError> {
    let nulls = array.nulls().cloned();
    Ok(match (array.data_type(), wanted) {
        (stored, _) if stored == wanted => array.clone(),
        _ if array.logical_null_count() == array.len() => new_null_array(wanted, array.len()),
        (DataType::Struct(stored), DataType::Struct(fields)) => {
            let members = fields.iter().map(|field| match counterpart(field, fields, stored) {
                Some(position) => cast_strictly(array.as_struct().column(position), field.data_type()),
                None => Ok(new_null_array(field.data_type(), array.len())),
            });
            Arc::new(StructArray::try_new(fields.clone(), members.collect::<Result<_, _>>()?, nulls)?)
        }
        (DataType::List(_), DataType::List(item)) => {
            let list = array.as_list::<i32>();
            let items = cast_strictly(list.values(), item.data_type())?;
            Arc::new(ListArray::try_new(item.clone(), list.offsets().clone(), items, nulls)?)
        }
        (DataType::Map(..), DataType::Map(entry, is_sorted)) if let DataType::Struct(pair) = entry.data_type() => {
            let map = array.as_map();
            let halves = map.entries().columns().iter().zip(pair).map(|(half, it)| cast_strictly(half, it.data_type()));
            let entries = StructArray::try_new(pair.clone(), halves.collect::<Result<_, _>>()?, None)?;
            Arc::new(MapArray::try_new(entry.clone(), map.offsets().clone(), entries, nulls, *is_sorted)?)
        }
        _ => cast_flat(array, wanted)?,
    })
}

fn cast_flat(array: &ArrayRef, wanted: &DataType) -> Result<ArrayRef, ArrowError> {
    let stored = match array.data_type() {
        DataType::Dictionary(_, values) => values,
        stored => stored,
    };
    if (stored, wanted) == (&DataType::Utf8, &DataType::Date32) {
        return written_days(&cast(array, stored)?);
    }
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let converted = cast_with_options(array, wanted, &strictly)?;
    if matches!((stored, wanted), (DataType::Float64 | DataType::Utf8, DataType::Float32)) {
        let (wide, narrow) = (cast(array, &DataType::Float64)?, converted.as_primitive::<Float32Type>());
        let mut pairs = wide.as_primitive::<Float64Type>().iter().flatten().zip(narrow.iter().flatten());
        if pairs.any(|(wide, narrow)| wide.is_finite() && narrow.is_infinite()) {
            return Err(ArrowError::CastError("it is too large".to_owned()));
        }
    }
    let has_fraction = match stored {
        _ if !wanted.is_integer() => false,
        _ if stored.is_floating() => {
            let floats = cast_with_options(array, &DataType::Float64, &strictly)?;
            floats.as_primitive::<Float64Type>().iter().flatten().any(|value| value.fract() != 0.0)
        }
        _ => stored.is_decimal() && &cast_with_options(&converted, stored, &strictly)? != array,
    };
    if has_fraction { Err(ArrowError::CastError("it is not a whole number".to_owned())) } else { Ok(converted) }
}

/// Arrow's cast would give the day in UTC of a time that has an offset.
fn written_days(texts: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let day = |text: &str| {
        let day = parse_integer(&DataType::Date32, text.trim_ascii()).and_then(|day| i32::try_from(day).ok());
        day.ok_or_else(|| ArrowError::CastError(format!("{text:?} is not a date")))
    };
    let days = texts.as_string::<i32>().iter().map(|text| text.map(day).transpose());
    Ok(Arc::new(days.collect::<Result<Date32Array, _>>()?))
}

/// Fails if an integer or a decimal would be rounded by becoming a float, as it does when another file has floats in its column.
pub fn check_integers_kept(array: &ArrayRef, wanted: &DataType) -> Result<(), ArrowError> {
    match (array.data_type(), wanted) {
        (DataType::Int64 | DataType::UInt64, DataType::Float64) => {}
        (&DataType::Decimal128(precision, scale), DataType::Float64) if precision > FLOAT_DIGITS => {
            let decimals = array.as_primitive::<Decimal128Type>();
            return match decimals.iter().position(|it| it.is_some_and(|it| !float_holds(it, scale))) {
                Some(row) => Err(rounded(decimals.value_as_string(row))),
                None => Ok(()),
            };
        }
        (DataType::List(_), DataType::List(item)) => {
            return check_integers_kept(array.as_list::<i32>().values(), item.data_type());
        }
        (DataType::Struct(stored), DataType::Struct(fields)) => {
            let mut members = fields.iter().filter_map(|field| Some((counterpart(field, fields, stored)?, field)));
            return members
                .try_for_each(|(at, field)| check_integers_kept(array.as_struct().column(at), field.data_type()));
        }
        (DataType::Map(..), DataType::Map(entry, _)) if let DataType::Struct(pair) = entry.data_type() => {
            let mut halves = array.as_map().entries().columns().iter().zip(pair);
            return halves.try_for_each(|(half, field)| check_integers_kept(half, field.data_type()));
        }
        _ => return Ok(()),
    }
    let integers = cast(array, &DataType::Decimal128(20, 0))?;
    match integers.as_primitive::<Decimal128Type>().iter().flatten().find(|&it| it as f64 as i128 != it) {
        Some(integer) => Err(rounded(integer.to_string())),
        None => Ok(()),
    }
}

/// Whether the nearest float stands for this decimal and no other.
fn float_holds(unscaled: i128, scale: i8) -> bool {
    if unscaled.unsigned_abs() < 10_u128.pow(FLOAT_DIGITS.into()) || scale == 0 && unscaled as f64 as i128 == unscaled {
        return true;
    }
    let digits = unscaled.unsigned_abs().to_string();
    let shortest = format!("{digits}e{}", -scale).parse::<f64>().map(|float| format!("{float:e}").replace('.', ""));
    shortest.is_ok_and(|it| it.split('e').next() == Some(digits.trim_end_matches('0')))
}

fn rounded(number: String) -> ArrowError {
    ArrowError::CastError(format!("other files have floats, which cannot hold {number}"))
}

/// Whether one type is a number and the other a time. Arrow would convert between them by a unit that nobody chose.
pub fn needs_a_unit(a: &DataType, b: &DataType) -> bool {
    (a.is_numeric() && b.is_temporal()) || (a.is_temporal() && b.is_numeric())
}
