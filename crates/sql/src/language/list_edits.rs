//! `array_remove` and `array_replace` with PostgreSQL's meaning: they change every match, and a NULL matches a NULL.
//!
//! DuckDB has neither. DataFusion's change only the first match, and give NULL when they are to remove NULL.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, ListArray, make_comparator};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, take};
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use super::casts::item_of;
use super::catalog::FUNCTIONS;
use super::kernel::kernel;
use crate::semantics::rewrite::rewrite_plan;

/// This must run after coercion, which gives the list's items and the other arguments one type.
pub(super) fn change_every_match(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, |expr: Expr, schema: &DFSchema| {
        let Expr::ScalarFunction(call) = &expr else { return Ok(expr) };
        let name = match call.name() {
            "array_remove" | "array_remove_all" => "array_remove_all",
            "array_replace" => return Ok(FUNCTIONS.scalar["array_replace_all"].call(call.args.clone())),
            _ => return Ok(expr),
        };
        let own = expr.get_type(schema)?;
        let Some(item) = item_of(&own) else { return Ok(expr) };
        let list = DataType::new_list(item.clone(), true);
        let arguments = call.args.iter().zip([&list, item]).map(|(it, wanted)| it.clone().cast_to(wanted, schema));
        kernel(name, list.clone(), remove).call(arguments.collect::<Result<_>>()?).cast_to(&own, schema)
    })
}

fn remove(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let (field, offsets, items, nulls) = arguments[0].as_list::<i32>().clone().into_parts();
    let compare = make_comparator(&items, &arguments[1], SortOptions::default())?;
    let mut kept = Vec::new();
    let lengths = offsets.windows(2).enumerate().map(|(row, ends)| {
        let before = kept.len();
        kept.extend((ends[0]..ends[1]).filter(|&item| compare(item as usize, row).is_ne()));
        kept.len() - before
    });
    let offsets = OffsetBuffer::from_lengths(lengths);
    Ok(Arc::new(ListArray::try_new(field, offsets, take(&items, &Int32Array::from(kept), None)?, nulls)?))
}
