//! Cuts a logical plan into stages, from its leaves upward.
//!
//! Invariant: the rows of a [`Stream`] are, as a multiset, exactly those of the plan node that it stands for. Which
//! partition has which, and in what order, is left open. So whatever depends on order is done after a sort.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, DataFusionError};
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, Projection, SortExpr, Subquery, Window};
use firstlight_model::{Input, StageId};

use super::pushdown;
use crate::error::Result;
use crate::operators::{Operator, RowLimit, ScanPath};
use crate::staged::broadcast;
use crate::staged::physical_plan::{Branch, BranchSource, NullKeys, OutputMode, SortSpec, StagePlan};
use crate::staged::size_limits::SizeLimits;

/// A plan node's rows.
#[derive(Clone)]
pub(super) enum Relation {
    /// Any partition can work them all out, from this.
    Small(LogicalPlan),
    Large(Fragment),
}

/// Rows that are spread over the partitions, in a stage that has yet to be given its outlet.
#[derive(Clone)]
pub(super) struct Fragment {
    pub branches: Vec<Branch>,
    pub schema: DFSchemaRef,
    /// A guess, which takes no account of filters.
    pub rows: u64,
}

impl Fragment {
    pub(super) fn new(source: BranchSource, schema: &DFSchemaRef, rows: u64) -> Fragment {
        Fragment { branches: vec![Branch { source, operators: Vec::new() }], schema: schema.clone(), rows }
    }

    /// The input to give a node that these rows pass through.
    pub(super) fn placeholder(&self) -> LogicalPlan {
        placeholder(&self.schema)
    }

    /// Passes the rows through `node`, as its input number `side`. It has one `other` input at most.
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
    pub(super) fn into_fragment(self) -> Fragment {
        match self {
            Relation::Large(fragment) => fragment,
            Relation::Small(plan) => Fragment::new(BranchSource::Once(plan.clone()), plan.schema(), 0),
        }
    }
}

pub(super) struct Planner {
    pub size_limits: SizeLimits,
    pub has_long_lists: bool,
    pub map: Option<(Branch, OutputMode)>,
    pub stages: Vec<StagePlan>,
    /// Whether mappers have to send their rows as they are, only because something that they need is not there yet.
    pub defers_mapping: bool,
}

impl Planner {
    pub(super) fn new(size_limits: SizeLimits, has_long_lists: bool) -> Planner {
        Planner { size_limits, has_long_lists, map: None, stages: Vec::new(), defers_mapping: false }
    }

    /// `sampled` says which input to take at each node, to get from this one down to the sampled scan.
    pub(super) fn relation(&mut self, plan: &LogicalPlan, sampled: Option<&[usize]>) -> Result<Relation> {
        if let Some(path) = ScanPath::from_scan(plan, Vec::new()) {
            if self.size_limits.holds_in_stages(&path) {
                return Ok(Relation::Small(plan.clone()));
            }
            let source = BranchSource::Scan { scan: plan.clone(), sampled: sampled.is_some() };
            return Ok(Relation::Large(Fragment::new(source, plan.schema(), path.table_rows())));
        }
        if let Some([0, further @ ..]) = sampled
            && let Some(moved) = pushdown::push_off_sampled_path(plan, further)
        {
            return self.relation(&moved, Some(further));
        }
        let inputs = plan.inputs().into_iter().enumerate();
        let inputs =
            inputs.map(|(side, input)| self.relation(input, sampled.and_then(|way| way.strip_prefix(&[side]))));
        let inputs = inputs.collect::<Result<Vec<Relation>>>()?;
        let node = self.with_small_subqueries(plan.clone())?;
        self.apply(node, inputs)
    }

    /// What `node` makes of `inputs`, which take the place of its own.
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
            (LogicalPlan::Union(_), _) => {
                let fragments: Vec<Fragment> = inputs.iter().cloned().map(Relation::into_fragment).collect();
                let rows = fragments.iter().map(|fragment| fragment.rows).sum();
                let branches = fragments.into_iter().flat_map(|fragment| fragment.branches).collect();
                Some(Fragment { branches, schema: node.schema().clone(), rows })
            }
            _ => None,
        };
        if let Some(fragment) = fragment {
            return Ok(Relation::Large(fragment));
        }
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

    pub(super) fn with_small_subqueries(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        let mut shrink = |expr| match expr {
            Expr::ScalarSubquery(inner) if inner.outer_ref_columns.is_empty() => {
                let mut relation = self.relation(&inner.subquery, None)?;
                if matches!(&relation, Relation::Small(plan) if !broadcast::stages_in(plan)?.is_empty()) {
                    relation = Relation::Large(relation.into_fragment());
                }
                // A second row is enough to show that it is not a value.
                let subquery = Arc::new(self.gather_first(relation, &[], 2)?);
                Ok(Transformed::yes(Expr::ScalarSubquery(Subquery { subquery, ..inner })))
            }
            other => Ok::<_, DataFusionError>(Transformed::no(other)),
        };
        Ok(node.map_expressions(|expr| expr.transform_up(&mut shrink))?.data)
    }

    /// Shuffles by the keys that all its functions partition by, if there are any.
    fn window(&mut self, window: &Window, input: &Fragment) -> Result<Option<Fragment>> {
        let keys = shared_partition_keys(window);
        if keys.is_empty() {
            return Ok(None);
        }
        let node = with_inputs(LogicalPlan::Window(window.clone()), vec![input.placeholder()])?;
        let shuffled = self.shuffle(input.clone(), keys, NullKeys::Match)?;
        Ok(Some(Fragment::new(BranchSource::Window(shuffled, node), &window.schema, input.rows)))
    }

    pub(super) fn gather(&mut self, relation: Relation) -> Result<LogicalPlan> {
        self.gather_first(relation, &[], usize::MAX)
    }

    /// A small plan whose rows include the first `most` by `keys`.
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
        let keys = keys.into_iter().enumerate().map(|(place, key)| key.alias(format!("key{place}")));
        let keys = Projection::try_new(keys.collect(), Arc::new(fragment.placeholder()))?;
        self.exchange(fragment, OutputMode::Shuffle(LogicalPlan::Projection(keys), nulls))
    }

    /// The same rows, stored so that more than one stage can read them.
    pub(super) fn store(&mut self, fragment: Fragment) -> Result<Fragment> {
        let (schema, rows) = (fragment.schema.clone(), fragment.rows);
        Ok(Fragment::new(BranchSource::Rows(self.exchange(fragment, OutputMode::Keep)?), &schema, rows))
    }

    /// Ends a stream, and says where each partition finds its share. Mappers do as much of it as they can.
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
        Ok(Input::Partitioned(self.add(StagePlan { branches: fragment.branches, relays_state: true, output_mode })))
    }

    /// Ends a stream with a stage of its own.
    pub(super) fn stage(&mut self, mut fragment: Fragment, output_mode: OutputMode) -> Result<StageId> {
        if let Some(branch) = fragment.branches.iter_mut().find(|branch| branch.is_sampled()) {
            let operators = branch.operators.split_off(mappable_operators(branch)?);
            let mapped = std::mem::replace(branch, Branch { source: BranchSource::Rows(Input::State), operators });
            (self.map, self.defers_mapping) = (Some((mapped, OutputMode::Keep)), true);
        }
        Ok(self.add(StagePlan { branches: fragment.branches, relays_state: false, output_mode }))
    }

    fn add(&mut self, stage_plan: StagePlan) -> StageId {
        self.stages.push(stage_plan);
        self.stages.len() as StageId - 1
    }
}

pub(super) fn shared_partition_keys(window: &Window) -> Vec<Expr> {
    let partitions = window.window_expr.iter().map(|function| match function.clone().unalias_nested().data {
        Expr::WindowFunction(call) => call.params.partition_by,
        _ => Vec::new(),
    });
    let shared = partitions.reduce(|shared, keys| shared.into_iter().filter(|key| keys.contains(key)).collect());
    shared.unwrap_or_default()
}

/// How many of its operators come before the first that reads a stage, as a mapper cannot.
fn mappable_operators(branch: &Branch) -> Result<usize> {
    for (place, operator) in branch.operators.iter().enumerate() {
        if !broadcast::stages_in(&operator.plan)?.is_empty() {
            return Ok(place);
        }
    }
    Ok(branch.operators.len())
}

pub(super) fn has_subquery(node: &LogicalPlan) -> bool {
    let is_subquery = |expr: &Expr| Ok(matches!(expr, Expr::ScalarSubquery(_)));
    node.expressions().iter().any(|expr| expr.exists(is_subquery).unwrap_or(true))
}

pub(super) fn placeholder(schema: &DFSchemaRef) -> LogicalPlan {
    LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema: schema.clone() })
}

/// The same node, with the same schema, over other inputs.
pub(super) fn with_inputs(node: LogicalPlan, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    Ok(node.map_children(|own| Ok(Transformed::yes(inputs.next().unwrap_or(own))))?.data)
}
