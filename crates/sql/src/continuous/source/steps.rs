//! Evaluates a source over the records of some keys, with the batch operators.
//!
//! Invariant: asked for a span of anchors, a step gives exactly the rows with those anchors that it would give over the whole
//! stream. It asks its inputs for a wider span where it needs one, and passes on nothing that it computed from part of a frame.

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::LogicalPlan;

use super::time_bounds::Span;
use crate::error::Result;
use crate::operators::{RowBatch, local, scan_of, with_inputs};

/// One operator of a source.
pub(super) enum Step {
    /// These columns of the stream.
    Records { columns: Vec<usize>, schema: DFSchemaRef },
    /// A plan that reads only tables.
    Fixed(LogicalPlan),
    Node {
        plan: LogicalPlan,
        /// Each input, and where the anchors that are needed of it lie from the node's own.
        inputs: Vec<(Step, Span)>,
        /// If the node also gives rows that were not asked for: the column to tell them by, and its distance from the anchor.
        anchor: Option<(usize, Span)>,
    },
}

/// All the records of some keys.
pub(super) struct Records<'a> {
    pub rows: RowBatch,
    /// Which of the stream's columns those rows have, in rising order.
    pub columns: &'a [usize],
    pub time_place: usize,
}

impl Step {
    /// A row-wise operator.
    pub(super) fn above(plan: &LogicalPlan, input: Step) -> Step {
        Step::Node { plan: plan.clone(), inputs: vec![(input, Span::default())], anchor: None }
    }

    /// Reads the joined tables, so that no window has to.
    pub(super) fn read_tables(&mut self) -> Result<()> {
        match self {
            Step::Records { .. } => {}
            Step::Fixed(plan) => *plan = scan_of(local::evaluate(plan)?, plan.schema())?,
            Step::Node { inputs, .. } => inputs.iter_mut().try_for_each(|(input, _)| input.read_tables())?,
        }
        Ok(())
    }

    /// The rows whose anchors are in `anchors`.
    pub(super) fn rows(&self, records: &Records<'_>, anchors: Span) -> Result<RowBatch> {
        local::evaluate(&self.plan(records, anchors)?)
    }

    fn plan(&self, records: &Records<'_>, anchors: Span) -> Result<LogicalPlan> {
        match self {
            Step::Records { columns, schema } => {
                let places = columns.iter().map(|column| records.columns.partition_point(|other| other < column));
                let own =
                    RowBatch::new(places.map(|it| records.rows.columns[it].clone()).collect(), records.rows.count);
                scan_of(own.filter(&times_within(&records.rows, records.time_place, anchors))?, schema)
            }
            Step::Fixed(plan) => Ok(plan.clone()),
            Step::Node { plan, inputs, anchor } => {
                let inputs = inputs.iter().map(|(input, needed)| input.plan(records, anchors + *needed));
                let node = with_inputs(plan.clone(), inputs.collect::<Result<_>>()?)?;
                let &Some((place, distance)) = anchor else { return Ok(node) };
                let rows = local::evaluate(&node)?;
                scan_of(rows.filter(&times_within(&rows, place, anchors + distance))?, plan.schema())
            }
        }
    }
}

/// Which rows have a time in `span`, in the column at `place`.
pub(super) fn times_within(rows: &RowBatch, place: usize, span: Span) -> BooleanArray {
    BooleanArray::from_unary(rows.columns[place].as_primitive::<TimestampMicrosecondType>(), |time| span.contains(time))
}
