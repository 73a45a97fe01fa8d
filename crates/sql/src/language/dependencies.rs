//! Keeps DataFusion from acting on the functional dependencies that it infers, because some are false.
//!
//! If a grouped subquery is joined and grouped again, by its keys and by more, DataFusion takes the first keys alone to
//! be unique. It then drops the other keys from a later `GROUP BY` or `ORDER BY`, or drops a `DISTINCT` or a join.
//!
//! Invariant: whatever would read a dependency finds none. They return whenever an aggregate's schema is derived again,
//! so they are removed just before each reader.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, FunctionalDependencies, Result};
use datafusion::logical_expr::LogicalPlan;

/// The rules that read dependencies.
pub(super) const READERS: [&str; 4] =
    ["replace_distinct_aggregate", "eliminate_join", "eliminate_duplicated_expr", "optimize_projections"];

/// Removes the dependencies from every node of a plan.
pub(super) fn forget_all(plan: LogicalPlan) -> Result<LogicalPlan> {
    let forgotten = plan.transform_up_with_subqueries(|mut node| {
        own_schema(&mut node).map(forget).transpose()?;
        Ok(Transformed::no(node))
    });
    Ok(forgotten?.data)
}

/// Removes the dependencies of a node's inputs.
pub(super) fn forget_in_inputs(node: LogicalPlan) -> Result<LogicalPlan> {
    let forgotten = node.map_children(|mut input| match own_schema(&mut input) {
        Some(schema) => forget(schema).map(|()| Transformed::no(input)),
        None => forget_in_inputs(input).map(Transformed::no),
    });
    Ok(forgotten?.data)
}

fn forget(schema: &mut DFSchemaRef) -> Result<()> {
    if !schema.functional_dependencies().is_empty() {
        *schema = Arc::new((**schema).clone().with_functional_dependencies(FunctionalDependencies::empty())?);
    }
    Ok(())
}

/// `None` for a table, which has no dependencies, and for a node that has its input's schema.
fn own_schema(node: &mut LogicalPlan) -> Option<&mut DFSchemaRef> {
    match node {
        LogicalPlan::Projection(node) => Some(&mut node.schema),
        LogicalPlan::Aggregate(node) => Some(&mut node.schema),
        LogicalPlan::Window(node) => Some(&mut node.schema),
        LogicalPlan::Join(node) => Some(&mut node.schema),
        LogicalPlan::Union(node) => Some(&mut node.schema),
        LogicalPlan::SubqueryAlias(node) => Some(&mut node.schema),
        LogicalPlan::Unnest(node) => Some(&mut node.schema),
        LogicalPlan::EmptyRelation(node) => Some(&mut node.schema),
        _ => None,
    }
}
