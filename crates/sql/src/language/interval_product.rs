//! An interval times a number, with which dashboards make buckets of several minutes.
//!
//! As in PostgreSQL and DuckDB, a fraction of a month becomes days, at 30 to a month, and a fraction of a day becomes hours.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray};
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::kernel::kernel;
use super::times::INTERVAL;

#[derive(Debug)]
pub(super) struct IntervalProduct;

impl ExprPlanner for IntervalProduct {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if expr.op != BinaryOperator::Multiply {
            return Ok(PlannerResult::Original(expr));
        }
        let (interval, factor) = match (expr.left.get_type(schema), expr.right.get_type(schema)) {
            (Ok(DataType::Interval(_)), Ok(factor)) if factor.is_numeric() => (expr.left, expr.right),
            (Ok(factor), Ok(DataType::Interval(_))) if factor.is_numeric() => (expr.right, expr.left),
            _ => return Ok(PlannerResult::Original(expr)),
        };
        let arguments = vec![cast(interval, INTERVAL), cast(factor, DataType::Float64)];
        Ok(PlannerResult::Planned(kernel("multiply_interval", INTERVAL, products).call(arguments)))
    }
}

fn products(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let intervals = arguments[0].as_primitive::<IntervalMonthDayNanoType>();
    let products: IntervalMonthDayNanoArray =
        try_binary(intervals, arguments[1].as_primitive::<Float64Type>(), |interval, factor| {
            product(interval, factor)
                .ok_or_else(|| ArrowError::ComputeError(format!("an interval times {factor} is out of range")))
        })?;
    Ok(Arc::new(products))
}

fn product(interval: IntervalMonthDayNano, factor: f64) -> Option<IntervalMonthDayNano> {
    // A larger integer may have lost digits in becoming a float.
    let factor = Some(factor).filter(|factor| factor.abs() < 2_f64.powi(53))?;
    let months = f64::from(interval.months) * factor;
    let days = f64::from(interval.days) * factor + (months.fract() * 30e6).round() / 1e6;
    let spare_micros = (days.fract() * 86_400e6 + interval.nanoseconds as f64 / 1e3 * factor.fract()).round();
    let nanos = i128::from(interval.nanoseconds) * factor as i128 + spare_micros as i128 * 1_000;
    let [months, days] = [months, days].map(|count| i32::try_from(count as i64).ok());
    Some(IntervalMonthDayNano::new(months?, days?, nanos.try_into().ok()?))
}
