//! A timestamp as text is `2026-12-30 08:00:00.25`, and an instant is that in UTC with `+00`, as in DuckDB and PostgreSQL.
//!
//! Arrow would write a `T`, pad the fraction, and keep an instant's own zone. Such text sorts after any that has a space.
//!
//! Invariant: no cast to text is left a timestamp to convert, at any depth of lists and structs.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringBuilder, StructArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast};

use super::casts::item_of;
use super::common_type::with_leaf;
use super::conversion::{map_items, without_padded_fraction};
use super::kernel::kernel;
use crate::semantics::rewrite::rewrite_expressions;

/// Writes out the timestamps that are about to be cast to text. This must run after type coercion has added its casts.
pub(super) fn correct_casts(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(plan.transform_up_with_subqueries(|node| rewrite_expressions(node, correct).map(Transformed::yes))?.data)
}

fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
    let (to, value) = match &mut expr {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            (field.data_type().clone(), &mut **expr)
        }
        // These convert their first argument with no cast in the plan.
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            ("array_to_string", [list, ..]) => (with_leaf(&type_of(list), DataType::Utf8), list),
            ("cast_to_type" | "try_cast_to_type", [value, model]) => (type_of(model), value),
            _ => return Ok(expr),
        },
        Expr::WindowFunction(call) => match (call.fun.name(), &mut call.params.args[..]) {
            ("lag" | "lead", [value, _, default]) => (type_of(value), default),
            _ => return Ok(expr),
        },
        _ => return Ok(expr),
    };
    let from = type_of(value);
    let written = written_type(&from, &to);
    if written != from {
        let function = kernel("timestamps_as_text", written.clone(), move |values| Ok(write(&values[0], &written)?));
        *value = function.call(vec![std::mem::take(value)]);
    }
    Ok(expr)
}

/// The type `from`, with text in place of each timestamp that a cast to `to` makes text of.
fn written_type(from: &DataType, to: &DataType) -> DataType {
    match (from, to) {
        (DataType::Timestamp(..), _) if to.is_string() => DataType::Utf8,
        (DataType::Struct(members), DataType::Struct(targets)) => {
            let members = members.iter().map(|member| match targets.find(member.name()) {
                Some((_, to)) => Field::clone(member).with_data_type(written_type(member.data_type(), to.data_type())),
                None => Field::clone(member),
            });
            DataType::Struct(members.collect())
        }
        _ if let (Some(item), Some(to)) = (item_of(from), item_of(to)) => {
            let written = written_type(item, to);
            if written == *item { from.clone() } else { DataType::new_list(written, true) }
        }
        _ => from.clone(),
    }
}

/// Converts `values` to their [`written_type`].
fn write(values: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    match (values.data_type(), to) {
        (from, _) if from == to => Ok(values.clone()),
        (DataType::Timestamp(unit, zone), _) => {
            let in_utc = cast(values, &DataType::Timestamp(*unit, None))?;
            write_timestamps(&in_utc, if zone.is_some() { "+00" } else { "" })
        }
        (_, DataType::List(item)) => map_items(values, |items| write(items, item.data_type())),
        (_, DataType::Struct(fields)) => {
            let members = values.as_struct().columns().iter().zip(fields);
            let members = members.map(|(member, field)| write(member, field.data_type())).collect::<Result<_, _>>()?;
            Ok(Arc::new(StructArray::try_new(fields.clone(), members, values.nulls().cloned())?))
        }
        _ => cast(values, to),
    }
}

fn write_timestamps(times: &ArrayRef, offset: &str) -> Result<ArrayRef, ArrowError> {
    let options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%d %H:%M:%S%.f")).with_display_error(false);
    let formatter = ArrayFormatter::try_new(times, &options)?;
    let (mut texts, mut text) = (StringBuilder::new(), String::new());
    for row in 0..times.len() {
        text.clear();
        formatter.value(row).write(&mut text)?;
        text.truncate(without_padded_fraction(&text).len());
        text += offset;
        texts.append_option(times.is_valid(row).then_some(&text));
    }
    Ok(Arc::new(texts.finish()))
}
