//! One scan over several branches of a `UNION ALL`, so that none of them is read whole before the first estimate.
//!
//! The branches' blocks are numbered one branch after another, from left to right. To the scan's order and to the
//! estimator they are the blocks of one table whose files differ. Such a scan may start with the tables'
//! [kept samples](crate::execution::union_sample).
//!
//! Invariant: each row of the union comes either from one block of one scanned branch, or from [`UnionScan::rest`].

use std::cmp::Reverse;
use std::collections::HashSet;
use std::ops::Range;

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator as BinaryOperator};
use firstlight_compute::aggregate::Function;
use firstlight_model::{BlockId, BlockSet, Scan, Zones};

use super::size_limits::SizeLimits;
use super::split::{PlanSplit, broadcast_paths};
use crate::error::Result;
use crate::operators::{Operator, ScanPath, placeholder, with_inputs};
use crate::semantics::function_of;

/// Branches are read whole if together they have at most one row for this many of the largest. That is no more than the
/// largest one's kept sample, which the job can then use.
const ROWS_PER_WHOLE_ROW: u64 = 32;
/// They may always have this many beside a large table, since a first estimate from its sample reads as many.
const WHOLE_ROWS_BESIDE_LARGE: u64 = 500_000;
/// They may never have more than this, however large that table is.
pub(crate) const WHOLE_ROWS_MAX: u64 = 4_000_000;
/// Besides those, branches that [are quick to read](is_quick_to_read) may together have this many beside any table.
const QUICK_WHOLE_ROWS: u64 = 10_000_000;

/// A union with no more rows is left to the coordinator, as stages would take longer to start than it does to read.
const ROWS_WITHOUT_STAGES: u64 = 100_000;

/// The highest block numbers name other things, such as the levels of a sample.
const BLOCKS_MAX: u64 = 1 << 30;

/// The branches of a union that map tasks read.
#[derive(Clone)]
pub(crate) struct UnionScan {
    /// Their paths to the root of the query, from left to right. Weights are in the unit of the first.
    pub paths: Vec<ScanPath>,
    /// The needed rows of each.
    rows: Vec<u64>,
    /// The number of each branch's first block, and then the number of all the blocks.
    first_blocks: Vec<BlockId>,
    /// How many operators lie above the union.
    above: usize,
    /// The union without these branches, unless it has no others.
    pub rest: Option<LogicalPlan>,
    /// Whether it is aggregated, and has enough rows for estimates to be worth the cost of stages.
    pub needs_stages: bool,
    /// Whether reading all but the largest branch whole would delay even an estimate from a kept sample.
    pub has_several_large: bool,
}

impl UnionScan {
    /// The scan of the highest union that the rows of the query's `largest` table reach block by block, if any.
    pub(crate) fn around(largest: &ScanPath, limits: SizeLimits) -> Result<Option<UnionScan>> {
        if !largest.operators.iter().any(Operator::is_union) {
            return Ok(None);
        }
        let mappable = &largest.operators[..mappable_operators(largest, limits)?];
        let Some(place) = mappable.iter().rposition(Operator::is_union) else { return Ok(None) };
        let (union, above) = (&largest.operators[place].plan, &largest.operators[place + 1..]);

        let mut branches = Vec::new();
        for mut path in ScanPath::all_in(union) {
            if mappable_operators(&path, limits)? == path.operators.len() {
                path.operators.extend_from_slice(above);
                branches.push((path.rows_in(&needed_blocks(&path)?), path));
            }
        }
        let grouping = PlanSplit::through_unions(largest.clone())?.grouping;
        let needs_stages =
            grouping.is_some() && branches.iter().map(|(rows, _)| rows).sum::<u64>() > ROWS_WITHOUT_STAGES;
        let is_large = !limits.holds_in_stages(largest);
        let always_whole = match grouping {
            _ if !is_large => 0,
            // Only a kept sample gives a percentile an interval, so that is worth a longer wait.
            Some(node) if node.aggr_expr.iter().any(is_percentile) => WHOLE_ROWS_MAX,
            _ => WHOLE_ROWS_BESIDE_LARGE,
        };
        let (rows, paths): (Vec<u64>, Vec<ScanPath>) =
            without_smallest(branches, largest, always_whole).into_iter().unzip();
        let has_several_large = rows.iter().sum::<u64>() - rows.iter().max().unwrap_or(&0) > WHOLE_ROWS_BESIDE_LARGE;
        let blocks = || paths.iter().map(|path| path.table.block_count());
        if !(needs_stages || is_large) || blocks().map(u64::from).sum::<u64>() > BLOCKS_MAX {
            return Ok(None);
        }
        let mut first_blocks = vec![0];
        blocks().for_each(|count| first_blocks.push(first_blocks[first_blocks.len() - 1] + count));
        let ways = Vec::from_iter(paths.iter().map(ScanPath::way));
        let rest = without_scans(union, &Vec::from_iter(ways.iter().map(|way| &way[above.len()..])))?;
        Ok(Some(UnionScan { paths, rows, first_blocks, above: above.len(), rest, needs_stages, has_several_large }))
    }

    /// Whether there are several branches. A single one is scanned as any table is, with its kept sample.
    pub(crate) fn has_several(&self) -> bool {
        self.paths.len() > 1
    }

    /// The `paths` that have more rows than the largest one's kept sample. An early cut may have no block of the others.
    pub(crate) fn comparable_paths(&self) -> impl Iterator<Item = &ScanPath> {
        let least = self.rows.iter().max().unwrap_or(&0) / ROWS_PER_WHOLE_ROW;
        self.paths.iter().zip(&self.rows).filter_map(move |(path, &rows)| (rows > least).then_some(path))
    }

    /// The operators of one of the `paths` up to the union, and those above it.
    pub(crate) fn divide<'a>(&self, path: &'a ScanPath) -> (&'a [Operator], &'a [Operator]) {
        path.operators.split_at(path.operators.len() - self.above)
    }

    pub(crate) fn block_count(&self) -> BlockId {
        self.first_blocks[self.paths.len()]
    }

    /// The zones of all the branches, one after another.
    pub(crate) fn zones(&self) -> Zones {
        let tables = || self.paths.iter().map(|path| &path.table);
        let ends = tables().zip(&self.first_blocks).flat_map(|(table, first)| {
            (0..table.zone_rows().len()).map(move |zone| first + table.zones().blocks(zone).end)
        });
        if tables().all(|table| table.zones().is_per_block()) { Zones::default() } else { Zones::ending_at(ends) }
    }

    /// The numbers of one branch's blocks.
    pub(crate) fn blocks_of(&self, branch: usize) -> Range<BlockId> {
        self.first_blocks[branch]..self.first_blocks[branch + 1]
    }

    /// The blocks that `of_branch` gives of each branch's table, by their numbers in the scan.
    pub(crate) fn united(&self, of_branch: impl Fn(usize) -> BlockSet) -> BlockSet {
        let sets = (0..self.paths.len()).map(|branch| of_branch(branch).numbered_from(self.first_blocks[branch]));
        sets.flat_map(|blocks| blocks.ranges().to_vec()).collect()
    }

    /// The place of a block's branch among the `paths`, and the block's number in that branch's table.
    pub(crate) fn locate(&self, block: BlockId) -> (usize, BlockId) {
        let branch = self.first_blocks.partition_point(|&first| first <= block) - 1;
        (branch, block - self.first_blocks[branch])
    }

    /// What a block adds to a cut's coverage. It is never zero.
    pub(crate) fn weight(&self, block: BlockId) -> u64 {
        let (branch, block) = self.locate(block);
        self.paths[0].in_own_unit(&self.paths[branch], self.paths[branch].table.weight(block)).max(1)
    }

    /// The sum of these blocks' weights.
    pub(crate) fn weight_of(&self, blocks: &BlockSet) -> u64 {
        let of_branch = |(branch, path): (usize, &ScanPath)| match self.is_converted(branch) {
            true => blocks.within(self.blocks_of(branch)).flatten().map(|block| self.weight(block)).sum(),
            false => path.table.weight_of(&blocks.relative_to(self.blocks_of(branch))),
        };
        self.paths.iter().enumerate().map(of_branch).sum()
    }

    /// Whether a branch's table is weighed in another unit than the scan is.
    pub(crate) fn is_converted(&self, branch: usize) -> bool {
        self.paths[branch].is_weighed_in_rows() != self.paths[0].is_weighed_in_rows()
    }

    /// The blocks that survive pruning.
    pub(crate) fn needed_blocks(&self) -> Result<BlockSet> {
        let mut needed = BlockSet::default();
        for (path, first) in self.paths.iter().zip(&self.first_blocks) {
            needed = needed.union(&needed_blocks(path)?.numbered_from(*first));
        }
        Ok(needed)
    }

    /// The blocks of `scan` that may have bad records, and that an earlier branch reads too, in rising order.
    pub(crate) fn repeated_blocks(&self, scan: &Scan) -> Vec<BlockId> {
        let mut seen = HashSet::new();
        let is_repeated = |&block: &BlockId| {
            let (branch, block) = self.locate(block);
            let path = &self.paths[branch];
            path.table.definition().skip_bad_records && !seen.insert((&path.name, block))
        };
        let may_skip = self.paths.iter().any(|path| path.table.definition().skip_bad_records);
        scan.needed().filter(|_| may_skip).flatten().filter(is_repeated).collect()
    }
}

fn is_percentile(call: &Expr) -> bool {
    let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return false };
    matches!(function_of(&call), Ok((Function::Percentile { .. }, _)))
}

fn needed_blocks(path: &ScanPath) -> Result<BlockSet> {
    Ok(PlanSplit::through_unions(path.clone())?.path.needed_blocks())
}

/// Leaves out the `branches`, each given with its needed rows, that are so small that they are better read whole.
/// That is so of any that together have at most `always_whole` rows.
fn without_smallest(branches: Vec<(u64, ScanPath)>, largest: &ScanPath, always_whole: u64) -> Vec<(u64, ScanPath)> {
    let mut by_size = Vec::from_iter(0..branches.len());
    // Of equal branches, the last in this order is that of the largest table, or else the leftmost.
    by_size.sort_by_key(|&place| (branches[place].0, branches[place].1.way() == largest.way(), Reverse(place)));
    let most_rows = by_size.pop().map_or(0, |place| branches[place].0);
    let mut allowed = (most_rows / ROWS_PER_WHOLE_ROW).clamp(always_whole, WHOLE_ROWS_MAX);
    let mut is_scanned = vec![true; branches.len()];
    let mut allowed_if_quick = QUICK_WHOLE_ROWS;
    for place in by_size {
        let (rows, path) = &branches[place];
        let left =
            if *rows <= allowed_if_quick && is_quick_to_read(path) { &mut allowed_if_quick } else { &mut allowed };
        if *rows <= *left {
            *left -= rows;
            is_scanned[place] = false;
        }
    }
    branches.into_iter().zip(is_scanned).filter_map(|(branch, is_scanned)| is_scanned.then_some(branch)).collect()
}

/// Whether a row of a branch costs little, whatever it holds, from its scan to the end of the first aggregate: it needs no
/// parsing, no join and no costly expression.
fn is_quick_to_read(path: &ScanPath) -> bool {
    let end = path.operators.iter().position(Operator::is_aggregate).map_or(path.operators.len(), |place| place + 1);
    let is_quick = |operator: &Operator| {
        let has_costly =
            |expr: &Expr| expr.exists(|it| Ok(may_be_costly(it, operator.input().schema()))).unwrap_or(true);
        !matches!(operator.plan, LogicalPlan::Join(_) | LogicalPlan::Unnest(_))
            && !operator.plan.expressions().iter().any(has_costly)
    };
    path.is_weighed_in_rows() && path.operators[..end].iter().all(is_quick)
}

/// Nothing bounds the cost of a pattern, of a subquery, or of a function that takes or gives text or lists.
fn may_be_costly(expr: &Expr, schema: &DFSchema) -> bool {
    use BinaryOperator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let has_fixed_width = |it: &Expr| it.get_type(schema).is_ok_and(|it| it.is_primitive() || it == DataType::Boolean);
    match expr {
        Expr::ScalarFunction(call) => !call.args.iter().chain([expr]).all(has_fixed_width),
        Expr::BinaryExpr(binary) => matches!(binary.op, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch),
        Expr::Like(_) | Expr::SimilarTo(_) | Expr::ScalarSubquery(_) => true,
        _ => false,
    }
}

/// How many of the lowest operators of `path` a map task can run on a block, with no stage before it.
fn mappable_operators(path: &ScanPath, limits: SizeLimits) -> Result<usize> {
    let largest_rows = |plan: &LogicalPlan| ScanPath::all_in(plan).iter().map(ScanPath::table_rows).max();
    for (place, operator) in path.operators.iter().enumerate().filter(|(_, operator)| !operator.is_union()) {
        let mut read_whole = Vec::from_iter(operator.other_inputs().into_iter().cloned());
        // Only one side of a join may be scanned, or its rows would be counted twice.
        let is_main_side = read_whole.iter().all(|other| {
            (largest_rows(operator.input()), Reverse(operator.side)) > (largest_rows(other), Reverse(1 - operator.side))
        });
        operator.plan.apply_subqueries(|subquery| {
            read_whole.push(subquery.clone());
            Ok(TreeNodeRecursion::Continue)
        })?;
        let mut is_mappable = operator.is_row_wise() && is_main_side;
        for plan in &read_whole {
            is_mappable &= broadcast_paths(plan, None)?.iter().all(|path| limits.holds_in_stages(path));
        }
        if !is_mappable {
            return Ok(place);
        }
    }
    Ok(path.operators.len())
}

/// `plan` without the rows of the scans to which `ways` lead, or `None` if it has no others.
fn without_scans(plan: &LogicalPlan, ways: &[&[usize]]) -> Result<Option<LogicalPlan>> {
    if ways.is_empty() {
        return Ok(Some(plan.clone()));
    }
    let mut inputs = Vec::new();
    for (side, input) in plan.inputs().into_iter().enumerate() {
        inputs.push(without_scans(input, &Vec::from_iter(ways.iter().filter_map(|way| way.strip_prefix(&[side]))))?);
    }
    let has_rows = match plan {
        LogicalPlan::Union(_) => inputs.iter().any(Option::is_some),
        _ => !inputs.is_empty() && inputs.iter().all(Option::is_some),
    };
    let inputs = inputs.into_iter().zip(plan.inputs()).map(|(it, own)| it.unwrap_or_else(|| placeholder(own.schema())));
    has_rows.then(|| with_inputs(plan.clone(), inputs.collect())).transpose()
}
