//! A fused chain of row-wise operators: filters, projections and broadcast joins.
//!
//! Invariant: no step copies a column that no later step reads.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray};
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::budget;

use super::broadcast_join::BroadcastJoin;
use super::{Expression, Operator, RowBatch, Sink};
use crate::error::Result;

pub(crate) struct Pipeline {
    steps: Vec<PipelineStep>,
    /// Marks the input columns that the pipeline, or its consumer, reads.
    pub inputs: Vec<bool>,
}

enum PipelineStep {
    Filter { condition: Expression, live: Vec<bool> },
    Project(Vec<Option<Expression>>),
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
                    steps.push(PipelineStep::Project(columns));
                }
                LogicalPlan::Join(join) => {
                    let probe = BroadcastJoin::new(join, operator.side, &live)?;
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
        PipelineStep::Project(columns) => {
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
