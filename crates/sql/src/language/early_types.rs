//! Shows DataFusion's planner the types that a set operation will have once it is coerced. The planner would choose and
//! check the operators and functions above it by the types of its first side.
//!
//! Invariant: only a schema changes here, never a value. Coercion adds the casts, and then derives that schema again.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, NullEquality, Result};
use datafusion::logical_expr::planner::{RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Join, LogicalPlan, Projection};
use datafusion::sql::sqlparser::ast::TableFactor;

use super::arithmetic::coerce_like_duckdb;

/// Gives those types to each relation in a `FROM` that `planner` plans.
pub(super) fn around(planner: Arc<dyn RelationPlanner>) -> Arc<dyn RelationPlanner> {
    Arc::new(EarlyTypes(planner))
}

#[derive(Debug)]
struct EarlyTypes(Arc<dyn RelationPlanner>);

impl RelationPlanner for EarlyTypes {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let mut planning = self.0.plan_relation(relation, context)?;
        if let RelationPlanning::Planned(planned) = &mut planning
            && planned.plan.exists(|node| Ok(has_unlike_sides(node)))?
        {
            planned.plan = with_coerced_types(std::mem::take(&mut planned.plan))?;
        }
        Ok(planning)
    }
}

/// Until a plan is optimised, a join whose NULLs match is an `INTERSECT` or an `EXCEPT`.
fn has_unlike_sides(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Union(_) | LogicalPlan::Join(Join { null_equality: NullEquality::NullEqualsNull, .. }))
        && node.inputs().windows(2).any(|sides| !have_same_types(sides[0].schema(), sides[1].schema()))
}

fn have_same_types(left: &DFSchema, right: &DFSchema) -> bool {
    left.fields().iter().map(|field| field.data_type()).eq(right.fields().iter().map(|field| field.data_type()))
}

fn with_coerced_types(plan: LogicalPlan) -> Result<LogicalPlan> {
    // An error comes again when the whole query is coerced, unless the rewrites before that remove its cause.
    let Ok(coerced) = coerce_like_duckdb(plan.clone()) else { return Ok(plan) };
    if have_same_types(plan.schema(), coerced.schema()) {
        return Ok(plan);
    }
    let fields = plan.schema().iter().zip(coerced.schema().fields()).map(|((table, field), coerced)| {
        (table.cloned(), Arc::new((**field).clone().with_data_type(coerced.data_type().clone())))
    });
    let schema = Arc::new(DFSchema::new_with_metadata(fields.collect(), plan.schema().metadata().clone())?);
    Ok(match plan {
        // The alias of a `LATERAL` subquery must stay on top.
        LogicalPlan::SubqueryAlias(mut aliased) => {
            aliased.schema = schema;
            LogicalPlan::SubqueryAlias(aliased)
        }
        other => LogicalPlan::Projection(Projection::new_from_schema(Arc::new(other), schema)),
    })
}
