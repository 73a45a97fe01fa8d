//! Applies `ORDER BY ... LIMIT` below an outer join too, if it sorts only by the side that the join preserves.
//!
//! Invariant: every row that ties with one of the first stays, so the sort above breaks the ties as it would have.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinConstraint, JoinType, NullEquality};
use datafusion::logical_expr::{Join, LogicalPlan, Projection, Sort, SortExpr, ident};

use super::largest_table;
use super::reduction::{KEY, inputs_with, is_plain_key, is_repeatable};
use crate::analysis::size_limits::SizeLimits;
use crate::error::Result;
use crate::operators::cardinality::Cardinality;
use crate::operators::with_inputs;

/// The preserved side is read twice, so the join must be expected to multiply its rows by this, or else hold it whole.
const GROWTH_MIN: f64 = 8.0;

/// That side must also have this share of the rows that a small table may.
const SMALL_TABLE_ONE_IN: u64 = 64;

pub(super) fn apply(plan: LogicalPlan, limits: SizeLimits) -> Result<LogicalPlan> {
    let limited = plan.transform_up(|node| match &node {
        LogicalPlan::Sort(Sort { expr, input, fetch: Some(fetch) }) => {
            let input = limit_below(input, expr, *fetch, limits)?;
            Ok(Transformed::yes(with_inputs(node, Vec::from_iter(input))?))
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(limited?.data)
}

fn limit_below(plan: &LogicalPlan, keys: &[SortExpr], fetch: usize, limits: SizeLimits) -> Result<Option<LogicalPlan>> {
    let side = match plan {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => 0,
        LogicalPlan::Join(Join { join_type: JoinType::Left, .. }) => 0,
        LogicalPlan::Join(Join { join_type: JoinType::Right, .. }) => 1,
        _ => return Ok(None),
    };
    let below = |key: &SortExpr| {
        let (_, expr) = inputs_with(plan, &key.expr).into_iter().find(|(own, _)| *own == side)?;
        Some(key.with_expr(expr))
    };
    let keys = keys.iter().map(|key| is_plain_key(&key.expr, plan.schema()).then(|| below(key))?);
    let Some(keys) = keys.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let mut inputs = Vec::from_iter(plan.inputs().into_iter().cloned());
    let is_worthwhile = || {
        let [own, other] = [side, 1 - side].map(|side| largest_table(&inputs[side], limits).0);
        own > (limits.rows_in_stages() / SMALL_TABLE_ONE_IN).max((fetch as u64).saturating_mul(2))
            && (own < other || Cardinality::of(plan).rows >= GROWTH_MIN * Cardinality::of(&inputs[side]).rows)
    };
    let limited = match inputs.len() == 2 && is_repeatable(&inputs[side]) && is_worthwhile() {
        true => Some(with_first_keys(&inputs[side], &keys, fetch)?),
        false => limit_below(&inputs[side], &keys, fetch, limits)?,
    };
    let Some(limited) = limited else { return Ok(None) };
    inputs[side] = limited;
    with_inputs(plan.clone(), inputs).map(Some)
}

/// The `rows` that have the `keys` of one of the first `fetch`.
fn with_first_keys(rows: &LogicalPlan, keys: &[SortExpr], fetch: usize) -> Result<LogicalPlan> {
    let (rows, named) = (Arc::new(rows.clone()), || keys.iter().zip((0..).map(|place| format!("{KEY}{place}"))));
    let only_keys =
        Projection::try_new(named().map(|(key, name)| key.expr.clone().alias(name)).collect(), rows.clone())?;
    let expr = named().map(|(key, name)| key.with_expr(ident(name))).collect();
    let first =
        LogicalPlan::Sort(Sort { expr, input: Arc::new(LogicalPlan::Projection(only_keys)), fetch: Some(fetch) });
    let on = named().map(|(key, name)| (key.expr.clone(), ident(name))).collect();
    let (kind, nulls) = (JoinType::LeftSemi, NullEquality::NullEqualsNull);
    Ok(LogicalPlan::Join(Join::try_new(rows, Arc::new(first), on, None, kind, JoinConstraint::On, nulls, false)?))
}
