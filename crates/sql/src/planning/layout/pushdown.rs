//! Pushes a semi or anti join (`IN`, `EXISTS`) off the sampled table's path, down to the table whose columns it tests.
//!
//! The join then runs once instead of at every cut, and before that table is joined instead of after.
//!
//! Invariant: such a join only drops rows of its left side, based on some of their columns. So like any filter it can
//! move below inner joins, filters and projections that pass those columns on.

use std::sync::Arc;

use datafusion::common::JoinType;
use datafusion::logical_expr::{Expr, Join, LogicalPlan};

use crate::operators::with_inputs;

/// Returns the left input of `plan` with `plan` pushed into it, if that is possible. `sampled` leads down that input to
/// the sampled scan.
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
        // The keys come from the sampled side, so keep descending until they branch off it.
        Some(further) => move_into(&inputs[side], further, test)?,
        None => {
            let (left, schema) = (Arc::new(inputs[side].clone()), inputs[side].schema().clone());
            LogicalPlan::Join(Join { left, schema, ..test.clone() })
        }
    };
    with_inputs(node.clone(), inputs).ok()
}
