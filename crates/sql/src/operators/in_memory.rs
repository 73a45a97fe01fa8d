//! Rows that are already in memory, as the leaf of a plan.

use std::any::Any;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::{LogicalPlan, TableScan, TableScanBuilder, TableSource};

use super::RowBatch;
use crate::error::Result;

struct InMemoryRows(RowBatch);

impl TableSource for InMemoryRows {
    fn schema(&self) -> SchemaRef {
        Arc::new(Schema::empty())
    }
}

/// A plan that gives these decoded `rows`, without what they carry.
pub(crate) fn scan_of(rows: RowBatch, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let source = Arc::new(InMemoryRows(RowBatch::new(rows.columns, rows.count)));
    let scan = TableScanBuilder::new("rows", source).build()?;
    Ok(LogicalPlan::TableScan(TableScan { projected_schema: schema.clone(), ..scan }))
}

/// The rows of `plan`, if [`scan_of`] made it.
pub(super) fn rows_in(plan: &LogicalPlan) -> Option<&RowBatch> {
    let LogicalPlan::TableScan(scan) = plan else { return None };
    (&*scan.source as &dyn Any).downcast_ref().map(|InMemoryRows(rows)| rows)
}
