//! Inlets: the leaves through which a small plan reads all of an earlier stage's output.
//!
//! Invariant: an inlet's rows are put in the order of their columns, so what is made of them does not depend on how they
//! were partitioned.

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

pub(crate) fn new(stage: StageId, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let mut scan = TableScanBuilder::new(format!("stage {stage}"), Arc::new(BroadcastInput(stage))).build()?;
    scan.projected_schema = schema.clone();
    Ok(LogicalPlan::TableScan(scan))
}

pub(crate) fn stage_of(plan: &LogicalPlan) -> Option<StageId> {
    let LogicalPlan::TableScan(scan) = plan else { return None };
    (&*scan.source as &dyn Any).downcast_ref().map(|BroadcastInput(stage)| *stage)
}

/// The stages that `plan` and its subqueries read.
pub(crate) fn stages_in(plan: &LogicalPlan) -> Result<Vec<StageId>> {
    let mut stages = Vec::new();
    plan.apply_with_subqueries(|node| {
        stages.extend(stage_of(node));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(stages)
}
