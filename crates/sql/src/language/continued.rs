//! Expands a table that a stream continues into the union of its history and the stream's table.
//!
//! Invariant: the cut-over alone decides which side a row is read from, so a record that both have counts once.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, SchemaRef, TimeUnit};
use datafusion::common::{Result, ScalarValue, TableReference};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableSource, cast, ident, lit};
use firstlight_model::api::Continuation;

use crate::semantics::CatalogTable;

/// A relation that the planner replaces by this plan.
pub(super) struct ContinuedTable(LogicalPlan);

impl ContinuedTable {
    /// It has the columns of `history`. One that the stream lacks is NULL after the cut-over.
    pub(super) fn new(
        history: Arc<CatalogTable>,
        live: Arc<CatalogTable>,
        continuation: &Continuation,
    ) -> Result<Self> {
        let time = continuation.time.clone().unwrap_or_default().to_lowercase();
        let cut_over = |table: &CatalogTable| {
            let instant = ScalarValue::TimestampMicrosecond(Some(continuation.cut_over.timestamp_micros()), None);
            instant.cast_to(table.schema.field_with_name(&time)?.data_type()).map(lit)
        };
        // Every record of a stream has a time, so a row with none can only be the history's.
        let before = ident(&time).lt(cut_over(&history)?).or(ident(&time).is_null());
        let after = ident(&time).gt_eq(cut_over(&live)?);
        let rows_of = |table: &Arc<CatalogTable>, condition: Expr| {
            let scan = LogicalPlanBuilder::scan(TableReference::bare(table.name.clone()), table.clone(), None)?;
            scan.filter(condition)?.project(history.schema.fields().iter().map(|field| column_of(table, field)))
        };
        rows_of(&history, before)?.union(rows_of(&live, after)?.build()?)?.build().map(ContinuedTable)
    }
}

/// One side's values for a column of the history.
fn column_of(side: &CatalogTable, field: &Field) -> Expr {
    let (name, mut data_type) = (field.name(), field.data_type().clone());
    // A stream's times have microseconds.
    if let DataType::Timestamp(unit, _) = &mut data_type {
        *unit = TimeUnit::Microsecond.max(*unit);
    }
    match side.schema.field_with_name(name) {
        Ok(own) if own.data_type() == &data_type => ident(name),
        own => cast(own.map_or(lit(ScalarValue::Null), |_| ident(name)), data_type).alias(name),
    }
}

impl TableSource for ContinuedTable {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.0))
    }
}
