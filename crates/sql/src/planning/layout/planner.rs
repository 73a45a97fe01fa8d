//! Cuts a logical plan into stages, bottom-up.
//!
//! Invariant: a [`Fragment`] has exactly the multiset of rows of the plan node that it stands for. Their partitioning
//! and order are unspecified, so whatever depends on order must follow a sort.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, DataFusionError};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, SortExpr, Subquery, Window};
use firstlight_model::{Input, StageId};

use super::pushdown;
use crate::analysis::size_limits::SizeLimits;
use crate::analysis::union_scan::UnionScan;
use crate::error::Result;
use crate::operators::{
    Operator, RowLimit, ScanPath, has_subquery, local, placeholder, renaming, shared_partition_keys, with_inputs,
};
use crate::physical::broadcast;
use crate::physical::{Branch, BranchSource, NullKeys, OutputMode, SortSpec, StagePlan};

/// The planned form of a plan node's output.
#[derive(Clone)]
pub(super) enum Relation {
    /// A plan small enough for any partition to evaluate in full.
    Small(LogicalPlan),
    Large(Fragment),
}

/// A stage under construction: rows spread over the partitions, with no output mode yet.
#[derive(Clone)]
pub(super) struct Fragment {
    pub branches: Vec<Branch>,
    pub schema: DFSchemaRef,
    /// An estimate of the row count, which ignores filters.
    pub rows: u64,
    /// Whether some rows are the sampled table's, on their way to an aggregate that is estimated.
    pub is_estimated: bool,
}

impl Fragment {
    pub(super) fn new(source: BranchSource, schema: &DFSchemaRef, rows: u64) -> Fragment {
        Fragment { branches: vec![Branch::new(source)], schema: schema.clone(), rows, is_estimated: false }
    }

    /// An empty relation with this schema, to be the input of a node that these rows stream through.
    pub(super) fn placeholder(&self) -> LogicalPlan {
        placeholder(&self.schema)
    }

    /// A projection of these rows' `keys`.
    pub(super) fn keyed_by(&self, keys: Vec<Expr>) -> Result<LogicalPlan> {
        let keys = keys.into_iter().enumerate().map(|(place, key)| key.alias(format!("key{place}")));
        Ok(LogicalPlan::Projection(Projection::try_new(keys.collect(), Arc::new(self.placeholder()))?))
    }

    /// Appends `node` to every branch, with these rows as its input number `side` and `other` as any second input.
    pub(super) fn through(mut self, node: LogicalPlan, side: usize, other: Option<LogicalPlan>) -> Result<Fragment> {
        let mut inputs = Vec::from_iter(other);
        inputs.insert(side, self.placeholder());
        let operator = Operator { plan: with_inputs(node, inputs)?, side };
        self.schema = operator.plan.schema().clone();
        self.branches.iter_mut().for_each(|branch| branch.operators.push(operator.clone()));
        Ok(self)
    }
}

impl Relation {
    pub(super) fn is_estimated(&self) -> bool {
        matches!(self, Relation::Large(fragment) if fragment.is_estimated)
    }

    /// Converts to a fragment. A small plan becomes one that only the first partition evaluates.
    pub(super) fn into_fragment(self) -> Fragment {
        match self {
            Relation::Large(fragment) => fragment,
            Relation::Small(plan) => Fragment::new(BranchSource::Once(plan.clone()), plan.schema(), 0),
        }
    }

    /// Like [`Relation::into_fragment`], for rows whose order nothing sees. The partitions then share the reading of a table
    /// that is small, but too much for one thread.
    pub(super) fn into_unordered_fragment(self) -> Result<Fragment> {
        let Relation::Small(plan) = &self else { return Ok(self.into_fragment()) };
        Ok(spread(plan)?.unwrap_or_else(|| self.into_fragment()))
    }
}

/// A small `plan` as a scan by all the partitions, if it is one pipeline over enough rows.
fn spread(plan: &LogicalPlan) -> Result<Option<Fragment>> {
    const ROWS_MIN: u64 = 1 << 18;
    if let Some(rows) = ScanPath::from_scan(plan, Vec::new()).map(|path| path.table_rows()) {
        let source = BranchSource::Scan { scan: plan.clone(), sampled: false };
        return Ok((rows >= ROWS_MIN).then(|| Fragment::new(source, plan.schema(), rows)));
    }
    let Some(operator) = local::pipelined(plan) else { return Ok(None) };
    let other = operator.other_inputs().pop().cloned();
    spread(operator.input())?.map(|input| input.through(plan.clone(), operator.side, other)).transpose()
}

/// Accumulates the map phase and the stages of one query.
pub(super) struct Planner {
    pub size_limits: SizeLimits,
    pub has_long_lists: bool,
    pub map: Option<(Branch, OutputMode)>,
    pub stages: Vec<StagePlan>,
    /// Whether map tasks must shuffle raw rows, because their next operator or their output needs a stage to run first.
    pub defers_mapping: bool,
    /// Whether the sampled table's first aggregate is estimated.
    pub estimates: bool,
    /// The sampled table's union, if map tasks read several of its branches.
    union_scan: Option<UnionScan>,
    /// Whether the stages give only the exact answer, so that what is made of the sampled table can stand for the whole table.
    pub is_only_exact: bool,
    /// The aggregates and windows of whole tables that have been planned. A repeated one reads the same shuffle.
    planned: Vec<(LogicalPlan, Relation)>,
}

impl Planner {
    pub(super) fn new(size_limits: SizeLimits, has_long_lists: bool, union_scan: Option<UnionScan>) -> Planner {
        Planner {
            size_limits,
            has_long_lists,
            map: None,
            stages: Vec::new(),
            defers_mapping: false,
            estimates: false,
            union_scan,
            is_only_exact: false,
            planned: Vec::new(),
        }
    }

    /// Plans `plan` and everything beneath it. If the sampled scan is beneath it, `sampled` lists the input to follow
    /// at each node on the way down.
    pub(super) fn relation(&mut self, plan: &LogicalPlan, sampled: Option<&[usize]>) -> Result<Relation> {
        if let Some(path) = ScanPath::from_scan(plan, Vec::new()) {
            if sampled.is_none() && self.size_limits.holds_in_stages(&path) {
                return Ok(Relation::Small(plan.clone()));
            }
            let source = BranchSource::Scan { scan: plan.clone(), sampled: sampled.is_some() };
            let is_estimated = self.estimates && sampled.is_some();
            return Ok(Relation::Large(Fragment {
                is_estimated,
                ..Fragment::new(source, plan.schema(), path.table_rows())
            }));
        }
        if let Some(way) = sampled
            && let Some(scan) = self.union_scan.clone().filter(|it| it.divide(&it.paths[0]).0.len() == way.len())
            && matches!(plan, LogicalPlan::Union(_))
        {
            return self.scanned_union(scan, plan.schema()).map(Relation::Large);
        }
        if let Some([0, further @ ..]) = sampled
            && let Some(moved) = pushdown::push_off_sampled_path(plan, further)
        {
            return self.relation(&moved, Some(further));
        }
        if let LogicalPlan::Join(join) = plan
            && let Some(joined) = self.join_with_less_shuffling(join, sampled)?
        {
            return Ok(joined);
        }
        if let Some(filtered) = self.top_ranks(plan, sampled)? {
            return Ok(filtered);
        }
        if let Some((_, planned)) = self.planned.iter().find(|(earlier, _)| sampled.is_none() && earlier == plan) {
            return Ok(planned.clone());
        }
        let inputs = plan.inputs().into_iter().enumerate();
        let inputs = inputs.map(|(side, input)| self.relation(input, way_into(sampled, side)));
        let inputs = inputs.collect::<Result<Vec<Relation>>>()?;
        let node = self.with_small_subqueries(plan.clone())?;
        let planned = self.apply(node, inputs)?;
        let is_whole = sampled.is_none() || self.is_only_exact && self.union_scan.is_none();
        let may_recur = is_whole && matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_));
        self.planned.extend(may_recur.then(|| (plan.clone(), planned.clone())));
        Ok(planned)
    }

    /// Plans a union of which map tasks read several branches.
    fn scanned_union(&mut self, scan: UnionScan, schema: &DFSchemaRef) -> Result<Fragment> {
        let mut branches = Vec::new();
        for path in &scan.paths {
            let source = BranchSource::Scan { scan: path.operators[0].input().clone(), sampled: true };
            let mut fragment = Fragment::new(source, &path.schema, 0);
            for operator in scan.divide(path).0 {
                fragment = if operator.is_union() {
                    let renaming = renaming(fragment.placeholder(), operator.plan.schema())?;
                    fragment.through(renaming, 0, None)?
                } else {
                    fragment.through(operator.plan.clone(), operator.side, operator.other_inputs().pop().cloned())?
                };
            }
            branches.extend(fragment.branches);
        }
        let rest = scan.rest.as_ref().map(|rest| self.relation(rest, None)).transpose()?;
        let rows = scan.paths.iter().map(ScanPath::table_rows).sum();
        let scanned = Fragment::new(BranchSource::Union(scan, branches), schema, rows);
        let scanned = Relation::Large(Fragment { is_estimated: self.estimates, ..scanned });
        union(&Vec::from_iter([scanned].into_iter().chain(rest)), schema)
    }

    /// Plans one node over `inputs`, which replace its own.
    pub(super) fn apply(&mut self, node: LogicalPlan, inputs: Vec<Relation>) -> Result<Relation> {
        let fragment = match (&node, &inputs[..]) {
            _ if inputs.iter().all(|input| matches!(input, Relation::Small(_))) => None,
            (
                LogicalPlan::Filter(_)
                | LogicalPlan::Projection(_)
                | LogicalPlan::SubqueryAlias(_)
                | LogicalPlan::Unnest(_),
                [Relation::Large(input)],
            ) => Some(input.clone().through(node.clone(), 0, None)?),
            (LogicalPlan::Aggregate(aggregate), [Relation::Large(input)]) => {
                Some(self.aggregate(aggregate, input.clone())?)
            }
            (LogicalPlan::Window(window), [Relation::Large(input)]) => self.window(window, input)?,
            (LogicalPlan::Join(join), [left, right]) => return self.join(join.clone(), [left.clone(), right.clone()]),
            (LogicalPlan::Union(_), _) => Some(union(&inputs, node.schema())?),
            _ => None,
        };
        if let Some(fragment) = fragment {
            return Ok(Relation::Large(fragment));
        }
        // The node cannot be distributed, so its inputs are gathered. For a sort or limit, only the top k are needed.
        let keys = match &node {
            LogicalPlan::Sort(sort) if !has_subquery(&node) => Some(&sort.expr[..]),
            LogicalPlan::Limit(_) => Some(&[][..]),
            _ => None,
        };
        let most = if keys.is_some() { RowLimit::of(&node)?.end() } else { usize::MAX };
        let inputs = inputs.into_iter().map(|input| self.gather_first(input, keys.unwrap_or_default(), most));
        let inputs = inputs.collect::<Result<_>>()?;
        Ok(Relation::Small(with_inputs(node, inputs)?))
    }

    /// Plans the scalar subqueries of `node`, turning each large one into stages and a broadcast input.
    pub(super) fn with_small_subqueries(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        let mut shrink = |expr| match expr {
            Expr::ScalarSubquery(inner) if inner.outer_ref_columns.is_empty() => {
                let mut relation = self.relation(&inner.subquery, None)?;
                // Evaluate it once in a stage of its own, rather than again in every partition that uses its value.
                if matches!(&relation, Relation::Small(plan) if !broadcast::stages_in(plan)?.is_empty()) {
                    relation = Relation::Large(relation.into_fragment());
                }
                // Two rows are enough to detect a scalar subquery that returns more than one.
                let subquery = Arc::new(self.gather_first(relation, &[], 2)?);
                Ok(Transformed::yes(Expr::ScalarSubquery(Subquery { subquery, ..inner })))
            }
            other => Ok::<_, DataFusionError>(Transformed::no(other)),
        };
        Ok(node.map_expressions(|expr| expr.transform_up(&mut shrink))?.data)
    }

    /// Plans a window operator as a shuffle by the keys that all its functions partition by. Returns `None` if they
    /// share none.
    fn window(&mut self, window: &Window, input: &Fragment) -> Result<Option<Fragment>> {
        let keys = shared_partition_keys(window);
        if keys.is_empty() {
            return Ok(None);
        }
        let node = with_inputs(LogicalPlan::Window(window.clone()), vec![input.placeholder()])?;
        let shuffled = self.shuffle(input.clone(), keys, NullKeys::Match)?;
        Ok(Some(Fragment::new(BranchSource::Window(shuffled, node), &window.schema, input.rows)))
    }

    /// Makes all of a relation's rows available to every partition, as a small plan.
    pub(super) fn gather(&mut self, relation: Relation) -> Result<LogicalPlan> {
        self.gather_first(relation, &[], usize::MAX)
    }

    /// Like [`Planner::gather`], but only the first `most` rows by `keys` are sure to be included.
    fn gather_first(&mut self, relation: Relation, keys: &[SortExpr], most: usize) -> Result<LogicalPlan> {
        match relation {
            Relation::Small(plan) => Ok(plan),
            Relation::Large(fragment) => {
                let schema = fragment.schema.clone();
                let sort_spec = SortSpec { keys: keys.to_vec(), schema: schema.clone() };
                broadcast::new(self.stage(fragment, OutputMode::Gather(sort_spec, most))?, &schema)
            }
        }
    }

    pub(super) fn shuffle(&mut self, fragment: Fragment, keys: Vec<Expr>, nulls: NullKeys) -> Result<Input> {
        let keys = fragment.keyed_by(keys)?;
        self.exchange(fragment, OutputMode::Shuffle(keys, nulls))
    }

    /// Materialises a fragment, so that more than one stage can read its rows.
    pub(super) fn store(&mut self, fragment: Fragment) -> Result<Fragment> {
        let (schema, rows) = (fragment.schema.clone(), fragment.rows);
        Ok(Fragment::new(BranchSource::Rows(self.exchange(fragment, OutputMode::Keep)?), &schema, rows))
    }

    /// Ends a fragment, and returns the input from which each partition reads its part. If map tasks can run the whole
    /// sampled branch and its output mode, that branch needs no stage.
    pub(super) fn exchange(&mut self, mut fragment: Fragment, output_mode: OutputMode) -> Result<Input> {
        let mut mapped = None;
        if let Some(place) = fragment.branches.iter().position(Branch::is_sampled)
            && mappable_operators(&fragment.branches[place])? == fragment.branches[place].operators.len()
            && output_mode.awaited()?.is_empty()
        {
            mapped = Some(fragment.branches.remove(place));
        }
        let Some(mapped) = mapped else { return self.stage(fragment, output_mode).map(Input::Partitioned) };
        self.map = Some((mapped, output_mode.clone()));
        if fragment.branches.is_empty() {
            return Ok(Input::State);
        }
        let (mut branches, mut relayed) = (fragment.branches, vec![Input::State]);
        // In a stage of their own the other branches are aggregated once, rather than again at every cut.
        if matches!(output_mode, OutputMode::Group(_)) {
            let (branches, output_mode) = (std::mem::take(&mut branches), output_mode.clone());
            relayed.push(Input::Partitioned(self.add(StagePlan::new(branches, output_mode))));
        }
        Ok(Input::Partitioned(self.add(StagePlan { relayed, ..StagePlan::new(branches, output_mode) })))
    }

    /// Ends a fragment with a stage of its own.
    pub(super) fn stage(&mut self, mut fragment: Fragment, output_mode: OutputMode) -> Result<StageId> {
        // Only map tasks may scan the sampled table. They run what they can of its branch, and the stage does the rest.
        if let Some(branch) = fragment.branches.iter_mut().find(|branch| branch.is_sampled()) {
            let operators = branch.operators.split_off(mappable_operators(branch)?);
            let mapped =
                std::mem::replace(branch, Branch { operators, ..Branch::new(BranchSource::Rows(Input::State)) });
            self.map = Some((mapped, OutputMode::Keep));
            self.defers_mapping = true;
        }
        Ok(self.add(StagePlan::new(fragment.branches, output_mode)))
    }

    pub(super) fn add(&mut self, stage_plan: StagePlan) -> StageId {
        self.stages.push(stage_plan);
        self.stages.len() as StageId - 1
    }
}

/// The rest of the way to the `sampled` scan, if that is beneath the input on this `side`.
pub(super) fn way_into(sampled: Option<&[usize]>, side: usize) -> Option<&[usize]> {
    sampled?.strip_prefix(&[side])
}

/// Plans a `UNION ALL` as one fragment that has the branches of all its `inputs`.
fn union(inputs: &[Relation], schema: &DFSchemaRef) -> Result<Fragment> {
    let is_estimated = inputs.iter().any(Relation::is_estimated);
    let mut union = Fragment { branches: Vec::new(), schema: schema.clone(), rows: 0, is_estimated };
    for input in inputs.iter().cloned() {
        let input = input.into_unordered_fragment()?;
        // The operators that follow use the union's names, and a scan is filtered and pruned by name.
        let renaming = renaming(input.placeholder(), schema)?;
        let mut input = input.through(renaming, 0, None)?;
        if is_estimated && !input.is_estimated {
            input.branches.iter_mut().for_each(|branch| branch.is_read_whole = true);
        }
        union.rows += input.rows;
        union.branches.extend(input.branches);
    }
    Ok(union)
}

/// How many of a branch's operators a map task can run: those before the first that reads a stage.
fn mappable_operators(branch: &Branch) -> Result<usize> {
    for (place, operator) in branch.operators.iter().enumerate() {
        if !broadcast::stages_in(&operator.plan)?.is_empty() {
            return Ok(place);
        }
    }
    Ok(branch.operators.len())
}
