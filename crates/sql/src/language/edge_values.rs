//! Functions of DataFusion's that differ from DuckDB's, or else from PostgreSQL's, only for a few values.

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::compute::nullif;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast, lit, try_cast, when};

use super::arithmetic::round_to_whole;
use super::kernel::kernel;
use crate::semantics::rewrite::rewrite_plan;

/// This must run after coercion. It changes no expression's type.
pub(super) fn correct_calls(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, correct)
}

fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &mut expr else { return Ok(expr) };
    match (call.func.name(), &mut call.args[..]) {
        // DataFusion leaves out the padding, without which other decoders refuse the text.
        ("encode", [_, format]) => {
            let asked = cast(std::mem::take(format), DataType::Utf8);
            *format = when(asked.clone().eq(lit("base64")), lit("base64pad")).otherwise(asked)?;
        }
        // DataFusion would add the cast only after ours have been corrected.
        (name @ ("cast_to_type" | "try_cast_to_type"), [value, model]) => {
            let wanted = model.get_type(schema)?;
            if wanted.is_integer() {
                if value.get_type(schema)?.is_floating() {
                    *value = cast(std::mem::take(value), DataType::Float64);
                }
                round_to_whole(value, schema);
            }
            let convert = if name == "cast_to_type" { cast } else { try_cast };
            return Ok(convert(std::mem::take(value), wanted));
        }
        ("regexp_like" | "regexp_match", [_, _, flags]) if flags.nullable(schema)? => {
            return when(flags.clone().is_not_null(), expr).end();
        }
        ("array_ndims", [list]) => make_null(list, schema, "unless_empty", |items| items.is_empty())?,
        ("array_to_string", [list, _]) => {
            make_null(list, schema, "unless_all_null", |items| {
                !items.is_empty() && items.logical_null_count() == items.len()
            })?;
        }
        _ => {}
    }
    Ok(expr)
}

/// Makes `list` NULL wherever its items pass the test.
fn make_null(list: &mut Expr, schema: &DFSchema, name: &str, test: fn(&ArrayRef) -> bool) -> Result<()> {
    if let own @ DataType::List(_) = list.get_type(schema)? {
        let function = kernel(name, own, move |lists| {
            let outcomes = lists[0].as_list::<i32>().iter().map(|items| items.as_ref().map(test));
            Ok(nullif(&lists[0], &outcomes.collect::<BooleanArray>())?)
        });
        *list = function.call(vec![std::mem::take(list)]);
    }
    Ok(())
}
