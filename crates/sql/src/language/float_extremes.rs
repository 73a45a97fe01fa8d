//! `least` and `greatest` of floats, which give one of their arguments unchanged: of those that are equal, the first.
//!
//! DataFusion's rank floats by their bits, so their arguments must be [normalised](crate::semantics::floats), and a zero
//! would lose its sign.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::compute::{binary, cast};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use super::kernel::kernel;
use crate::semantics::rewrite::rewrite_plan;

/// This must run after coercion. The calls keep their names, by which estimates find their bounds.
pub(super) fn keep_signs(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, |expr, schema| match &expr {
        Expr::ScalarFunction(call)
            if matches!(call.name(), "least" | "greatest")
                && let Ok(float @ (DataType::Float32 | DataType::Float64)) = expr.get_type(schema) =>
        {
            let wanted = if call.name() == "least" { Ordering::Less } else { Ordering::Greater };
            Ok(kernel(call.name(), float, move |floats| extremes(floats, wanted)).call(call.args.clone()))
        }
        _ => Ok(expr),
    })
}

fn extremes(arguments: &[ArrayRef], wanted: Ordering) -> Result<ArrayRef> {
    let doubles = |floats| cast(floats, &DataType::Float64).map(|it| it.as_primitive::<Float64Type>().clone());
    let choose = |best: f64, next: f64| {
        let order = next.partial_cmp(&best).unwrap_or_else(|| next.is_nan().cmp(&best.is_nan()));
        if order == wanted { next } else { best }
    };
    let mut best: Float64Array = doubles(&arguments[0])?;
    for next in &arguments[1..] {
        let next = doubles(next)?;
        best = match best.null_count() + next.null_count() {
            0 => binary(&best, &next, choose)?,
            _ => best.iter().zip(&next).map(|(best, next)| best.into_iter().chain(next).reduce(choose)).collect(),
        };
    }
    let best: ArrayRef = Arc::new(best);
    Ok(cast(&best, arguments[0].data_type())?)
}
