//! Finds `min` and `max` of a large table by branch and bound: it reads blocks in the order of their statistics, until no
//! unread block's bound beats what it has found. That usually takes one block.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::ops::Range;

use arrow::array::{Array, UInt32Array};
use arrow::compute::{SortOptions, sort_to_indices, take};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use firstlight_compute::Page;
use firstlight_model::BlockId;

use crate::error::Result;
use crate::operators::lineage::Origin;
use crate::operators::{Grouping, Monotone, Pipeline, RowBatch, ScanPath, local};
use crate::semantics::CatalogTable;

/// The search gives up rather than read more rows, or look at more blocks and zones.
const ROWS_MAX: u64 = 2 << 20;
const STEPS_MAX: usize = 64;

/// The aggregate of `plan`, if `plan` is one total and what is computed from that.
pub(super) fn total_in(plan: &LogicalPlan) -> Option<&Aggregate> {
    match plan {
        LogicalPlan::Aggregate(node) if node.group_expr.is_empty() => Some(node),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => total_in(plan.inputs()[0]),
        _ => None,
    }
}

/// The one row of `plan`, if it is a total of nothing but extremes, and they are found within the limits.
pub(super) fn search(plan: &LogicalPlan) -> Result<Option<RowBatch>> {
    match plan {
        _ if total_in(plan).is_none() => Ok(None),
        LogicalPlan::Aggregate(node) => search_total(node),
        _ => search(plan.inputs()[0])?.map(|row| local::apply(plan, vec![row])).transpose(),
    }
}

fn search_total(node: &Aggregate) -> Result<Option<RowBatch>> {
    let is_other = |node: &LogicalPlan| {
        use LogicalPlan::{Filter, Projection, SubqueryAlias, Union};
        Ok(!matches!(node, Filter(_) | Projection(_) | SubqueryAlias(_) | Union(_)) && CatalogTable::of(node).is_none())
    };
    let Some(goals) = node.aggr_expr.iter().map(goal_of).collect::<Option<Vec<_>>>() else { return Ok(None) };
    if node.input.exists(is_other)? {
        return Ok(None);
    }
    let (paths, grouping) = (ScanPath::all_in(&node.input), Grouping::new(node, false)?);
    let mut search = Search { paths, grouping, pages: Vec::new(), read: HashSet::new(), rows_read: 0 };
    for (call, (argument, wanted)) in goals.into_iter().enumerate() {
        if !search.settle(call, argument, wanted)? {
            return Ok(None);
        }
    }
    search.grouping.finalize(&search.pages).map(Some)
}

/// The argument of `min` or `max`, and how a better value compares with a worse one.
fn goal_of(call: &Expr) -> Option<(&Expr, Ordering)> {
    match call {
        Expr::Alias(alias) => goal_of(&alias.expr),
        Expr::AggregateFunction(call) => match (call.func.name(), &call.params.args[..]) {
            ("min", [argument]) => Some((argument, Ordering::Less)),
            ("max", [argument]) => Some((argument, Ordering::Greater)),
            _ => None,
        },
        _ => None,
    }
}

struct Search {
    paths: Vec<ScanPath>,
    grouping: Grouping,
    /// The aggregate's state over the blocks that have been read.
    pages: Vec<Page>,
    read: HashSet<(usize, BlockId)>,
    rows_read: u64,
}

/// Unread blocks of one zone.
struct Candidate {
    /// None of their values is better. It is null if nothing is known.
    bound: ScalarValue,
    path: usize,
    blocks: Range<BlockId>,
}

impl Search {
    /// Reads blocks until one call has its value, and says whether that was within the limits.
    fn settle(&mut self, call: usize, argument: &Expr, wanted: Ordering) -> Result<bool> {
        let function_of = |path: &ScanPath| match path.origin_at_root(argument) {
            Origin::Formula(formula) => Monotone::of(&formula, &path.schema),
            Origin::Opaque(_) => None,
        };
        let Some(functions) = self.paths.iter().map(function_of).collect::<Option<Vec<_>>>() else { return Ok(false) };
        let mut candidates = Vec::new();
        for (index, path) in self.paths.iter().enumerate() {
            let zones = Vec::from_iter(path.table.zones().split(&path.needed_blocks()));
            let Some(best) = self.best_of(index, &functions[index], None, zones, wanted)? else { return Ok(false) };
            candidates.extend(best);
        }
        // These would all have to be read.
        let unbounded = Vec::from_iter(candidates.iter().filter(|it| it.bound.is_null()));
        let rows = unbounded.iter().map(|it| self.paths[it.path].rows_in(&it.blocks.clone().into()));
        if unbounded.len() > STEPS_MAX || rows.sum::<u64>() > ROWS_MAX {
            return Ok(false);
        }
        for _ in 0..STEPS_MAX {
            let found = ScalarValue::try_from_array(&self.grouping.finalize(&self.pages)?.decoded()?.columns[call], 0)?;
            let is_beaten = |bound: &ScalarValue| bound.partial_cmp(&found).is_some_and(|order| order != wanted);
            candidates.retain(|it| it.bound.is_null() || found.is_null() || !is_beaten(&it.bound));
            let better = |one: usize, other: usize| {
                let (first, second) = (&candidates[one].bound, &candidates[other].bound);
                if first.is_null() || !second.is_null() && first.partial_cmp(second) != Some(wanted.reverse()) {
                    one
                } else {
                    other
                }
            };
            let Some(next) = (0..candidates.len()).reduce(better) else { return Ok(true) };
            let Candidate { path, blocks, .. } = candidates.remove(next);
            if blocks.len() > 1 {
                let single = blocks.clone().map(|block| block..block + 1).collect();
                let Some(best) = self.best_of(path, &functions[path], Some(blocks), single, wanted)? else {
                    return Ok(false);
                };
                candidates.extend(best);
            } else if !self.read(path, blocks.start)? {
                return Ok(false);
            }
        }
        Ok(false)
    }

    /// Those of the `stretches` that have the best bounds: more than the search has steps for, if there are so many. They
    /// are zones, or else single blocks `within` one. `None` if the function has no bounds that can be trusted.
    fn best_of(
        &self,
        index: usize,
        function: &Monotone,
        within: Option<Range<BlockId>>,
        mut stretches: Vec<Range<BlockId>>,
        wanted: Ordering,
    ) -> Result<Option<Vec<Candidate>>> {
        let (path, table) = (&self.paths[index], &self.paths[index].table);
        let Some(column) = path.table_column(&function.column) else { return Ok(None) };
        let (of_column, rows) = match within.clone() {
            Some(blocks) => (table.block_statistics(column, blocks.clone()), table.block_rows(blocks)),
            None => (table.zone_statistics(column).clone(), table.zone_rows().clone()),
        };
        let entry_of = |stretch: &Range<BlockId>| match &within {
            Some(blocks) => (stretch.start - blocks.start) as usize,
            None => table.zones().of(stretch.start),
        };
        let nulls = &of_column.null_counts;
        let is_all_null = |at| nulls.is_valid(at) && rows.is_valid(at) && nulls.value(at) == rows.value(at);
        stretches.retain(|stretch| !is_all_null(entry_of(stretch)));
        // A float's bounds leave out NaN, which is above every number.
        let statistics = function.statistics(&of_column).filter(|it| !it.min.data_type().is_floating());
        let Some(statistics) = statistics.filter(|it| !it.min.data_type().is_nested()) else { return Ok(None) };
        let descending = wanted == Ordering::Greater;
        let entries = UInt32Array::from_iter_values(stretches.iter().map(|it| entry_of(it) as u32));
        let bounds = take(if descending { &statistics.max } else { &statistics.min }, &entries, None)?;
        let best = sort_to_indices(&bounds, Some(SortOptions { descending, nulls_first: true }), Some(STEPS_MAX + 1))?;
        let candidate = |&at: &u32| {
            let bound = ScalarValue::try_from_array(&bounds, at as usize)?;
            Ok(Candidate { bound, path: index, blocks: stretches[at as usize].clone() })
        };
        best.values().iter().map(candidate).collect::<Result<_>>().map(Some)
    }

    /// Adds a block to the state, unless that would pass the limit on rows.
    fn read(&mut self, index: usize, block: BlockId) -> Result<bool> {
        let path = &self.paths[index];
        if self.read.insert((index, block)) {
            self.rows_read += path.rows_in_block(block);
            if self.rows_read > ROWS_MAX {
                return Ok(false);
            }
            // A union changes no row, and a pipeline passes over it.
            let pipeline = Pipeline::new(&path.operators)?;
            for batch in path.table.read(block, &path.columns)?.batches {
                pipeline.run(batch.into(), &mut |rows| self.grouping.fold(&mut self.pages, &rows))?;
            }
        }
        Ok(true)
    }
}
