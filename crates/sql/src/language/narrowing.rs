//! Keeps a cast to a narrower decimal in a comparison. The simplifier would compare the value before the cast, and so
//! never find that it does not fit.
//!
//! Other rules move casts into comparisons, so this runs before each round of the simplifier. Elsewhere a cast stays a
//! cast, which the bounds of estimates can see through.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan};

use super::conversion::own_cast;
use super::time_spellings::Offset;
use crate::semantics::rewrite::rewrite_expressions;

pub(super) fn keep_casts(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let casts_to_decimal = |part: &Expr| Ok(matches!(part, Expr::Cast(it) if it.field.data_type().is_decimal()));
    if !node.expressions().iter().any(|expr| expr.exists(casts_to_decimal).unwrap_or(false)) {
        return Ok(Transformed::no(node));
    }
    rewrite_expressions(node, keep_in_comparison).map(Transformed::yes)
}

fn keep_in_comparison(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => {
            keep(left, schema);
            keep(right, schema);
        }
        Expr::Between(between) => keep(&mut between.expr, schema),
        Expr::InList(list) => keep(&mut list.expr, schema),
        _ => {}
    }
    Ok(expr)
}

fn keep(operand: &mut Expr, schema: &DFSchema) {
    let Expr::Cast(Cast { expr: value, field }) = operand else { return };
    keep(value, schema);
    let to = field.data_type();
    if to.is_decimal()
        && value.any_column_refs()
        && value.get_type(schema).is_ok_and(|from| whole_digits(&from) > whole_digits(to))
    {
        *operand = own_cast(std::mem::take(value), to.clone(), false, Offset::Dropped);
    }
}

/// The most digits that an integer or a decimal has before its point, or 0 for any other type.
fn whole_digits(data_type: &DataType) -> i16 {
    use DataType::*;
    match *data_type {
        Int8 | UInt8 => 3,
        Int16 | UInt16 => 5,
        Int32 | UInt32 => 10,
        Int64 => 19,
        UInt64 => 20,
        Decimal128(digits, scale) | Decimal256(digits, scale) => i16::from(digits) - i16::from(scale),
        _ => 0,
    }
}
