//! Expands a table that a stream continues into the union of its history and the stream's table.
//!
//! Invariant: the cut-over alone decides which side a row is read from, so a record that both have counts once. And a
//! value keeps its meaning in the history's type, whatever the query's zone, or else the query fails.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, SchemaRef, TimeUnit};
use datafusion::common::{Result, ScalarValue, TableReference, exec_datafusion_err};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, TableSource, cast, ident, lit};
use firstlight_model::api::Continuation;
use firstlight_storage::tables::{continued_values, may_round};

use super::kernel::{kernel, stand_in};
use crate::semantics::CatalogTable;
use crate::semantics::rewrite::rewrite_plan;

/// Stands for a side's column in the table's type. A cast would be taken for one that the query wrote.
const CONVERTED: &str = "CONTINUED_COLUMN";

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
        Ok(_) => stand_in(CONVERTED, data_type).call(vec![ident(name)]).alias(name),
        Err(_) => cast(lit(ScalarValue::Null), data_type).alias(name),
    }
}

/// Replaces the stand-ins. This must run after the query's zone has been applied to the casts that the query has.
pub(super) fn convert_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, |expr, schema| {
        let column = match &expr {
            Expr::ScalarFunction(call) if call.name() == CONVERTED => call.args[0].clone(),
            _ => return Ok(expr),
        };
        let (own, wanted) = (column.get_type(schema)?, expr.get_type(schema)?);
        // Blocks can be skipped through a cast, but it matches members only by their exact names, and it rounds.
        if !wanted.is_nested() && !may_round(&wanted, &own) {
            return Ok(cast(column, wanted));
        }
        let (name, returns) = (column.to_string(), wanted.clone());
        let function = kernel(format!("continued {name}"), returns, move |values| {
            continued_values(&values[0], &wanted).map_err(|why| exec_datafusion_err!("Cannot read {name}: {why}"))
        });
        Ok(function.call(vec![column]))
    })
}

impl TableSource for ContinuedTable {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.0))
    }
}
