//! A query as stages: plain data, which the planner makes and every node derives again.
//!
//! Invariant: a plan node in here has no large table beneath it. Where rows stream in, its input is a stand-in that has
//! only a schema. Where an earlier stage is read whole, it is an [inlet](super::inlet).

use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::{Aggregate, LogicalPlan, SortExpr};
use firstlight_model::{Input, StageGraph, StageId};

use super::inlet;
use super::ranks::Ranks;
use crate::error::Result;
use crate::operators::{Operator, Order};
use crate::route::Route;

pub(super) struct Layout {
    /// What mappers make of the sampled table, if there is one.
    pub map: Option<(Branch, Outlet)>,
    pub steps: Vec<Step>,
    pub conclusion: Conclusion,
}

pub(super) enum Conclusion {
    /// The last of the steps gives rows. Early answers are the result so far.
    Rows(Ending),
    /// After the steps, one more stage hands on the state of an aggregate, which is scaled up and given intervals.
    Groups(Summit),
}

/// The one aggregate on the sampled table's route, and all that follows it.
pub(super) struct Summit {
    pub route: Route,
    pub node: Aggregate,
    pub state: Input,
    /// What takes the place of the route's operators above the aggregate.
    pub above: Vec<Operator>,
}

impl Summit {
    /// The state, and then the stages that subqueries read.
    pub(super) fn inputs(&self) -> Result<Vec<Input>> {
        let mut inputs = vec![self.state];
        for operator in &self.above {
            inputs.extend(inlet::stages_in(&operator.plan)?.into_iter().map(Input::Broadcast));
        }
        Ok(inputs)
    }
}

/// One stage.
pub(super) struct Step {
    pub branches: Vec<Branch>,
    /// Whether the state was made by the same outlet, and joins the output as it is.
    pub relays_state: bool,
    pub outlet: Outlet,
}

/// Where rows come from, and what is done to them one by one. A `UNION` has several.
#[derive(Clone)]
pub(super) struct Branch {
    pub source: Source,
    pub operators: Vec<Operator>,
}

#[derive(Clone)]
pub(super) enum Source {
    /// A table, whose blocks are chunks if it is `sampled`, and otherwise are dealt to the partitions.
    Scan {
        scan: LogicalPlan,
        sampled: bool,
    },
    /// Something small, which the first partition works out.
    Once(LogicalPlan),
    Rows(Input),
    Groups(Input, Aggregate),
    /// The first groups of each partition. They are in the order of their hashes, and so a random sample.
    SomeGroups(Input, Aggregate),
    /// Both sides have been shuffled by their keys.
    Join([Input; 2], LogicalPlan),
    /// The rows have been shuffled by their `PARTITION BY`.
    Window(Input, LogicalPlan),
    Ranks(Ranks),
    /// Distinct rows with their counts, and the same by [`Outlet::Range`]. Only an exact answer needs the latter.
    Sorted {
        counted: (Input, Aggregate),
        ranged: Input,
        ranking: Ranking,
    },
}

/// How rows become pages, and so which partition they go to.
#[derive(Clone)]
pub(super) enum Outlet {
    Group(Aggregate),
    /// The same, noting what each observed block adds. Rows that come by way of a stage carry their block.
    Observe(Aggregate),
    /// By the columns of a projection.
    Shuffle(LogicalPlan, NullKeys),
    /// They stay where they are. A mapper's are scattered.
    Keep,
    /// The first so many, to be read whole.
    Gather(Ranking, usize),
    /// By where they rank among the rows of an inlet, so that hashes rise with the order.
    Range(Ranking, LogicalPlan),
    /// In the order given, for `reduce`.
    Answer,
}

/// What a shuffle does with a row that has a NULL key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum NullKeys {
    /// NULL is a value like any other.
    Match,
    /// It matches nothing but is in the result, so any partition will do.
    Keep,
    Drop,
}

/// An `ORDER BY`, whose ties are broken by every column.
#[derive(Clone)]
pub(super) struct Ranking {
    pub keys: Vec<SortExpr>,
    pub schema: DFSchemaRef,
}

impl Ranking {
    pub(super) fn order(&self) -> Result<Order> {
        Order::canonical(&self.keys, &self.schema)
    }
}

/// What becomes of the last stage's rows.
pub(super) struct Ending {
    pub schema: DFSchemaRef,
    /// A sort, limits and projections, which are still to be applied.
    pub operators: Vec<Operator>,
    pub arrival: Arrival,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Unordered,
    /// The first partition has them all, in order.
    Whole,
    /// At the last cut they are in order, partition after partition, and each partition writes its own.
    Ranged,
}

impl Layout {
    pub(super) fn stage_graph(&self) -> Result<StageGraph> {
        let mut stage_graph = StageGraph::default();
        for step in &self.steps {
            stage_graph.add(step.inputs()?);
        }
        if let Conclusion::Groups(summit) = &self.conclusion {
            stage_graph.add(summit.inputs()?);
        }
        Ok(stage_graph)
    }
}

impl Step {
    fn inputs(&self) -> Result<Vec<Input>> {
        let mut inputs = Vec::from_iter(self.relays_state.then_some(Input::State));
        let mut plans = Vec::from_iter(self.outlet.plan());
        for branch in &self.branches {
            plans.extend(branch.operators.iter().map(|operator| &operator.plan));
            match &branch.source {
                Source::Scan { .. } => {}
                Source::Once(plan) => plans.push(plan),
                Source::Rows(input) | Source::Groups(input, _) | Source::SomeGroups(input, _) => inputs.push(*input),
                Source::Join(sides, plan) => {
                    inputs.extend(sides);
                    plans.push(plan);
                }
                Source::Window(input, plan) => {
                    inputs.push(*input);
                    plans.push(plan);
                }
                Source::Ranks(ranks) => inputs.push(ranks.input),
                Source::Sorted { counted, ranged, .. } => inputs.extend([counted.0, *ranged]),
            }
        }
        for plan in plans {
            inputs.extend(inlet::stages_in(plan)?.into_iter().map(Input::Broadcast));
        }
        inputs.sort_by_key(|input| (input.stage(), matches!(input, Input::Broadcast(_))));
        inputs.dedup();
        Ok(inputs)
    }
}

impl Outlet {
    pub(super) fn plan(&self) -> Option<&LogicalPlan> {
        match self {
            Outlet::Shuffle(plan, _) | Outlet::Range(_, plan) => Some(plan),
            Outlet::Group(_) | Outlet::Observe(_) | Outlet::Keep | Outlet::Gather(..) | Outlet::Answer => None,
        }
    }

    /// The stages that it reads whole.
    pub(super) fn awaited(&self) -> Result<Vec<StageId>> {
        self.plan().map_or(Ok(Vec::new()), inlet::stages_in)
    }
}

impl Branch {
    pub(super) fn is_sampled(&self) -> bool {
        matches!(self.source, Source::Scan { sampled: true, .. })
    }

    /// The way from its table, if it starts at one.
    pub(super) fn route(&self) -> Option<Route> {
        let Source::Scan { scan, .. } = &self.source else { return None };
        Route::from_scan(scan, self.operators.clone())
    }
}
