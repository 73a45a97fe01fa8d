//! Chooses the table to sample, and splits its scan path among map tasks, reducers and the coordinator.
//!
//! Invariant: only row-wise operators lie between the sampled scan and the first aggregate. So the state of a set of
//! blocks is the merge of each block's state, and an early answer is the query's own result over the blocks read.

use std::cmp::Reverse;

use datafusion::common::DFSchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Aggregate, LogicalPlan};
use firstlight_model::BlockSet;

use crate::error::Result;
use crate::operators::lineage::{Lineage, Origin};
use crate::operators::{Operator, RowLimit, ScanPath, renaming};

/// A single-stage plan, divided by where each operator runs. The fields are in the order of execution.
pub(crate) struct PlanSplit {
    /// The sampled table's scan path. Map tasks run its leading row-wise operators.
    pub path: ScanPath,
    /// The first aggregate, which map tasks start and reducers complete. Without one, plain rows are shuffled.
    pub grouping: Option<Aggregate>,
    /// The row-wise operators above the first aggregate, such as `HAVING`.
    pub on_reducers: Vec<Operator>,
    /// A second aggregate, which reducers start and the coordinator completes.
    pub regrouping: Option<Aggregate>,
    /// The remaining operators, such as sorts, limits and window functions.
    pub on_coordinator: Vec<Operator>,
    /// Whether the first aggregate also gets the rows of a `UNION ALL`'s other branches, which stages read whole.
    pub has_whole_rows: bool,
}

impl PlanSplit {
    /// Splits `plan` along the largest table that can be sampled. Returns `None` if none can be.
    pub(crate) fn of(plan: &LogicalPlan) -> Option<PlanSplit> {
        // Unlike `max_by_key`, this picks the leftmost of equally large tables.
        let paths = ScanPath::all_in(plan).into_iter().filter(can_be_sampled);
        paths.min_by_key(|path| Reverse(path.table_rows())).map(PlanSplit::along)
    }

    pub(crate) fn along(path: ScanPath) -> PlanSplit {
        let mut above = path.operators[path.row_wise().len()..].iter().cloned().peekable();
        let aggregate = |next: Option<Operator>| match next?.plan {
            LogicalPlan::Aggregate(node) => Some(node),
            _ => None,
        };
        let grouping = aggregate(above.next_if(Operator::is_aggregate));
        let on_reducers = std::iter::from_fn(|| above.next_if(Operator::is_row_wise)).collect();
        let regrouping = aggregate(above.next_if(Operator::is_aggregate));
        let on_coordinator = above.collect();
        PlanSplit { path, grouping, on_reducers, regrouping, on_coordinator, has_whole_rows: false }
    }

    /// Like [`PlanSplit::along`], for a multi-stage plan, which can also aggregate a union of the path with other rows.
    /// To the path's own rows such a union is only a renaming, and that is what it becomes.
    pub(crate) fn through_unions(mut path: ScanPath) -> Result<PlanSplit> {
        let barrier = path.operators.iter().position(|operator| !operator.is_row_wise() && !operator.is_union());
        let aggregate = barrier.filter(|&place| path.operators[place].is_aggregate());
        let mut has_whole_rows = false;
        for union in path.operators[..aggregate.unwrap_or(0)].iter_mut().filter(|operator| operator.is_union()) {
            *union = Operator { plan: renaming(union.input().clone(), union.plan.schema())?, side: 0 };
            has_whole_rows = true;
        }
        Ok(PlanSplit { has_whole_rows, ..PlanSplit::along(path) })
    }

    /// The sets of the first aggregate's calls that some later expression combines. An interval for that expression
    /// needs their covariances.
    pub(crate) fn joint_calls(&self) -> Vec<Vec<usize>> {
        let Some(node) = &self.grouping else { return Vec::new() };
        let (mut lineage, keys) = (Lineage::new(&node.schema), key_columns(node));
        let mut joint = Vec::new();
        for operator in &self.path.operators[self.path.row_wise().len() + 1..] {
            for expr in operator.plan.expressions() {
                let sources = lineage.sources(&lineage.origin(&expr));
                joint.push(Vec::from_iter(sources.into_iter().filter_map(|source| source.checked_sub(keys))));
            }
            lineage.pass(operator);
        }
        // The calls behind columns that span groups are all replicated together.
        let spanning = lineage.columns.iter().filter(|origin| matches!(origin, Origin::Opaque(_)));
        joint.push(spanning.flat_map(|origin| lineage.sources(origin)).filter_map(|it| it.checked_sub(keys)).collect());
        joint
    }

    /// The schema of the rows that reach the first aggregate.
    pub(crate) fn mapped_schema(&self) -> &DFSchemaRef {
        self.path.row_wise().last().map_or(&self.path.schema, |last| last.plan.schema())
    }

    /// The schema of the rows that reach the coordinator's operators.
    pub(crate) fn reduced_schema(&self) -> &DFSchemaRef {
        let below = &self.path.operators[..self.path.operators.len() - self.on_coordinator.len()];
        below.last().map_or(&self.path.schema, |last| last.plan.schema())
    }

    /// Whether sums and counts are scaled up in early answers. Those that feed another aggregate cannot be.
    pub(crate) fn is_estimated(&self) -> bool {
        self.grouping.is_some() && self.path.operators.iter().filter(|operator| operator.is_aggregate()).count() == 1
    }

    /// Whether the map phase neither drops nor aggregates rows, so that every row of the table reaches a reducer.
    pub(crate) fn passes_every_row(&self) -> bool {
        self.grouping.is_none() && self.maps_every_row()
    }

    /// Whether each of the table's rows comes out of the map phase's row-wise operators, and only once.
    pub(crate) fn maps_every_row(&self) -> bool {
        let drops_rows = |operator: &Operator| matches!(operator.plan, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
        !self.path.row_wise().iter().any(drops_rows)
    }

    /// Whether the coordinator's first operator has a `LIMIT`, so that only the top k rows matter.
    pub(crate) fn is_limited(&self) -> Result<bool> {
        Ok(self.rows_kept()? < usize::MAX)
    }

    /// How many rows that operator needs, at most.
    pub(crate) fn rows_kept(&self) -> Result<usize> {
        self.on_coordinator.first().map_or(Ok(usize::MAX), |first| Ok(RowLimit::of(&first.plan)?.end()))
    }

    /// The blocks that the job must read.
    pub(crate) fn needed_blocks(&self) -> Result<BlockSet> {
        let mut needed = self.path.needed_blocks();
        // Any rows satisfy `SELECT * FROM t LIMIT 10`, so a preview of a huge table reads only its first blocks.
        if let Some(Operator { plan: limit @ LogicalPlan::Limit(_), .. }) = self.on_coordinator.first()
            && self.passes_every_row()
            && self.path.is_weighed_in_rows()
        {
            let mut missing = RowLimit::of(limit)?.end() as u64;
            let first = needed.iter().take_while(|&block| {
                let wanted = missing > 0;
                missing = missing.saturating_sub(self.path.table.weight(block));
                wanted
            });
            needed = first.collect();
        }
        Ok(needed)
    }
}

/// How many columns of an aggregate's output are keys. They come first, and each later column is one of its calls.
pub(super) fn key_columns(node: &Aggregate) -> usize {
    node.schema.fields().len() - node.aggr_expr.len()
}

/// Whether a table can be sampled. It cannot be if its first operator that is not row-wise has several inputs: an outer
/// join that NULL-extends it, say, or a `UNION`. Such an operator cannot be run block by block.
pub(crate) fn can_be_sampled(path: &ScanPath) -> bool {
    path.operators.get(path.row_wise().len()).is_none_or(|barrier| barrier.plan.inputs().len() == 1)
}

/// The paths of the tables that every node reads in full: each scan but the sampled one, including those in subqueries.
pub(crate) fn broadcast_paths(plan: &LogicalPlan, sampled: Option<&ScanPath>) -> Result<Vec<ScanPath>> {
    let mut paths = ScanPath::all_in(plan);
    paths.retain(|path| sampled.is_none_or(|sampled| path.way() != sampled.way()));
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Subquery(inner) = node {
            paths.extend(ScanPath::all_in(&inner.subquery));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(paths)
}
