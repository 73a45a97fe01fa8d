//! `//`, which truncates the quotient of integers, divides any other numbers as floats, and fails on a divisor of zero.
//!
//! Invariant: the kind of division is chosen only once the operands' types are settled, and until then a stand-in holds
//! its place. Coercion may widen a set operation to fractions, or make integers of what DataFusion takes for decimals.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Decimal128Array, Float64Array};
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};

use super::casts::HUGEINT;
use super::common_type::need_hugeint;
use super::kernel::{kernel, stand_in};

/// A query cannot name this function, since its names are in lower case.
pub(super) const UNSETTLED: &str = "INTEGER_DIVISION";

/// Plans `left // right`, whose operands are numbers.
pub(super) fn plan(left: Expr, right: Expr, schema: &DFSchema) -> Result<Expr> {
    let likely_type = divide(left.clone(), right.clone(), schema)?.get_type(schema)?;
    Ok(stand_in(UNSETTLED, likely_type).call(vec![left, right]))
}

/// Replaces `expr` if it is the stand-in. Its operands must have been coerced.
pub(super) fn resolve(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match expr {
        Expr::ScalarFunction(mut call) if call.name() == UNSETTLED => {
            divide(call.args.remove(0), call.args.remove(0), schema)
        }
        other => Ok(other),
    }
}

fn divide(left: Expr, right: Expr, schema: &DFSchema) -> Result<Expr> {
    let types = [left.get_type(schema)?, right.get_type(schema)?];
    if types.iter().all(DataType::is_integer) && !need_hugeint(&types.each_ref()) {
        return Ok(left / right);
    }
    // DataFusion would divide these as decimals, which keeps a fraction and may overflow.
    if types.iter().all(|it| it.is_integer() || *it == HUGEINT) {
        let operands = vec![cast(left, HUGEINT), cast(right, HUGEINT)];
        return Ok(kernel("whole_quotient", HUGEINT, whole_quotients).call(operands));
    }
    // Estimates have closer bounds for an operator than for a call.
    let cannot_fail =
        right.as_literal().is_some_and(|it| ScalarValue::new_zero(&types[1]).is_ok_and(|zero| zero != *it));
    let [left, right] = [left, right].map(|operand| cast(operand, DataType::Float64));
    Ok(if cannot_fail {
        left / right
    } else {
        kernel("quotient", DataType::Float64, quotients).call(vec![left, right])
    })
}

fn whole_quotients(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let [left, right] = [0, 1].map(|place| operands[place].as_primitive::<Decimal128Type>());
    let quotients: Decimal128Array = try_binary(left, right, i128::div_checked)?;
    Ok(Arc::new(quotients.with_data_type(HUGEINT)))
}

fn quotients(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let [left, right] = [0, 1].map(|place| operands[place].as_primitive::<Float64Type>());
    let quotients: Float64Array = try_binary(left, right, f64::div_checked)?;
    Ok(Arc::new(quotients))
}
