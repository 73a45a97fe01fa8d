//! Broadcast inputs: the plan leaves that stand for the whole output of an earlier stage.
//!
//! The planner puts one where a partition needs all of a small intermediate result, such as a join's build side or a
//! scalar subquery. The rows are filled in when the stage that reads them runs.

use std::any::Any;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::DFSchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{LogicalPlan, TableScanBuilder, TableSource};
use firstlight_model::StageId;

use crate::error::Result;

struct BroadcastInput(StageId);

impl TableSource for BroadcastInput {
    fn schema(&self) -> SchemaRef {
        Arc::new(Schema::empty())
    }
}

/// A leaf that stands for the output of `stage`, whose rows have `schema`.
pub(crate) fn new(stage: StageId, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let mut scan = TableScanBuilder::new(format!("stage {stage}"), Arc::new(BroadcastInput(stage))).build()?;
    scan.projected_schema = schema.clone();
    Ok(LogicalPlan::TableScan(scan))
}

/// The stage that `plan` stands for, if it is a broadcast input.
pub(crate) fn stage_of(plan: &LogicalPlan) -> Option<StageId> {
    let LogicalPlan::TableScan(scan) = plan else { return None };
    (&*scan.source as &dyn Any).downcast_ref().map(|BroadcastInput(stage)| *stage)
}

/// The stages that `plan` and its subqueries read as broadcast inputs.
pub(crate) fn stages_in(plan: &LogicalPlan) -> Result<Vec<StageId>> {
    let mut stages = Vec::new();
    plan.apply_with_subqueries(|node| {
        stages.extend(stage_of(node));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(stages)
}
