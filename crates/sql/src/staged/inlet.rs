//! Inlets: the leaves through which a small plan reads all of an earlier stage's output.
//!
//! Invariant: an inlet's rows are put in the order of their columns, so what is made of them does not depend on how they
//! were partitioned.

use std::any::Any;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef};
use datafusion::logical_expr::{LogicalPlan, TableScanBuilder, TableSource};
use firstlight_model::{Input, StageId};

use super::stage::Run;
use crate::error::Result;
use crate::operators::whole::{self, Held};
use crate::operators::{Order, Rows, rows_of};
use firstlight_compute::HashRange;

struct Inlet(StageId);

impl TableSource for Inlet {
    fn schema(&self) -> SchemaRef {
        Arc::new(Schema::empty())
    }
}

pub(super) fn new(stage: StageId, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let mut scan = TableScanBuilder::new(format!("stage {stage}"), Arc::new(Inlet(stage))).build()?;
    scan.projected_schema = schema.clone();
    Ok(LogicalPlan::TableScan(scan))
}

fn stage_of(plan: &LogicalPlan) -> Option<StageId> {
    let LogicalPlan::TableScan(scan) = plan else { return None };
    (&*scan.source as &dyn Any).downcast_ref().map(|Inlet(stage)| *stage)
}

/// The stages that `plan` and its subqueries read.
pub(super) fn stages_in(plan: &LogicalPlan) -> Result<Vec<StageId>> {
    let mut stages = Vec::new();
    plan.apply_with_subqueries(|node| {
        stages.extend(stage_of(node));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(stages)
}

/// `plan`, with rows in its inlets and values for its subqueries. A mapper has no `run`, and no inlets.
pub(super) fn fill(plan: &LogicalPlan, run: Option<&Run>) -> Result<LogicalPlan> {
    let Some(run) = run else { return whole::settle_subqueries(plan.clone()) };
    fill_from(plan, |stage| {
        let mut pages = run.feed(Input::Broadcast(stage))?.read(HashRange::ALL);
        let rows = whole::collect(&DFSchema::empty(), |sink| pages.try_for_each(|page| sink(rows_of(&page?))))?;
        Ok((rows.count > 0).then(|| Rows::new(rows.columns, rows.count)))
    })
}

/// The same, given a way to get each stage's rows, if it has any.
pub(super) fn fill_from(plan: &LogicalPlan, rows: impl Fn(StageId) -> Result<Option<Rows>>) -> Result<LogicalPlan> {
    let filled = plan.clone().transform_up_with_subqueries(|node| match (stage_of(&node), node) {
        (Some(stage), LogicalPlan::TableScan(mut scan)) => {
            let rows = rows(stage)?.unwrap_or_else(|| Rows::empty(&scan.projected_schema));
            scan.source = Arc::new(Held(Order::canonical(&[], &scan.projected_schema)?.first(&rows, usize::MAX)?));
            Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
        }
        (_, node) => Ok(Transformed::no(node)),
    })?;
    whole::settle_subqueries(filled.data)
}
