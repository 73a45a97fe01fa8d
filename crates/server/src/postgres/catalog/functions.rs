//! The functions of PostgreSQL's that a catalog query computes for each row, and that DataFusion lacks.
//!
//! Invariant: no result is large, since DataFusion's memory limit does not see inside a function.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray, StringArray};
use arrow::datatypes::DataType::{self, Int64, Utf8};
use arrow::datatypes::Int64Type;
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

use super::tables::reserved_words;
use crate::postgres::types::Type;

/// Tools make a series only to walk through an array, such as the search path.
const SERIES_LENGTH_MAX: i64 = 64;
const NAME_BYTES_MAX: usize = 1 << 10;

pub(super) fn own() -> [ScalarUDF; 3] {
    let function = |name, takes, returns, compute: fn(&[ArrayRef]) -> Result<ArrayRef>| {
        let call = move |arguments: &[ColumnarValue]| Ok(compute(&ColumnarValue::values_to_arrays(arguments)?)?.into());
        create_udf(name, takes, returns, Volatility::Immutable, Arc::new(call))
    };
    [
        function("format_type", vec![Int64, Int64], Utf8, format_type),
        function("quote_ident", vec![Utf8], Utf8, quote_ident),
        function("short_series", vec![Int64, Int64], DataType::new_list(Int64, true), short_series),
    ]
}

/// A type's name, from its OID and its modifier.
fn format_type(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let [oids, modifiers] = [0, 1].map(|index| arguments[index].as_primitive::<Int64Type>());
    let names = oids.iter().zip(modifiers).map(|(oid, modifier)| {
        let plain = Type::with_oid(oid?.try_into().ok()?)?;
        Some(Type { modifier: modifier.map_or(plain.modifier, |it| it as i32), ..plain }.long_name())
    });
    Ok(Arc::new(names.collect::<StringArray>()))
}

/// A name as a query must write it: in quotes, unless it is a plain word.
fn quote_ident(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let reserved = reserved_words();
    let written = |name: &str| {
        if name.len() > NAME_BYTES_MAX {
            return exec_err!("quote_ident() takes a name of up to {NAME_BYTES_MAX} bytes");
        }
        let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
            && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
            && !reserved.contains(name);
        Ok(if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) })
    };
    let names = arguments[0].as_string::<i32>().iter().map(|name| name.map(written).transpose());
    Ok(Arc::new(names.collect::<Result<StringArray>>()?))
}

/// The rows of `generate_series(first, last)`, as a list.
fn short_series(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let [firsts, lasts] = [0, 1].map(|index| arguments[index].as_primitive::<Int64Type>());
    let ends = Vec::from_iter(firsts.iter().zip(lasts).map(|(first, last)| first.zip(last)));
    if ends.iter().flatten().any(|(first, last)| last.saturating_sub(*first) >= SERIES_LENGTH_MAX) {
        return exec_err!("a series in a query of the catalog may have {SERIES_LENGTH_MAX} numbers at most");
    }
    let series = ends.into_iter().map(|ends| ends.map(|(first, last)| (first..=last).map(Some)));
    Ok(Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(series)))
}
