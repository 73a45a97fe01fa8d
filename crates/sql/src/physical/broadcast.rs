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

/// The most that is broadcast to spare a shuffle. Each partition builds its own hash table from it.
pub(crate) const BROADCAST_BYTES_MAX: usize = 8 << 20;

struct BroadcastInput {
    stage: StageId,
    is_key_list: bool,
}

impl TableSource for BroadcastInput {
    fn schema(&self) -> SchemaRef {
        Arc::new(Schema::empty())
    }
}

/// A leaf that stands for the output of `stage`, whose rows have `schema`.
pub(crate) fn new(stage: StageId, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    leaf(format!("stage {stage}"), BroadcastInput { stage, is_key_list: false }, schema)
}

/// The same for a *key list*: the values of one key of a shuffle join's smaller side. It may only be the right side of a
/// semi join, which drops rows of the larger side before they are shuffled. A NULL in it says that the values were too many
/// to list, and that join then drops nothing.
pub(crate) fn key_list(stage: StageId, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    leaf(format!("keys of stage {stage}"), BroadcastInput { stage, is_key_list: true }, schema)
}

fn leaf(name: String, input: BroadcastInput, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let mut scan = TableScanBuilder::new(name, Arc::new(input)).build()?;
    scan.projected_schema = schema.clone();
    Ok(LogicalPlan::TableScan(scan))
}

fn input_of(plan: &LogicalPlan) -> Option<&BroadcastInput> {
    let LogicalPlan::TableScan(scan) = plan else { return None };
    (&*scan.source as &dyn Any).downcast_ref()
}

/// The stage that `plan` stands for, if it is a broadcast input.
pub(crate) fn stage_of(plan: &LogicalPlan) -> Option<StageId> {
    input_of(plan).map(|input| input.stage)
}

pub(crate) fn is_key_list(plan: &LogicalPlan) -> bool {
    input_of(plan).is_some_and(|input| input.is_key_list)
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
