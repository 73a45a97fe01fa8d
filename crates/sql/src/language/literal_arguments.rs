//! Puts into the plan the cast by which a function reads a string literal as a time.
//!
//! DataFusion's coercion would convert such a literal on the spot, in UTC and by Arrow's rules, where the rules that correct
//! casts could not see it.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};

use super::times::constant_text;
use crate::semantics::rewrite::rewrite_plan;

/// This must run just before DataFusion's coercion.
pub(super) fn spell_out_casts(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, spell_out)
}

fn spell_out(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &mut expr else { return Ok(expr) };
    let Some(first_text) = call.args.iter().find_map(constant_text) else { return Ok(expr) };
    // A count since 1970 is of the instant that the text names, so its offset must not be dropped.
    if call.name().starts_with("epoch") || first_text.eq_ignore_ascii_case("epoch") {
        return Ok(expr);
    }
    let given: Result<Vec<_>> = call.args.iter().map(|argument| Ok(argument.to_field(schema)?.1)).collect();
    // Coercion reports a call that fits no signature.
    let wanted = given.and_then(|given| fields_with_udf(&given, &*call.func)).unwrap_or_default();
    for (argument, wanted) in call.args.iter_mut().zip(wanted) {
        if constant_text(argument).is_some() && matches!(wanted.data_type(), DataType::Date32 | DataType::Timestamp(..))
        {
            *argument = cast(std::mem::take(argument), wanted.data_type().clone());
        }
    }
    Ok(expr)
}
