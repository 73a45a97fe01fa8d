//! A branch's row-wise operators, some of which may read an earlier stage.
//!
//! Invariant: whatever reads only small tables is prepared once on a node, for all its partitions and cuts.

use std::sync::Arc;
use std::time::Duration;

use datafusion::logical_expr::LogicalPlan;
use parking_lot::Mutex;

use super::inlet;
use super::stage::Run;
use crate::error::Result;
use crate::operators::{Operator, Pipeline, Rows, Sink, whole};
use firstlight_compute::budget;

const LOCK_WAIT: Duration = Duration::from_millis(5);

pub(super) struct Chain(Vec<Stretch>);

struct Stretch {
    operators: Vec<Operator>,
    /// Absent if they read a stage, whose rows may differ from cut to cut.
    shared: Option<Mutex<Option<Arc<Link>>>>,
}

/// A stretch, ready for rows.
pub(super) enum Link {
    Pipeline(Pipeline),
    Unnest(Box<LogicalPlan>),
}

impl Chain {
    pub(super) fn new(operators: &[Operator]) -> Result<Chain> {
        let mut stretches: Vec<Stretch> = Vec::new();
        for operator in operators {
            let is_shared = inlet::stages_in(&operator.plan)?.is_empty();
            match stretches.last_mut() {
                Some(last)
                    if last.shared.is_some() == is_shared
                        && last.operators[0].is_row_wise()
                        && operator.is_row_wise() =>
                {
                    last.operators.push(operator.clone());
                }
                _ => stretches
                    .push(Stretch { operators: vec![operator.clone()], shared: is_shared.then(Mutex::default) }),
            }
        }
        Ok(Chain(stretches))
    }

    pub(super) fn prepare(&self, run: Option<&Run>) -> Result<Vec<Arc<Link>>> {
        let prepare = |Stretch { operators, shared }: &Stretch| {
            let Some(shared) = shared else { return link(operators, run) };
            // The task that holds the lock may be waiting for this one's turn to end.
            let mut shared = loop {
                match shared.try_lock_for(LOCK_WAIT) {
                    Some(shared) => break shared,
                    None => budget::check()?,
                }
            };
            match &mut *shared {
                Some(link) => Ok(link.clone()),
                vacant => Ok(vacant.insert(link(operators, None)?).clone()),
            }
        };
        self.0.iter().map(prepare).collect()
    }
}

fn link(operators: &[Operator], run: Option<&Run>) -> Result<Arc<Link>> {
    let fill = |operator: &Operator| Ok(Operator { plan: inlet::fill(&operator.plan, run)?, side: operator.side });
    Ok(Arc::new(match &operators.iter().map(fill).collect::<Result<Vec<_>>>()?[..] {
        [Operator { plan: unnest @ LogicalPlan::Unnest(_), .. }] => Link::Unnest(Box::new(unnest.clone())),
        row_wise => Link::Pipeline(Pipeline::new(row_wise)?),
    }))
}

/// Gives `sink` what becomes of `rows`, in any number of batches, none of them empty.
pub(super) fn pass(links: &[Arc<Link>], rows: Rows, sink: Sink<'_>) -> Result<()> {
    if rows.count == 0 {
        return Ok(());
    }
    let Some((link, later)) = links.split_first() else { return sink(rows) };
    match &**link {
        Link::Pipeline(pipeline) => pipeline.run(rows, &mut |rows| pass(later, rows, sink)),
        Link::Unnest(plan) => pass(later, whole::apply(plan, vec![rows.decoded()?])?, sink),
    }
}
