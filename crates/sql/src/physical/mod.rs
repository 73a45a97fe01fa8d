//! The physical plan of a batch query: plain data, which every node derives again from the query's text.
//!
//! Maps come first, then any number of stages, and then a final step. Most queries need no stage.
//!
//! Invariant: no plan node in a stage has a large table beneath it. Where rows stream in, the node's input is a
//! placeholder that has only a schema. Where an earlier stage is read in full, it is a [broadcast
//! input](broadcast).

pub(crate) mod broadcast;

use arrow::datatypes::DataType;
use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::{Aggregate, LogicalPlan, SortExpr};
use firstlight_compute::aggregate::Percentile;
use firstlight_model::{Input, Plan, StageGraph, StageId};

use crate::analysis::scaling::Scaling;
use crate::analysis::split::PlanSplit;
use crate::analysis::union_scan::UnionScan;
use crate::error::Result;
use crate::operators::{Operator, Order, ScanPath, TopRanks};

/// The map phase, the stages in dependency order, and the step that makes an answer.
pub(crate) struct PhysicalPlan {
    /// The path of the table that map tasks read, or of the first if they read a union.
    pub sampled: Option<ScanPath>,
    /// What map tasks do with the sampled table, if there is one.
    pub map: Option<(Branch, OutputMode)>,
    pub stages: Vec<StagePlan>,
    pub final_step: FinalStep,
}

/// How the output of the maps, or of the last stage, becomes an answer.
pub(crate) enum FinalStep {
    /// Reducers and the coordinator run the rest of the sampled path. Its aggregate can be scaled up, and given intervals.
    Reduce(Reduction),
    /// The last stage produces rows. Early answers are the unscaled result so far.
    Rows(RowOutput),
    /// Nothing is mapped, and the coordinator evaluates the whole query.
    Local,
}

/// The first aggregate on the sampled table's path, and the operators after it.
pub(crate) struct Reduction {
    pub path: ScanPath,
    /// Without one, the state is plain rows.
    pub node: Option<Aggregate>,
    /// Where the aggregate's partial state comes from.
    pub state: Input,
    /// The path's operators above the aggregate, with their large subqueries and other branches replaced by broadcast inputs.
    pub above: Vec<Operator>,
    /// Whether one more stage brings the state and those inputs to the reducers. Otherwise they hold the maps' output.
    pub has_stage: bool,
}

impl Reduction {
    pub(crate) fn split(&self) -> Result<PlanSplit> {
        PlanSplit::through_unions(self.path.clone())
    }

    /// The inputs of the final stage: the state first, then the stages that subqueries read.
    pub(crate) fn inputs(&self) -> Result<Vec<Input>> {
        let mut inputs = vec![self.state];
        for operator in &self.above {
            inputs.extend(broadcast::stages_in(&operator.plan)?.into_iter().map(Input::Broadcast));
        }
        Ok(inputs)
    }
}

/// The plan of one stage: the union of its branches, sent to one output.
pub(crate) struct StagePlan {
    pub branches: Vec<Branch>,
    /// The inputs that are copied into this stage's output. Each is part of a `UNION`, to which the maps or an earlier
    /// stage have already applied the same output mode.
    pub relayed: Vec<Input>,
    /// The state of an aggregate by all the keys of the output's grouping sets, from which this stage makes that of each set.
    pub rolled_up: Option<(Input, Aggregate)>,
    pub output_mode: OutputMode,
    pub cuts: Cuts,
}

/// The cuts at which a stage runs its branches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cuts {
    All,
    /// At the last cut it gives nothing.
    Early,
    /// At the others it only copies its relayed inputs.
    Last,
}

/// A source of rows, and the row-wise operators applied to them. A stage has one for each input of a `UNION`.
#[derive(Clone)]
pub(crate) struct Branch {
    pub source: BranchSource,
    pub operators: Vec<Operator>,
    /// Whether a `UNION` mixes these rows with the sampled table's, on their way to an aggregate that is estimated.
    pub is_read_whole: bool,
}

/// Where a branch's rows come from. Any operator that needs its input partitioned is a source.
#[derive(Clone)]
pub(crate) enum BranchSource {
    /// A table scan. The blocks of a `sampled` table are the job's chunks. Others are assigned to the partitions in
    /// turn.
    Scan {
        scan: LogicalPlan,
        sampled: bool,
    },
    /// Several branches of a union, whose blocks are the job's chunks. Each has its operators up to the union.
    Union(UnionScan, Vec<Branch>),
    /// A small plan, which only the first partition evaluates.
    Once(LogicalPlan),
    /// This partition's rows of an input, unchanged.
    Rows(Input),
    /// Those of the maps' stored rows that are from the [lowest levels](crate::execution::units::LEVELS_FOR_LISTS) of
    /// the table's sample.
    LowestLevels,
    /// The final values of an aggregate, from this partition's merged state.
    Groups(Input, Aggregate),
    /// The first few groups of each partition. Groups are in hash order, so these are a random sample.
    SomeGroups(Input, Aggregate),
    /// A join of two inputs that were shuffled by its keys.
    Join([Input; 2], LogicalPlan),
    /// A window operator over an input that was shuffled by its `PARTITION BY`.
    Window(Input, LogicalPlan),
    /// A [key list](broadcast::key_list): the one column of a projection of this input.
    KeyList(Input, LogicalPlan),
    Ranks(PercentileSelection),
    /// The output of a distributed sort. `counted` has the distinct rows with their counts, and `ranged` has the same
    /// after [`OutputMode::Range`]. Only an exact answer reads `ranged`.
    Sorted {
        counted: (Input, Aggregate),
        ranged: Input,
        sort_spec: SortSpec,
    },
}

/// Percentiles of one value. The output has a row for each group with any non-NULL values: its keys, then the
/// percentiles.
#[derive(Clone)]
pub(crate) struct PercentileSelection {
    /// Rows of (keys, value, count), shuffled by the keys.
    pub input: Input,
    pub schema: DFSchemaRef,
    pub percentiles: Vec<(Percentile, DataType)>,
}

/// How a stage's rows become pages, which determines the partition that receives each.
#[derive(Clone)]
pub(crate) enum OutputMode {
    /// Partial aggregation, partitioned by the group keys.
    Group(Aggregate),
    /// Like `Group`, but also records each sampling unit's contribution for the estimator. Rows that arrive through a
    /// stage carry their unit for this. The second field is the aggregate's [`PlanSplit::joint_calls`].
    Observe(Aggregate, Vec<Vec<usize>>),
    /// Hash partitioning by the expressions of a projection.
    Shuffle(LogicalPlan, NullKeys),
    /// The same for the input of a window, which is the second field, without rows that cannot have one of these ranks.
    ShuffleLeading(LogicalPlan, Box<LogicalPlan>, TopRanks),
    /// Rows stay in their partition. A map task has none, so its rows are spread over all of them.
    Keep,
    /// Each partition's top k rows, to be broadcast.
    Gather(SortSpec, usize),
    /// Range partitioning, with the rows of a broadcast input as boundaries, so that hashes rise with the sort order.
    Range(SortSpec, LogicalPlan),
    /// The last stage's rows, passed to `reduce` in the order in which they were produced.
    Answer,
}

/// What a shuffle does with a row that has a NULL key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NullKeys {
    /// NULL is hashed like any other value.
    Match,
    /// The row matches nothing but is in the result, so it goes to any partition, which avoids skew.
    Keep,
    /// The row matches nothing and is not in the result.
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

/// How the last stage's rows become the answer.
pub(crate) struct RowOutput {
    pub schema: DFSchemaRef,
    /// The final sort, limits and projections, which are still to be applied.
    pub operators: Vec<Operator>,
    pub row_order: RowOrder,
    /// Whether, at an early cut, the last stage gives the state of the sampled table's aggregate in place of rows.
    pub is_estimated: bool,
}

/// How the last stage's rows are ordered across partitions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RowOrder {
    Unordered,
    /// The first partition has all the rows, in their final order.
    SinglePartition,
    /// At the final cut the rows are range-partitioned and sorted, so each partition writes its own output file.
    Ranged,
}

impl PhysicalPlan {
    /// The union of which map tasks read several branches, if any.
    pub(crate) fn union_scan(&self) -> Option<&UnionScan> {
        match &self.map.as_ref()?.0.source {
            BranchSource::Union(scan, _) => Some(scan),
            _ => None,
        }
    }

    /// Which values of an early answer are scaled up. With no sampled table there are no early answers.
    pub(crate) fn scaling(&self, plan: &Plan) -> Result<Option<Scaling>> {
        let along = |path: &ScanPath| match &self.final_step {
            FinalStep::Reduce(reduction) => Scaling::of(&reduction.split()?, plan),
            FinalStep::Rows(rows) if rows.is_estimated => Scaling::of(&PlanSplit::along(path.clone()), plan),
            FinalStep::Rows(_) | FinalStep::Local => Scaling::unscaled(path),
        };
        self.sampled.as_ref().map(along).transpose()
    }

    /// The dependencies between the stages, which is all that the rest of the engine knows of them.
    pub(crate) fn stage_graph(&self) -> Result<StageGraph> {
        let mut stage_graph = StageGraph::default();
        for stage_plan in &self.stages {
            stage_graph.add(stage_plan.inputs()?);
        }
        if let FinalStep::Reduce(reduction @ Reduction { has_stage: true, .. }) = &self.final_step {
            stage_graph.add(reduction.inputs()?);
        }
        Ok(stage_graph)
    }
}

impl StagePlan {
    pub(crate) fn new(branches: Vec<Branch>, output_mode: OutputMode) -> StagePlan {
        StagePlan { branches, relayed: Vec::new(), rolled_up: None, output_mode, cuts: Cuts::All }
    }

    fn inputs(&self) -> Result<Vec<Input>> {
        let mut inputs = self.relayed.clone();
        inputs.extend(self.rolled_up.as_ref().map(|(input, _)| *input));
        let mut plans = Vec::from_iter(self.output_mode.plan());
        for branch in &self.branches {
            plans.extend(branch.operators.iter().map(|operator| &operator.plan));
            match &branch.source {
                BranchSource::Scan { .. } | BranchSource::Union(..) => {}
                BranchSource::LowestLevels => inputs.push(Input::State),
                BranchSource::Once(plan) => plans.push(plan),
                BranchSource::Rows(input)
                | BranchSource::KeyList(input, _)
                | BranchSource::Groups(input, _)
                | BranchSource::SomeGroups(input, _) => inputs.push(*input),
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
        // A canonical order, since a task is given its inputs by position.
        inputs.sort_by_key(|input| (input.stage(), matches!(input, Input::Broadcast(_))));
        inputs.dedup();
        Ok(inputs)
    }
}

impl OutputMode {
    pub(crate) fn plan(&self) -> Option<&LogicalPlan> {
        match self {
            OutputMode::Shuffle(plan, _) | OutputMode::ShuffleLeading(plan, ..) | OutputMode::Range(_, plan) => {
                Some(plan)
            }
            OutputMode::Group(_)
            | OutputMode::Observe(..)
            | OutputMode::Keep
            | OutputMode::Gather(..)
            | OutputMode::Answer => None,
        }
    }

    /// The stages whose broadcast output this needs.
    pub(crate) fn awaited(&self) -> Result<Vec<StageId>> {
        self.plan().map_or(Ok(Vec::new()), broadcast::stages_in)
    }
}

impl Branch {
    pub(crate) fn new(source: BranchSource) -> Branch {
        Branch { source, operators: Vec::new(), is_read_whole: false }
    }

    pub(crate) fn is_sampled(&self) -> bool {
        matches!(self.source, BranchSource::Scan { sampled: true, .. } | BranchSource::Union(..))
    }

    /// The branch as a scan path, if its source is a table.
    pub(crate) fn path(&self) -> Option<ScanPath> {
        let BranchSource::Scan { scan, .. } = &self.source else { return None };
        ScanPath::from_scan(scan, self.operators.clone())
    }
}
