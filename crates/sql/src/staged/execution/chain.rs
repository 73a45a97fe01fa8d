//! A branch's row-wise operators, some of which may read an earlier stage.
//!
//! Invariant: whatever reads only small tables is prepared once on a node, for all its partitions and cuts.

use std::sync::Arc;
use std::time::Duration;

use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::budget;
use parking_lot::Mutex;

use super::broadcast::fill_broadcasts;
use super::context::StageContext;
use crate::error::Result;
use crate::operators::{Operator, Pipeline, RowBatch, Sink, local};
use crate::staged::broadcast;

const LOCK_WAIT: Duration = Duration::from_millis(5);

pub(super) struct OperatorChain(Vec<Segment>);

struct Segment {
    operators: Vec<Operator>,
    /// Absent if they read a stage, whose rows may differ from cut to cut.
    shared: Option<Mutex<Option<Arc<PreparedSegment>>>>,
}

/// A stretch, ready for rows.
pub(super) enum PreparedSegment {
    Pipeline(Pipeline),
    Unnest(Box<LogicalPlan>),
}

impl OperatorChain {
    pub(super) fn new(operators: &[Operator]) -> Result<OperatorChain> {
        let mut segments: Vec<Segment> = Vec::new();
        for operator in operators {
            let is_shared = broadcast::stages_in(&operator.plan)?.is_empty();
            match segments.last_mut() {
                Some(last)
                    if last.shared.is_some() == is_shared
                        && last.operators[0].is_row_wise()
                        && operator.is_row_wise() =>
                {
                    last.operators.push(operator.clone());
                }
                _ => {
                    segments.push(Segment { operators: vec![operator.clone()], shared: is_shared.then(Mutex::default) })
                }
            }
        }
        Ok(OperatorChain(segments))
    }

    pub(super) fn prepare(&self, context: Option<&StageContext>) -> Result<Vec<Arc<PreparedSegment>>> {
        let prepare = |Segment { operators, shared }: &Segment| {
            let Some(shared) = shared else { return prepare_segment(operators, context) };
            // The task that holds the lock may be waiting for this one's turn to end.
            let mut shared = loop {
                match shared.try_lock_for(LOCK_WAIT) {
                    Some(shared) => break shared,
                    None => budget::check()?,
                }
            };
            match &mut *shared {
                Some(segment) => Ok(segment.clone()),
                vacant => Ok(vacant.insert(prepare_segment(operators, None)?).clone()),
            }
        };
        self.0.iter().map(prepare).collect()
    }
}

fn prepare_segment(operators: &[Operator], context: Option<&StageContext>) -> Result<Arc<PreparedSegment>> {
    let with_broadcasts =
        |operator: &Operator| Ok(Operator { plan: fill_broadcasts(&operator.plan, context)?, side: operator.side });
    Ok(Arc::new(match &operators.iter().map(with_broadcasts).collect::<Result<Vec<_>>>()?[..] {
        [Operator { plan: unnest @ LogicalPlan::Unnest(_), .. }] => PreparedSegment::Unnest(Box::new(unnest.clone())),
        row_wise => PreparedSegment::Pipeline(Pipeline::new(row_wise)?),
    }))
}

/// Gives `sink` what becomes of `rows`, in any number of batches, none of them empty.
pub(super) fn pass(segments: &[Arc<PreparedSegment>], rows: RowBatch, sink: Sink<'_>) -> Result<()> {
    if rows.count == 0 {
        return Ok(());
    }
    let Some((segment, later)) = segments.split_first() else { return sink(rows) };
    match &**segment {
        PreparedSegment::Pipeline(pipeline) => pipeline.run(rows, &mut |rows| pass(later, rows, sink)),
        PreparedSegment::Unnest(plan) => pass(later, local::apply(plan, vec![rows.decoded()?])?, sink),
    }
}
