//! Cuts a logical plan into stages, from its leaves upward.
//!
//! Invariant: the rows of a [`Stream`] are, as a multiset, exactly those of the plan node that it stands for. Which
//! partition has which, and in what order, is left open. So whatever depends on order is done after a sort.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, DataFusionError};
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, Projection, SortExpr, Subquery, Window};
use firstlight_model::{Input, StageId};

use super::choice::Smallness;
use super::layout::{Branch, NullKeys, Outlet, Ranking, Source, Step};
use super::{inlet, pushdown};
use crate::error::Result;
use crate::operators::{Operator, Slice};
use crate::route::Route;

/// A plan node's rows.
#[derive(Clone)]
pub(super) enum Flow {
    /// Any partition can work them all out, from this.
    Small(LogicalPlan),
    Large(Stream),
}

/// Rows that are spread over the partitions, in a stage that has yet to be given its outlet.
#[derive(Clone)]
pub(super) struct Stream {
    pub branches: Vec<Branch>,
    pub schema: DFSchemaRef,
    /// A guess, which takes no account of filters.
    pub rows: u64,
}

impl Stream {
    pub(super) fn new(source: Source, schema: &DFSchemaRef, rows: u64) -> Stream {
        Stream { branches: vec![Branch { source, operators: Vec::new() }], schema: schema.clone(), rows }
    }

    /// The input to give a node that these rows pass through.
    pub(super) fn stand_in(&self) -> LogicalPlan {
        stand_in(&self.schema)
    }

    /// Passes the rows through `node`, as its input number `side`. It has one `other` input at most.
    pub(super) fn through(mut self, node: LogicalPlan, side: usize, other: Option<LogicalPlan>) -> Result<Stream> {
        let mut inputs = Vec::from_iter(other);
        inputs.insert(side, self.stand_in());
        let operator = Operator { plan: with_inputs(node, inputs)?, side };
        self.schema = operator.plan.schema().clone();
        self.branches.iter_mut().for_each(|branch| branch.operators.push(operator.clone()));
        Ok(self)
    }
}

impl Flow {
    pub(super) fn into_stream(self) -> Stream {
        match self {
            Flow::Large(stream) => stream,
            Flow::Small(plan) => Stream::new(Source::Once(plan.clone()), plan.schema(), 0),
        }
    }
}

pub(super) struct Planner {
    pub smallness: Smallness,
    pub has_long_lists: bool,
    pub map: Option<(Branch, Outlet)>,
    pub steps: Vec<Step>,
    /// Whether mappers have to send their rows as they are, only because something that they need is not there yet.
    pub defers_mapping: bool,
}

impl Planner {
    pub(super) fn new(smallness: Smallness, has_long_lists: bool) -> Planner {
        Planner { smallness, has_long_lists, map: None, steps: Vec::new(), defers_mapping: false }
    }

    /// `sampled` says which input to take at each node, to get from this one down to the sampled scan.
    pub(super) fn flow(&mut self, plan: &LogicalPlan, sampled: Option<&[usize]>) -> Result<Flow> {
        if let Some(route) = Route::from_scan(plan, Vec::new()) {
            if self.smallness.holds_in_stages(&route) {
                return Ok(Flow::Small(plan.clone()));
            }
            let source = Source::Scan { scan: plan.clone(), sampled: sampled.is_some() };
            return Ok(Flow::Large(Stream::new(source, plan.schema(), route.table_rows())));
        }
        if let Some([0, further @ ..]) = sampled
            && let Some(moved) = pushdown::off_the_route(plan, further)
        {
            return self.flow(&moved, Some(further));
        }
        let inputs = plan.inputs().into_iter().enumerate();
        let inputs = inputs.map(|(side, input)| self.flow(input, sampled.and_then(|way| way.strip_prefix(&[side]))));
        let inputs = inputs.collect::<Result<Vec<Flow>>>()?;
        let node = self.with_small_subqueries(plan.clone())?;
        self.apply(node, inputs)
    }

    /// What `node` makes of `inputs`, which take the place of its own.
    pub(super) fn apply(&mut self, node: LogicalPlan, inputs: Vec<Flow>) -> Result<Flow> {
        let stream = match (&node, &inputs[..]) {
            _ if inputs.iter().all(|input| matches!(input, Flow::Small(_))) => None,
            (
                LogicalPlan::Filter(_)
                | LogicalPlan::Projection(_)
                | LogicalPlan::SubqueryAlias(_)
                | LogicalPlan::Unnest(_),
                [Flow::Large(input)],
            ) => Some(input.clone().through(node.clone(), 0, None)?),
            (LogicalPlan::Aggregate(aggregate), [Flow::Large(input)]) => {
                Some(self.aggregate(aggregate, input.clone())?)
            }
            (LogicalPlan::Window(window), [Flow::Large(input)]) => self.window(window, input)?,
            (LogicalPlan::Join(join), [left, right]) => return self.join(join.clone(), [left.clone(), right.clone()]),
            (LogicalPlan::Union(_), _) => {
                let streams: Vec<Stream> = inputs.iter().cloned().map(Flow::into_stream).collect();
                let rows = streams.iter().map(|stream| stream.rows).sum();
                let branches = streams.into_iter().flat_map(|stream| stream.branches).collect();
                Some(Stream { branches, schema: node.schema().clone(), rows })
            }
            _ => None,
        };
        if let Some(stream) = stream {
            return Ok(Flow::Large(stream));
        }
        let keys = match &node {
            LogicalPlan::Sort(sort) if !has_subquery(&node) => Some(&sort.expr[..]),
            LogicalPlan::Limit(_) => Some(&[][..]),
            _ => None,
        };
        let most = if keys.is_some() { Slice::of(&node)?.end() } else { usize::MAX };
        let inputs = inputs.into_iter().map(|input| self.gather_first(input, keys.unwrap_or_default(), most));
        let inputs = inputs.collect::<Result<_>>()?;
        Ok(Flow::Small(with_inputs(node, inputs)?))
    }

    pub(super) fn with_small_subqueries(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        let mut shrink = |expr| match expr {
            Expr::ScalarSubquery(inner) if inner.outer_ref_columns.is_empty() => {
                let mut flow = self.flow(&inner.subquery, None)?;
                if matches!(&flow, Flow::Small(plan) if !inlet::stages_in(plan)?.is_empty()) {
                    flow = Flow::Large(flow.into_stream());
                }
                // A second row is enough to show that it is not a value.
                let subquery = Arc::new(self.gather_first(flow, &[], 2)?);
                Ok(Transformed::yes(Expr::ScalarSubquery(Subquery { subquery, ..inner })))
            }
            other => Ok::<_, DataFusionError>(Transformed::no(other)),
        };
        Ok(node.map_expressions(|expr| expr.transform_up(&mut shrink))?.data)
    }

    /// Shuffles by the keys that all its functions partition by, if there are any.
    fn window(&mut self, window: &Window, input: &Stream) -> Result<Option<Stream>> {
        let keys = shared_partition_keys(window);
        if keys.is_empty() {
            return Ok(None);
        }
        let node = with_inputs(LogicalPlan::Window(window.clone()), vec![input.stand_in()])?;
        let shuffled = self.shuffle(input.clone(), keys, NullKeys::Match)?;
        Ok(Some(Stream::new(Source::Window(shuffled, node), &window.schema, input.rows)))
    }

    pub(super) fn gather(&mut self, flow: Flow) -> Result<LogicalPlan> {
        self.gather_first(flow, &[], usize::MAX)
    }

    /// A small plan whose rows include the first `most` by `keys`.
    fn gather_first(&mut self, flow: Flow, keys: &[SortExpr], most: usize) -> Result<LogicalPlan> {
        match flow {
            Flow::Small(plan) => Ok(plan),
            Flow::Large(stream) => {
                let schema = stream.schema.clone();
                let ranking = Ranking { keys: keys.to_vec(), schema: schema.clone() };
                inlet::new(self.stage(stream, Outlet::Gather(ranking, most))?, &schema)
            }
        }
    }

    pub(super) fn shuffle(&mut self, stream: Stream, keys: Vec<Expr>, nulls: NullKeys) -> Result<Input> {
        let keys = keys.into_iter().enumerate().map(|(place, key)| key.alias(format!("key{place}")));
        let keys = Projection::try_new(keys.collect(), Arc::new(stream.stand_in()))?;
        self.exchange(stream, Outlet::Shuffle(LogicalPlan::Projection(keys), nulls))
    }

    /// The same rows, stored so that more than one stage can read them.
    pub(super) fn store(&mut self, stream: Stream) -> Result<Stream> {
        let (schema, rows) = (stream.schema.clone(), stream.rows);
        Ok(Stream::new(Source::Rows(self.exchange(stream, Outlet::Keep)?), &schema, rows))
    }

    /// Ends a stream, and says where each partition finds its share. Mappers do as much of it as they can.
    pub(super) fn exchange(&mut self, mut stream: Stream, outlet: Outlet) -> Result<Input> {
        let mut mapped = None;
        if let Some(place) = stream.branches.iter().position(Branch::is_sampled)
            && mappable_operators(&stream.branches[place])? == stream.branches[place].operators.len()
            && outlet.awaited()?.is_empty()
        {
            mapped = Some(stream.branches.remove(place));
        }
        let Some(mapped) = mapped else { return self.stage(stream, outlet).map(Input::Partitioned) };
        self.map = Some((mapped, outlet.clone()));
        if stream.branches.is_empty() {
            return Ok(Input::State);
        }
        Ok(Input::Partitioned(self.add(Step { branches: stream.branches, relays_state: true, outlet })))
    }

    /// Ends a stream with a stage of its own.
    pub(super) fn stage(&mut self, mut stream: Stream, outlet: Outlet) -> Result<StageId> {
        if let Some(branch) = stream.branches.iter_mut().find(|branch| branch.is_sampled()) {
            let operators = branch.operators.split_off(mappable_operators(branch)?);
            let mapped = std::mem::replace(branch, Branch { source: Source::Rows(Input::State), operators });
            (self.map, self.defers_mapping) = (Some((mapped, Outlet::Keep)), true);
        }
        Ok(self.add(Step { branches: stream.branches, relays_state: false, outlet }))
    }

    fn add(&mut self, step: Step) -> StageId {
        self.steps.push(step);
        self.steps.len() as StageId - 1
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
        if !inlet::stages_in(&operator.plan)?.is_empty() {
            return Ok(place);
        }
    }
    Ok(branch.operators.len())
}

pub(super) fn has_subquery(node: &LogicalPlan) -> bool {
    let is_subquery = |expr: &Expr| Ok(matches!(expr, Expr::ScalarSubquery(_)));
    node.expressions().iter().any(|expr| expr.exists(is_subquery).unwrap_or(true))
}

pub(super) fn stand_in(schema: &DFSchemaRef) -> LogicalPlan {
    LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema: schema.clone() })
}

/// The same node, with the same schema, over other inputs.
pub(super) fn with_inputs(node: LogicalPlan, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    Ok(node.map_children(|own| Ok(Transformed::yes(inputs.next().unwrap_or(own))))?.data)
}
