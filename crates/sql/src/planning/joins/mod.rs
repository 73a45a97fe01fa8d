//! Cost-based rewrites of a batch query's joins: their [`order`], their [`reduction`] by semi joins, and [`top_rows`].
//!
//! Invariant: the rewritten query has the same rows, and fails on no more inputs. It depends only on the query, its tables'
//! indexes and the `small_rows` option, so every node derives it and the stored plan need not describe it. A continuous query is
//! never rewritten.

mod graph;
mod order;
pub(crate) mod reduction;
mod search;
mod top_rows;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::LogicalPlan;
use firstlight_model::Options;

use crate::analysis::size_limits::SizeLimits;
use crate::error::Result;
use crate::language::Query;
use crate::operators::ScanPath;

/// A query with more joins than this runs as it is written, since the rewrites take cubic time.
const JOINS_MAX: usize = 63;

pub(crate) fn optimised(query: Query, options: &Options) -> Result<Query> {
    let mut joins = 0;
    query.plan.apply_with_subqueries(|node| {
        joins += usize::from(matches!(node, LogicalPlan::Join(_)));
        Ok(TreeNodeRecursion::Continue)
    })?;
    if query.window_call.is_some() || !(1..=JOINS_MAX).contains(&joins) {
        return Ok(query);
    }
    let limits = SizeLimits::of(options);
    let plan = reduction::apply(order::apply(query.plan, limits)?, limits)?;
    Ok(Query { plan: top_rows::apply(plan, limits)?, ..query })
}

/// The scans in `plan`, without the operators above them. Those in subqueries are left out.
pub(crate) fn scans_in(plan: &LogicalPlan) -> Vec<ScanPath> {
    let mut scans = Vec::new();
    _ = plan.apply(|node| {
        scans.extend(ScanPath::from_scan(node, Vec::new()));
        Ok(TreeNodeRecursion::Continue)
    });
    scans
}

/// The rows of the largest table in `plan`, and whether all its tables are small enough to broadcast.
fn largest_table(plan: &LogicalPlan, limits: SizeLimits) -> (u64, bool) {
    let scans = scans_in(plan);
    (scans.iter().map(ScanPath::table_rows).max().unwrap_or(0), scans.iter().all(|scan| limits.holds_in_stages(scan)))
}
