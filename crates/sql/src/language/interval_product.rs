//! An interval times a number, with which dashboards make buckets. Arrow multiplies one only by a float on its right.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::builtins;

#[derive(Debug)]
pub(super) struct IntervalProduct;

impl ExprPlanner for IntervalProduct {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if expr.op != BinaryOperator::Multiply {
            return Ok(PlannerResult::Original(expr));
        }
        let is_exact = |number: &DataType| number.is_integer() || number.is_decimal();
        let (interval, factor) = match (expr.left.get_type(schema), expr.right.get_type(schema)) {
            (Ok(DataType::Interval(_)), Ok(factor)) if is_exact(&factor) => (expr.left, expr.right),
            (Ok(factor), Ok(DataType::Interval(_))) if factor.is_numeric() => (expr.right, expr.left),
            _ => return Ok(PlannerResult::Original(expr)),
        };
        // The optimiser would make a float of a product with zero.
        if factor.get_type(schema)?.is_integer() {
            return Ok(PlannerResult::Planned(builtins::whole_intervals().call(vec![factor, interval])));
        }
        Ok(PlannerResult::Planned(interval * cast(factor, DataType::Float64)))
    }
}
