//! Fits the casts among the operands of `*` and `/` to their use, once their types are known.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::{ALONE, DIVIDED, MULTIPLIED, function, is_spelled_out};
use crate::language::common_type::widen_decimal;

/// A product's scale is the sum of its factors'. Above this one, too few digits are left before the point.
const PRODUCT_SCALE_MAX: i8 = 28;
/// The same for a decimal of 76 digits.
const WIDE_PRODUCT_SCALE_MAX: i8 = 50;

#[derive(Debug)]
pub(in crate::language) struct Operators;

impl ExprPlanner for Operators {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let RawBinaryExpr { op, left, right } = expr;
        let mut sides = [left, right];
        let is_too_fine = |sides: &[Expr; 2]| match sides.each_ref().map(|side| side.get_type(schema)) {
            [Ok(DataType::Decimal128(_, left)), Ok(DataType::Decimal128(_, right))] => left + right > PRODUCT_SCALE_MAX,
            [
                Ok(DataType::Decimal128(_, left) | DataType::Decimal256(_, left)),
                Ok(DataType::Decimal128(_, right) | DataType::Decimal256(_, right)),
            ] => left.saturating_add(right) > WIDE_PRODUCT_SCALE_MAX,
            _ => false,
        };
        match op {
            // A quotient is a float, so a float need not fit any scale.
            BinaryOperator::Divide => {
                sides = sides.map(|side| match operand_of(&side) {
                    Some(float) if has_type(float, schema, DataType::is_floating) => {
                        function(DIVIDED).call(vec![float.clone()])
                    }
                    _ => side,
                });
            }
            BinaryOperator::Multiply if sides.iter().any(has_cast) && is_too_fine(&sides) => {
                sides = sides.map(|side| without_padding(side, schema));
                if is_too_fine(&sides) {
                    let [left, right] = sides;
                    sides = [narrowed(left, schema)?, narrowed(right, schema)?];
                }
            }
            _ => {}
        }
        let types = sides.each_ref().map(|side| side.get_type(schema).unwrap_or(DataType::Null));
        sides.iter_mut().zip(&types).for_each(|(side, own)| widen_decimal(side, own, &types));
        let [left, right] = sides;
        Ok(PlannerResult::Original(RawBinaryExpr { op, left, right }))
    }
}

/// What `expr` casts to a `numeric`, if it is such a cast.
fn operand_of(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == ALONE => call.args.first(),
        _ => None,
    }
}

fn has_cast(expr: &Expr) -> bool {
    expr.exists(|part| Ok(operand_of(part).is_some())).unwrap_or(false)
}

fn has_type(expr: &Expr, schema: &DFSchema, is_wanted: fn(&DataType) -> bool) -> bool {
    expr.get_type(schema).is_ok_and(|found| is_wanted(&found))
}

/// `factor` with its operand's own scale, if it is a cast that only adds zeros to an integer or a decimal.
fn without_padding(factor: Expr, schema: &DFSchema) -> Expr {
    let operand = if let Expr::Cast(cast) = &factor { Some(&*cast.expr) } else { operand_of(&factor) };
    let (Some(operand), Ok(DataType::Decimal128(DECIMAL128_MAX_PRECISION, padded))) =
        (operand, factor.get_type(schema))
    else {
        return factor;
    };
    let scale = match operand.get_type(schema) {
        Ok(DataType::Decimal128(_, scale)) if scale <= padded => scale,
        Ok(other) if other.is_integer() => 0,
        _ => return factor,
    };
    datafusion::logical_expr::cast(operand.clone(), DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale))
}

/// `factor` with fewer places for each float or text that is cast in it.
fn narrowed(factor: Expr, schema: &DFSchema) -> Result<Expr> {
    let narrowed = factor.transform_up(|part| match operand_of(&part) {
        Some(operand) if has_type(operand, schema, is_spelled_out) => {
            Ok(Transformed::yes(function(MULTIPLIED).call(vec![operand.clone()])))
        }
        _ => Ok(Transformed::no(part)),
    });
    Ok(narrowed?.data)
}
