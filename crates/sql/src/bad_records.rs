//! Counts the bad records of the tables that a query reads whole: those that it joins, unites or has in a subquery.
//!
//! Such a table is read by many nodes, or in stages, with nothing to carry a count to the answer exactly once. But
//! whether a record is bad depends on the table alone, so the coordinator counts them by itself.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::{Result, budget};
use firstlight_model::{BlockId, Plan, Work};

use crate::language::{Query, Tables};
use crate::operators::ScanPath;
use crate::receipt::scanned_tables;

/// The most of a table that is read for an estimate's count, so that counting does not delay the estimate.
const ESTIMATE_BYTES_MAX: u64 = 64 << 20;

/// The bad records in the blocks that the query needs and that are not among its chunks, each counted once. For an
/// estimate, a large table counts only with the blocks that this node has read already.
pub fn skipped_in_whole_tables(plan: &Plan, tables: &Tables, is_exact: bool) -> Result<u64> {
    let Work::Sql(sql) = &plan.work else { return Ok(0) };
    let query = Query::of_job(sql, tables, plan).map_err(|error| error.pointing_into(sql))?;
    let mut needed = BTreeMap::<String, (ScanPath, BTreeSet<BlockId>)>::new();
    for path in scans_in(&query.plan).into_iter().filter(|path| path.table.definition().skip_bad_records) {
        let blocks = path.needed_blocks();
        needed.entry(path.name.clone()).or_insert((path, BTreeSet::new())).1.extend(blocks.iter());
    }
    for (name, own_blocks) in scanned_tables(plan, tables) {
        let Some((_, blocks)) = needed.get_mut(name) else { continue };
        let chunks = plan.scan.in_order().filter(|chunk| own_blocks.contains(&chunk.block));
        chunks.for_each(|chunk| _ = blocks.remove(&(chunk.block - own_blocks.start)));
    }
    let mut skipped = 0;
    for (path, blocks) in needed.into_values() {
        let may_read = is_exact || path.table.weight_of(&blocks.iter().copied().collect()) <= ESTIMATE_BYTES_MAX;
        for block in blocks {
            budget::check()?;
            skipped += match path.table.known_bad_records(block) {
                None if may_read => path.table.read(block, &[])?.skipped_records,
                known => known.unwrap_or(0),
            };
        }
    }
    Ok(skipped)
}

/// Every scan in `plan`, including those in its subqueries.
pub(crate) fn scans_in(plan: &LogicalPlan) -> Vec<ScanPath> {
    let mut paths = ScanPath::all_in(plan);
    _ = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Subquery(inner) = node {
            paths.extend(ScanPath::all_in(&inner.subquery));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    paths
}
