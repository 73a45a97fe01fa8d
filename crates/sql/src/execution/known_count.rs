//! Early answers to `SELECT count(*) FROM t`, whose result the table's index already holds.
//!
//! The job still reads the table, so that its final answer has been counted like any other.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::logical_expr::Expr;
use firstlight_compute::ArrowRows;
use firstlight_compute::aggregate::Function;
use firstlight_model::api::Column;

use crate::analysis::intervals::IntervalAnalysis;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::{Grouping, RowBatch};
use crate::semantics::function_of;

/// The table's rows, if the query's aggregate does nothing but count them all. The index of a text table has only bytes.
pub(super) fn of(split: &PlanSplit) -> Option<u64> {
    let node = split.grouping.as_ref()?;
    let counts_rows = |call: &Expr| match call.clone().unalias_nested().data {
        Expr::AggregateFunction(call) => {
            call.params.filter.is_none() && matches!(function_of(&call), Ok((Function::Count, [])))
        }
        _ => false,
    };
    let is_known = node.group_expr.is_empty() && node.aggr_expr.iter().all(counts_rows) && split.maps_every_row();
    (is_known && !split.has_whole_rows && split.path.is_weighed_in_rows()).then(|| split.path.table_rows())
}

/// The aggregate's one row.
pub(super) fn group(grouping: &Grouping, count: u64) -> RowBatch {
    let count: ArrayRef = Arc::new(Int64Array::from(vec![count as i64]));
    RowBatch::new(vec![count; grouping.aggregation.functions().len()], 1)
}

/// Intervals of no width, for the numbers that would otherwise be estimated.
pub(super) fn intervals(columns: &[Column], analysis: &IntervalAnalysis, rows: &RowBatch) -> Result<ArrowRows> {
    let mut numbers = Vec::new();
    for (column, values) in columns.iter().zip(&rows.columns) {
        if values.data_type().is_numeric() && analysis.estimated().any(|name| name == column.name) {
            numbers.push((column.name.as_str(), cast(values, &DataType::Float64)?));
        }
    }
    let bounds = numbers.iter().map(|(name, values)| (*name, [values.as_primitive::<Float64Type>(); 2]));
    Ok(ArrowRows::intervals(&Vec::from_iter(bounds), rows.count)?)
}
