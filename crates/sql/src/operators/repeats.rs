//! Common subplan elimination: finds the parts that several plans share, as the uses of one `WITH` query do.
//!
//! Invariant: only a part that would be held whole anyway, or that is sure to be small, is worth holding for its other uses.

use datafusion::common::JoinType::{LeftAnti, LeftSemi, RightAnti, RightSemi};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::LogicalPlan;

use super::cardinality::{Cardinality, row_bytes};
use super::in_memory::scan_of;
use super::{RowBatch, has_subquery};
use crate::error::Result;
use crate::semantics::CatalogTable;

/// The most that the rows of a semi or anti join may take, which would otherwise be streamed.
const HELD_BYTES_MAX: f64 = (32 << 20) as f64;

/// The same `plans`, with the rows that `evaluate` gives in place of each costly part that occurs twice.
pub(super) fn evaluated_once(
    mut plans: Vec<LogicalPlan>,
    evaluate: impl Fn(&LogicalPlan) -> Result<RowBatch>,
) -> Result<Vec<LogicalPlan>> {
    while let Some(part) = largest_repeat(&plans) {
        let rows = scan_of(evaluate(&part)?, part.schema())?;
        let replace = |node| Ok(if node == part { Transformed::yes(rows.clone()) } else { Transformed::no(node) });
        plans = plans.into_iter().map(|plan| Ok(plan.transform_down(replace)?.data)).collect::<Result<_>>()?;
    }
    Ok(plans)
}

fn largest_repeat(plans: &[LogicalPlan]) -> Option<LogicalPlan> {
    let mut parts = Vec::new();
    plans.iter().for_each(|plan| _ = list_parts(plan, &mut parts));
    let repeats = (1..parts.len()).filter(|&place| parts[..place].contains(&parts[place])).map(|place| parts[place]);
    repeats.filter(|(_, part)| may_be_held(part)).max_by_key(|&(nodes, _)| nodes).map(|(_, part)| part.clone())
}

/// Lists the joins, aggregates and windows of `plan`, each after its number of nodes, and returns its own. It has none if it
/// reads rows in memory, since all scans of those compare equal.
fn list_parts<'a>(plan: &'a LogicalPlan, parts: &mut Vec<(usize, &'a LogicalPlan)>) -> Option<usize> {
    let inputs = Vec::from_iter(plan.inputs().into_iter().map(|input| list_parts(input, parts)));
    if inputs.is_empty() {
        return CatalogTable::of(plan).map(|_| 1);
    }
    let nodes = 1 + inputs.into_iter().sum::<Option<usize>>().filter(|_| !has_subquery(plan))?;
    let is_costly = matches!(plan, LogicalPlan::Join(_) | LogicalPlan::Aggregate(_) | LogicalPlan::Window(_));
    parts.extend(is_costly.then_some((nodes, plan)));
    Some(nodes)
}

fn may_be_held(part: &LogicalPlan) -> bool {
    let LogicalPlan::Join(join) = part else { return true };
    matches!(join.join_type, LeftSemi | RightSemi | LeftAnti | RightAnti)
        && join.schema.fields().iter().all(|field| field.data_type().is_primitive())
        && Cardinality::of(part).most_rows * row_bytes(&join.schema) as f64 <= HELD_BYTES_MAX
}
