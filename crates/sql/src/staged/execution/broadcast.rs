//! Fills a plan's [broadcast inputs](crate::staged::broadcast) with the rows of the stages that they name.
//!
//! Invariant: those rows are sorted by all their columns first, so nothing computed from them depends on how they were
//! partitioned.

use std::sync::Arc;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::HashRange;
use firstlight_model::{Input, StageId};

use super::context::StageContext;
use crate::error::Result;
use crate::operators::local::InMemoryRows;
use crate::operators::{Order, RowBatch, local, rows_of};
use crate::staged::broadcast::stage_of;

/// Returns `plan` with rows in its broadcast inputs, and values in place of its scalar subqueries. A map task has no
/// `context`, and no broadcast inputs.
pub(super) fn fill_broadcasts(plan: &LogicalPlan, context: Option<&StageContext>) -> Result<LogicalPlan> {
    let Some(context) = context else { return local::evaluate_subqueries(plan.clone()) };
    fill_broadcasts_from(plan, |stage| {
        let mut pages = context.input(Input::Broadcast(stage))?.read(HashRange::ALL);
        let rows = local::collect(&DFSchema::empty(), |sink| pages.try_for_each(|page| sink(rows_of(&page?))))?;
        Ok((rows.count > 0).then(|| RowBatch::new(rows.columns, rows.count)))
    })
}

/// Like [`fill_broadcasts`], with `rows` supplying each stage's output, or `None` if that is empty.
pub(super) fn fill_broadcasts_from(
    plan: &LogicalPlan,
    rows: impl Fn(StageId) -> Result<Option<RowBatch>>,
) -> Result<LogicalPlan> {
    let filled = plan.clone().transform_up_with_subqueries(|node| match (stage_of(&node), node) {
        (Some(stage), LogicalPlan::TableScan(mut scan)) => {
            let rows = rows(stage)?.unwrap_or_else(|| RowBatch::empty(&scan.projected_schema));
            scan.source =
                Arc::new(InMemoryRows(Order::canonical(&[], &scan.projected_schema)?.first(&rows, usize::MAX)?));
            Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
        }
        (_, node) => Ok(Transformed::no(node)),
    })?;
    local::evaluate_subqueries(filled.data)
}
