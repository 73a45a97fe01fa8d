//! Fills a plan's [broadcast inputs](crate::physical::broadcast) with the rows of the stages that they name.
//!
//! Invariant: those rows are sorted by all their columns first, so nothing computed from them depends on how they were
//! partitioned. Only a key list is not, since a semi join cannot see its order.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::HashRange;
use firstlight_model::{Input, StageId};

use super::context::StageContext;
use crate::error::{Error, Result};
use crate::operators::{Order, RowBatch, local, renaming, rows_of, scan_of, with_inputs};
use crate::physical::broadcast::{is_key_list, stage_of};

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
    let rows_of =
        |leaf: &LogicalPlan, stage| Ok::<_, Error>(rows(stage)?.unwrap_or_else(|| RowBatch::empty(leaf.schema())));
    let fill = |node: LogicalPlan| -> Result<LogicalPlan> {
        if let Some(stage) = stage_of(&node) {
            return scan_of(
                Order::canonical(&[], node.schema())?.first(&rows_of(&node, stage)?, usize::MAX)?,
                node.schema(),
            );
        }
        let LogicalPlan::Join(join) = &node else { return Ok(node) };
        let Some(stage) = stage_of(&join.right).filter(|_| is_key_list(&join.right)) else { return Ok(node) };
        let (keys, input) = (rows_of(&join.right, stage)?, LogicalPlan::clone(&join.left));
        match keys.columns[0].null_count() {
            0 => with_inputs(node.clone(), vec![input, scan_of(keys, join.right.schema())?]),
            _ => renaming(input, &join.schema),
        }
    };
    let filled = plan.clone().transform_down_with_subqueries(|node| Ok(Transformed::yes(fill(node)?)))?;
    local::evaluate_subqueries(filled.data)
}
