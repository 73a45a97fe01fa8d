//! Makes long merges and evaluations interruptible, though the code that runs them knows nothing of it.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_compute::budget::Pause;
use firstlight_compute::runs::Combine;
use firstlight_compute::{Coverage, MapOutput, Page, Pages, Program, ProgramAnswer, Result, Stage};
use firstlight_model::{Chunk, Failure, StageId};

use super::Working;

/// A job's program that, between any two pages, gives way to more urgent work and stops if the job has ended.
pub(super) struct Courteous {
    pub(super) program: Arc<dyn Program>,
    pub(super) working: Arc<Working>,
}

impl Working {
    pub(super) async fn program(self: &Arc<Self>) -> Result<Courteous> {
        Ok(Courteous { program: self.context.loader.program(&self.job).await?, working: self.clone() })
    }
}

impl Courteous {
    pub(super) fn merger(self, stage: Option<StageId>) -> Merger {
        Merger { program: self.program.clone(), stage, pause: Arc::new(move || self.pause()) }
    }

    fn pause(&self) -> Result<()> {
        self.working.pool().yield_to_foreground();
        match self.working.ended.is_cancelled() {
            true => Err(Failure::Transient("the job has ended".to_owned())),
            false => Ok(()),
        }
    }
}

impl Program for Courteous {
    fn schema(&self) -> SchemaRef {
        self.program.schema()
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        self.program.map(chunk)
    }

    fn digest(&self, page: &Page) -> Result<u64> {
        // SQL is deterministic, and has no time to spare for showing it.
        if self.working.job.plan.work.is_user_code() { self.program.digest(page) } else { Ok(0) }
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        self.pause()?;
        self.program.combine(pages)
    }

    fn stages(&self) -> &[Arc<dyn Stage>] {
        self.program.stages()
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        self.program.reduce(Box::new(state.map(|page| self.pause().and(page))), coverage)
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        self.program.finish(partitions, coverage)
    }
}

/// Merges a job's state, or the output of one of its stages, with a pause before each step.
#[derive(Clone)]
pub(super) struct Merger {
    pub(super) program: Arc<dyn Program>,
    pub(super) stage: Option<StageId>,
    pub(super) pause: Pause,
}

impl Combine for Merger {
    fn merge(&self, pages: &[Page]) -> Result<Page> {
        (self.pause)()?;
        match self.stage {
            Some(stage) => stage_of(&*self.program, stage)?.combine(pages),
            None => self.program.combine(pages),
        }
    }
}

pub(super) fn stage_of(program: &dyn Program, stage: StageId) -> Result<&dyn Stage> {
    let missing = || Failure::Permanent(format!("the plan wires a stage {stage}, but its program has no code for one"));
    program.stages().get(stage as usize).map(Arc::as_ref).ok_or_else(missing)
}
