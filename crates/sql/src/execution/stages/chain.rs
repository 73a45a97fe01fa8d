//! The row-wise operators of a branch, some of which may read an earlier stage's broadcast output.
//!
//! Invariant: operators that read only small tables are prepared once on each node, and shared by all its partitions
//! and cuts, so a broadcast join's hash table is built once.

use std::sync::Arc;
use std::time::Duration;

use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::budget;
use parking_lot::Mutex;

use super::broadcast::fill_broadcasts;
use super::context::StageContext;
use crate::error::Result;
use crate::operators::{KeyFilter, Operator, Pipeline, RowBatch, Sink, local};
use crate::physical::broadcast;

const LOCK_WAIT: Duration = Duration::from_millis(5);

/// A branch's operators, in segments that are each prepared as a unit.
pub(super) struct OperatorChain(Vec<Segment>);

/// Either consecutive row-wise operators, or one `unnest`.
struct Segment {
    operators: Vec<Operator>,
    /// The cached preparation. `None` if the operators read a stage, whose rows may differ from cut to cut.
    shared: Option<Mutex<Option<Arc<PreparedSegment>>>>,
}

/// A segment that is compiled, and whose broadcast inputs have been read.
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

    /// Prepares each segment, or takes it from the cache. A map task has no `context`, and reads no stage.
    pub(super) fn prepare(&self, context: Option<&StageContext>) -> Result<Vec<Arc<PreparedSegment>>> {
        let prepare = |Segment { operators, shared }: &Segment| {
            let Some(shared) = shared else { return prepare_segment(operators, context) };
            // Poll rather than block: the lock's holder may be paused until this task gives up its thread.
            let mut shared = loop {
                match shared.try_lock_for(LOCK_WAIT) {
                    Some(shared) => break shared,
                    None => budget::check_while_waiting()?,
                }
            };
            match &mut *shared {
                Some(segment) => Ok(segment.clone()),
                vacant => Ok(vacant.insert(prepare_segment(operators, None)?).clone()),
            }
        };
        let prepared = self.0.iter().map(prepare).collect();
        budget::check()?;
        prepared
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

/// Whether the segments can turn one row into several.
pub(super) fn may_repeat_rows(segments: &[Arc<PreparedSegment>]) -> bool {
    segments.iter().any(|segment| match &**segment {
        PreparedSegment::Pipeline(pipeline) => pipeline.may_repeat_rows(),
        PreparedSegment::Unnest(_) => true,
    })
}

/// Marks which of the `width` columns of their input the segments read.
pub(super) fn inputs(segments: &[Arc<PreparedSegment>], width: usize) -> Vec<bool> {
    leading_pipelines(segments).first().map_or_else(|| vec![true; width], |first| first.inputs.clone())
}

/// The filters that the segments' joins put on the columns of their input.
pub(super) fn key_filters(segments: &[Arc<PreparedSegment>]) -> Vec<KeyFilter> {
    leading_pipelines(segments).iter().rev().fold(Vec::new(), |later, pipeline| pipeline.key_filters(later))
}

fn leading_pipelines(segments: &[Arc<PreparedSegment>]) -> Vec<&Pipeline> {
    let pipelines = segments.iter().map_while(|segment| match &**segment {
        PreparedSegment::Pipeline(pipeline) => Some(pipeline),
        PreparedSegment::Unnest(_) => None,
    });
    pipelines.collect()
}

/// Passes `rows` through the segments, and sends `sink` the output in any number of non-empty batches.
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
