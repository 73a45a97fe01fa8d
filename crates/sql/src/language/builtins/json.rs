//! The JSON functions, over text. As in DuckDB, a path that leads nowhere gives NULL, and text that is not JSON is an error.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListBuilder, StringArray, StringBuilder};
use arrow::compute::{not, nullif};
use arrow::datatypes::Int64Type;
use datafusion::common::{Result, exec_datafusion_err};
use firstlight_compute::budget::check_or_unwind;
use firstlight_model::abridge;
use serde_json::value::RawValue;

use super::json_text::{Step, find, items, members, minified, steps_of, string_of};

/// How much of a text an error quotes.
const QUOTED_BYTES_MAX: usize = 80;

/// A document of this size takes long enough to read that a query should be able to stop after it.
const LONG_BYTES: usize = 1 << 16;

pub(super) fn extract(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(Arc::new(of_parts::<StringArray, _>(arguments, |part| part.map(minified))?))
}

pub(super) fn extract_string(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(Arc::new(of_parts::<StringArray, _>(arguments, |part| as_text(part?))?))
}

/// Trino's, which gives NULL for an object or an array.
pub(super) fn extract_scalar(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(Arc::new(of_parts::<StringArray, _>(arguments, |part| as_text(part.filter(is_scalar)?))?))
}

pub(super) fn value(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let value = |part: Option<&RawValue>| part.filter(|it| is_scalar(it) && it.get() != "null").map(minified);
    Ok(Arc::new(of_parts::<StringArray, _>(arguments, value)?))
}

pub(super) fn exists(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(Arc::new(of_parts::<BooleanArray, _>(arguments, |part| Some(part.is_some()))?))
}

pub(super) fn array_length(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(Arc::new(of_parts::<Int64Array, _>(arguments, |part| Some(items(part?).len() as i64))?))
}

pub(super) fn type_name(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let name = |part: &RawValue| match part.get().as_bytes()[0] {
        b'{' => "OBJECT",
        b'[' => "ARRAY",
        b'"' => "VARCHAR",
        b't' | b'f' => "BOOLEAN",
        b'n' => "NULL",
        _ if part.get().parse::<u64>().is_ok() => "UBIGINT",
        _ if part.get().parse::<i64>().is_ok() => "BIGINT",
        _ => "DOUBLE",
    };
    Ok(Arc::new(of_parts::<StringArray, _>(arguments, |part| part.map(name))?))
}

pub(super) fn keys(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let keys = |part: &RawValue| Vec::from_iter(members(part).iter().map(|(key, _)| Some(string_of(key).into_owned())));
    let mut lists = ListBuilder::new(StringBuilder::new());
    lists.extend(of_parts::<Vec<_>, _>(arguments, |part| part.map(keys))?);
    Ok(Arc::new(lists.finish()))
}

pub(super) fn is_valid(texts: &[ArrayRef]) -> Result<ArrayRef> {
    let is_valid = |text| serde_json::from_str::<&RawValue>(text).is_ok();
    Ok(Arc::new(BooleanArray::from_unary(texts[0].as_string::<i32>(), is_valid)))
}

/// The texts as they are, if all are JSON.
pub(super) fn checked(texts: &[ArrayRef]) -> Result<ArrayRef> {
    texts[0].as_string::<i32>().iter().flatten().try_for_each(|text| parse(text).map(drop))?;
    Ok(texts[0].clone())
}

/// The texts that are JSON, and NULL for the others.
pub(super) fn only_valid(texts: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(nullif(&texts[0], &not(is_valid(texts)?.as_boolean())?)?)
}

fn is_scalar(part: &&RawValue) -> bool {
    !part.get().starts_with(['{', '['])
}

fn as_text(part: &RawValue) -> Option<String> {
    match part.get() {
        "null" => None,
        text if text.starts_with('"') => Some(string_of(part).into_owned()),
        _ => Some(minified(part)),
    }
}

/// Collects what `read` makes of the part of each row's document that its path leads to. With no path, that is all of it.
fn of_parts<C: FromIterator<Option<T>>, T>(
    arguments: &[ArrayRef],
    read: impl Fn(Option<&RawValue>) -> Option<T>,
) -> Result<C> {
    let (paths, mut steps, mut steps_from) = (arguments.get(1), Vec::new(), None);
    let of_row = |(row, text): (usize, Option<&str>)| {
        let Some(text) = text.filter(|_| paths.is_none_or(|paths| paths.is_valid(row))) else { return Ok(None) };
        if let Some(indexes) = paths.and_then(|paths| paths.as_primitive_opt::<Int64Type>()) {
            steps = vec![Step::Index(indexes.value(row))];
        } else if let Some(path) = paths.map(|paths| paths.as_string::<i32>().value(row))
            && steps_from.replace(path) != Some(path)
        {
            steps = steps_of(path).ok_or_else(|| {
                exec_datafusion_err!(
                    "The JSON path '{}' is not supported. Write keys and indexes, as in '$.a.\"b c\"[0]'. For each item of \
                     an array, join to range(json_array_length(...))",
                    abridge(path.to_owned(), QUOTED_BYTES_MAX)
                )
            })?;
        }
        Ok(read(find(parse(text)?, &steps)))
    };
    arguments[0].as_string::<i32>().iter().enumerate().map(of_row).collect()
}

fn parse(text: &str) -> Result<&RawValue> {
    if text.len() > LONG_BYTES {
        check_or_unwind();
    }
    serde_json::from_str(text).map_err(|why| {
        let text = abridge(text.to_owned(), QUOTED_BYTES_MAX);
        exec_datafusion_err!("'{text}' is not JSON: {why}. To take such text as NULL, write TRY_CAST(x AS JSON)")
    })
}
