//! A fused chain of row-wise operators: filters, projections and broadcast joins.
//!
//! Invariant: no step copies a column that no later step reads.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray};
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::budget;

use super::broadcast_join::BroadcastJoin;
use super::build_side::BuildSide;
use super::key_filter::{KeyFilter, column_behind};
use super::{Expression, Operator, RowBatch, Sink, local, work};
use crate::error::Result;

/// The [`work`] of a step for one row, besides its expressions and its copies.
const STEP_UNITS: usize = 2;

pub(crate) struct Pipeline {
    steps: Vec<PipelineStep>,
    /// Marks the input columns that the pipeline, or its consumer, reads.
    pub inputs: Vec<bool>,
}

enum PipelineStep {
    Filter {
        condition: Expression,
        live: Vec<bool>,
    },
    /// The live columns, and for each column the input that it only passes on, if any.
    Project(Vec<Option<Expression>>, Vec<Option<usize>>),
    Join(Box<BroadcastJoin>),
}

impl Pipeline {
    /// Compiles row-wise `operators`, given in execution order. This reads and indexes the build sides of their joins.
    pub(crate) fn new(operators: &[Operator]) -> Result<Pipeline> {
        let width = operators.last().map_or(0, |last| last.plan.schema().fields().len());
        Pipeline::feeding(operators, vec![true; width])
    }

    /// Like [`Pipeline::new`], when only the `live` columns of the output will be read.
    pub(crate) fn feeding(operators: &[Operator], mut live: Vec<bool>) -> Result<Pipeline> {
        let joins = Vec::from_iter(operators.iter().filter_map(|operator| match &operator.plan {
            LogicalPlan::Join(join) => Some((join.clone(), 1 - operator.side)),
            _ => None,
        }));
        let plans = local::without_repeats(joins.iter().map(|(join, side)| [&*join.left, &join.right][*side]))?;
        let mut build_sides = budget::in_parallel(joins.into_iter().zip(plans), |((join, side), plan)| {
            BuildSide::new(&join, side, local::evaluate(&plan)?)
        })?;
        let mut steps = Vec::new();
        // Liveness analysis runs backwards, from the consumer to the input.
        for operator in operators.iter().rev() {
            let input = operator.input().schema();
            match &operator.plan {
                LogicalPlan::Filter(filter) => {
                    let condition = Expression::compile(&filter.predicate, input)?;
                    steps.push(PipelineStep::Filter { condition: condition.clone(), live: live.clone() });
                    condition.mark_inputs(&mut live);
                }
                LogicalPlan::Projection(projection) => {
                    let columns = projection.expr.iter().zip(&live);
                    let columns =
                        columns.map(|(expr, live)| live.then(|| Expression::compile(expr, input)).transpose());
                    let columns = columns.collect::<Result<Vec<_>, _>>()?;
                    live = vec![false; input.fields().len()];
                    columns.iter().flatten().for_each(|column| column.mark_inputs(&mut live));
                    let passed_on = projection.expr.iter().map(|expr| column_behind(expr, input)).collect();
                    steps.push(PipelineStep::Project(columns, passed_on));
                }
                LogicalPlan::Join(join) if let Some(build) = build_sides.pop() => {
                    let probe = BroadcastJoin::new(join, operator.side, build, &live)?;
                    live = probe.inputs();
                    steps.push(PipelineStep::Join(Box::new(probe)));
                }
                // An alias only renames.
                _ => {}
            }
        }
        steps.reverse();
        Ok(Pipeline { steps, inputs: live })
    }

    /// The filters that its joins put on the input's columns, with the `later` ones that are on the output's.
    pub(crate) fn key_filters(&self, later: Vec<KeyFilter>) -> Vec<KeyFilter> {
        self.steps.iter().rev().fold(later, |later, step| match step {
            PipelineStep::Filter { .. } => later,
            PipelineStep::Project(_, passed_on) => {
                later.into_iter().filter_map(|it| Some(KeyFilter { column: passed_on[it.column]?, ..it })).collect()
            }
            PipelineStep::Join(join) => join.key_filters(later),
        })
    }

    /// Whether an input row can become several. A join may pair a row with every build row that has its key.
    pub(crate) fn may_repeat_rows(&self) -> bool {
        self.most_copies() > 1.0
    }

    /// The most rows that one input row can become.
    pub(crate) fn most_copies(&self) -> f64 {
        let copies = |step: &PipelineStep| if let PipelineStep::Join(join) = step { join.most_copies() } else { 1 };
        self.steps.iter().map(|step| f64::from(copies(step))).product()
    }

    /// Passes `rows` through the pipeline, and sends `sink` the output in any number of non-empty batches.
    pub(crate) fn run(&self, rows: RowBatch, sink: Sink<'_>) -> Result<()> {
        run_steps(&self.steps, rows, sink)
    }
}

fn run_steps(steps: &[PipelineStep], rows: RowBatch, sink: Sink<'_>) -> Result<()> {
    work::spend(|| rows.count * STEP_UNITS)?;
    budget::check()?;
    if rows.count == 0 {
        return Ok(());
    }
    let Some((step, later)) = steps.split_first() else { return sink(rows) };
    match step {
        PipelineStep::Filter { condition, live } => {
            let passed = condition.test(&rows)?;
            run_steps(later, rows.keep(live).filter(&passed)?, sink)
        }
        PipelineStep::Project(columns, _) => {
            let columns = columns.iter().map(|column| match column {
                Some(expression) => expression.evaluate(&rows),
                None => Ok(Arc::new(NullArray::new(rows.count)) as ArrayRef),
            });
            let columns = columns.collect::<Result<_, _>>()?;
            run_steps(later, RowBatch { columns, ..rows }, sink)
        }
        PipelineStep::Join(probe) => probe.run(rows, &mut |joined| run_steps(later, joined, sink)),
    }
}
