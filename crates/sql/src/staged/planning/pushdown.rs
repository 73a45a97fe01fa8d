//! Moves an `IN` or `EXISTS` off the sampled table's route, to the table that it is about.
//!
//! It is then worked out once instead of at each cut, and before that table is joined instead of after.
//!
//! Invariant: such a join only drops rows of its left side, by some of their columns. So like any filter, it may be done
//! wherever those columns first appear, below inner joins, filters and projections that pass them on.

use std::sync::Arc;

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, Join, LogicalPlan};

use super::planner::with_inputs;

/// The left input of `plan`, with `plan` moved into it, if it can be. `sampled` is the way down that input.
pub(super) fn push_off_sampled_path(plan: &LogicalPlan, sampled: &[usize]) -> Option<LogicalPlan> {
    match plan {
        LogicalPlan::Join(test @ Join { join_type: JoinType::LeftSemi | JoinType::LeftAnti, filter: None, .. })
            if !test.on.is_empty() =>
        {
            move_into(&test.left, sampled, test)
        }
        _ => None,
    }
}

fn move_into(node: &LogicalPlan, sampled: &[usize], test: &Join) -> Option<LogicalPlan> {
    let has_keys = |columns: &[Expr]| test.on.iter().all(|(key, _)| columns.contains(key));
    let passes_keys_on = match node {
        LogicalPlan::Projection(projection) => has_keys(&projection.expr),
        LogicalPlan::Filter(_) | LogicalPlan::Join(Join { join_type: JoinType::Inner, .. }) => true,
        _ => false,
    };
    let mut inputs: Vec<LogicalPlan> = node.inputs().into_iter().cloned().collect();
    let columns = |input: &LogicalPlan| Vec::from_iter(input.schema().columns().into_iter().map(Expr::Column));
    let side = inputs.iter().position(|input| has_keys(&columns(input))).filter(|_| passes_keys_on)?;
    inputs[side] = match sampled.strip_prefix(&[side]) {
        Some(further) => move_into(&inputs[side], further, test)?,
        None => {
            let (left, schema) = (Arc::new(inputs[side].clone()), inputs[side].schema().clone());
            LogicalPlan::Join(Join { left, schema, ..test.clone() })
        }
    };
    with_inputs(node.clone(), inputs).ok()
}
