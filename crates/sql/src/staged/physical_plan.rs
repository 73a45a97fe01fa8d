//! A query as stages: plain data, which the planner makes and every node derives again.
//!
//! Invariant: a plan node in here has no large table beneath it. Where rows stream in, its input is a stand-in that has
//! only a schema. Where an earlier stage is read whole, it is an [inlet](super::inlet).

use arrow::datatypes::DataType;
use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::{Aggregate, LogicalPlan, SortExpr};
use firstlight_compute::aggregate::Percentile;
use firstlight_model::{Input, StageGraph, StageId};

use super::broadcast;
use crate::error::Result;
use crate::operators::{Operator, Order, ScanPath};

pub(crate) struct PhysicalPlan {
    /// What mappers make of the sampled table, if there is one.
    pub map: Option<(Branch, OutputMode)>,
    pub stages: Vec<StagePlan>,
    pub final_step: FinalStep,
}

pub(crate) enum FinalStep {
    /// The last of the steps gives rows. Early answers are the result so far.
    Rows(RowOutput),
    /// After the steps, one more stage hands on the state of an aggregate, which is scaled up and given intervals.
    Groups(FinalAggregate),
}

/// The one aggregate on the sampled table's route, and all that follows it.
pub(crate) struct FinalAggregate {
    pub path: ScanPath,
    pub node: Aggregate,
    pub state: Input,
    /// What takes the place of the route's operators above the aggregate.
    pub above: Vec<Operator>,
}

impl FinalAggregate {
    /// The state, and then the stages that subqueries read.
    pub(crate) fn inputs(&self) -> Result<Vec<Input>> {
        let mut inputs = vec![self.state];
        for operator in &self.above {
            inputs.extend(broadcast::stages_in(&operator.plan)?.into_iter().map(Input::Broadcast));
        }
        Ok(inputs)
    }
}

/// One stage.
pub(crate) struct StagePlan {
    pub branches: Vec<Branch>,
    /// Whether the state was made by the same outlet, and joins the output as it is.
    pub relays_state: bool,
    pub output_mode: OutputMode,
}

/// Where rows come from, and what is done to them one by one. A `UNION` has several.
#[derive(Clone)]
pub(crate) struct Branch {
    pub source: BranchSource,
    pub operators: Vec<Operator>,
}

#[derive(Clone)]
pub(crate) enum BranchSource {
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
    Ranks(PercentileSelection),
    /// Distinct rows with their counts, and the same by [`Outlet::Range`]. Only an exact answer needs the latter.
    Sorted {
        counted: (Input, Aggregate),
        ranged: Input,
        sort_spec: SortSpec,
    },
}

/// Some percentiles of one value. It gives a row for each group that has any values: its keys, and then those.
#[derive(Clone)]
pub(crate) struct PercentileSelection {
    /// Rows of keys, a value and how often it came, which have been shuffled by the keys.
    pub input: Input,
    pub schema: DFSchemaRef,
    pub percentiles: Vec<(Percentile, DataType)>,
}

/// How rows become pages, and so which partition they go to.
#[derive(Clone)]
pub(crate) enum OutputMode {
    Group(Aggregate),
    /// The same, noting what each observed block adds. Rows that come by way of a stage carry their block.
    Observe(Aggregate),
    /// By the columns of a projection.
    Shuffle(LogicalPlan, NullKeys),
    /// They stay where they are. A mapper's are scattered.
    Keep,
    /// The first so many, to be read whole.
    Gather(SortSpec, usize),
    /// By where they rank among the rows of an inlet, so that hashes rise with the order.
    Range(SortSpec, LogicalPlan),
    /// In the order given, for `reduce`.
    Answer,
}

/// What a shuffle does with a row that has a NULL key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NullKeys {
    /// NULL is a value like any other.
    Match,
    /// It matches nothing but is in the result, so any partition will do.
    Keep,
    Drop,
}

/// An `ORDER BY`, whose ties are broken by every column.
#[derive(Clone)]
pub(crate) struct SortSpec {
    pub keys: Vec<SortExpr>,
    pub schema: DFSchemaRef,
}

impl SortSpec {
    pub(crate) fn order(&self) -> Result<Order> {
        Order::canonical(&self.keys, &self.schema)
    }
}

/// What becomes of the last stage's rows.
pub(crate) struct RowOutput {
    pub schema: DFSchemaRef,
    /// A sort, limits and projections, which are still to be applied.
    pub operators: Vec<Operator>,
    pub row_order: RowOrder,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RowOrder {
    Unordered,
    /// The first partition has them all, in order.
    SinglePartition,
    /// At the last cut they are in order, partition after partition, and each partition writes its own.
    Ranged,
}

impl PhysicalPlan {
    pub(crate) fn stage_graph(&self) -> Result<StageGraph> {
        let mut stage_graph = StageGraph::default();
        for stage_plan in &self.stages {
            stage_graph.add(stage_plan.inputs()?);
        }
        if let FinalStep::Groups(aggregate) = &self.final_step {
            stage_graph.add(aggregate.inputs()?);
        }
        Ok(stage_graph)
    }
}

impl StagePlan {
    fn inputs(&self) -> Result<Vec<Input>> {
        let mut inputs = Vec::from_iter(self.relays_state.then_some(Input::State));
        let mut plans = Vec::from_iter(self.output_mode.plan());
        for branch in &self.branches {
            plans.extend(branch.operators.iter().map(|operator| &operator.plan));
            match &branch.source {
                BranchSource::Scan { .. } => {}
                BranchSource::Once(plan) => plans.push(plan),
                BranchSource::Rows(input) | BranchSource::Groups(input, _) | BranchSource::SomeGroups(input, _) => {
                    inputs.push(*input)
                }
                BranchSource::Join(sides, plan) => {
                    inputs.extend(sides);
                    plans.push(plan);
                }
                BranchSource::Window(input, plan) => {
                    inputs.push(*input);
                    plans.push(plan);
                }
                BranchSource::Ranks(ranks) => inputs.push(ranks.input),
                BranchSource::Sorted { counted, ranged, .. } => inputs.extend([counted.0, *ranged]),
            }
        }
        for plan in plans {
            inputs.extend(broadcast::stages_in(plan)?.into_iter().map(Input::Broadcast));
        }
        inputs.sort_by_key(|input| (input.stage(), matches!(input, Input::Broadcast(_))));
        inputs.dedup();
        Ok(inputs)
    }
}

impl OutputMode {
    pub(crate) fn plan(&self) -> Option<&LogicalPlan> {
        match self {
            OutputMode::Shuffle(plan, _) | OutputMode::Range(_, plan) => Some(plan),
            OutputMode::Group(_)
            | OutputMode::Observe(_)
            | OutputMode::Keep
            | OutputMode::Gather(..)
            | OutputMode::Answer => None,
        }
    }

    /// The stages that it reads whole.
    pub(crate) fn awaited(&self) -> Result<Vec<StageId>> {
        self.plan().map_or(Ok(Vec::new()), broadcast::stages_in)
    }
}

impl Branch {
    pub(crate) fn is_sampled(&self) -> bool {
        matches!(self.source, BranchSource::Scan { sampled: true, .. })
    }

    /// The way from its table, if it starts at one.
    pub(crate) fn path(&self) -> Option<ScanPath> {
        let BranchSource::Scan { scan, .. } = &self.source else { return None };
        ScanPath::from_scan(scan, self.operators.clone())
    }
}
