//! Decides whether grouping sets are made from the merged groups of all their keys, rather than from every row.
//!
//! That takes one more shuffle. It pays if each block has many groups, and other blocks have the same ones.

use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use crate::analysis::size_limits::SizeLimits;
use crate::operators::cardinality::Cardinality;
use crate::operators::has_subquery;

/// A block makes fewer groups than this cheaply, for any number of sets.
const GROUPS_MIN: u64 = 1 << 13;
const ROWS_PER_GROUP_MIN: u64 = 16;

/// The calls of `node` by all the keys of its grouping sets, if the tables' indexes suggest that it [pays](pays_to_roll_up).
pub(super) fn finest_aggregate(node: &Aggregate, limits: SizeLimits) -> Option<Aggregate> {
    let [Expr::GroupingSet(_)] = node.group_expr[..] else { return None };
    if has_subquery(&LogicalPlan::Aggregate(node.clone())) {
        return None;
    }
    let (keys, input) = (grouping_set_to_exprlist(&node.group_expr).ok()?, Cardinality::of(&node.input));
    let values = keys.iter().map(|key| input.values_of(key).distinct() as u64).max()?;
    let finest = Aggregate::try_new(node.input.clone(), keys.into_iter().cloned().collect(), node.aggr_expr.clone());
    let finest = finest.ok().filter(|_| pays_to_roll_up(values, input.rows as u64, limits))?;
    // The sets have one more key, which tells them apart.
    let mut types = Vec::from_iter(node.schema.fields().iter().map(|field| field.data_type()));
    types.remove(finest.group_expr.len());
    finest.schema.fields().iter().map(|field| field.data_type()).eq(types).then_some(finest)
}

pub(super) fn pays_to_roll_up(groups: u64, rows: u64, limits: SizeLimits) -> bool {
    (GROUPS_MIN.min(limits.rows_in_stages())..=rows / ROWS_PER_GROUP_MIN).contains(&groups)
}
