//! Adds cooperative yielding to a job's code, so that a long merge or evaluation can be interrupted between two pages.
//!
//! The code that merges runs knows nothing of scheduling. It is handed one of these wrappers in place of the program.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_compute::budget::{self, Pause};
use firstlight_compute::runs::Combine;
use firstlight_compute::{
    Changes, Coverage, EarlyResult, HeldPanes, MapOutput, Page, Pages, Program, ProgramAnswer, Result, Stage,
};
use firstlight_model::{Chunk, Failure, StageId};

use super::scope::JobScope;
use crate::jobs::partial_results::WITHHELD;

/// A job's program that, between any two pages, yields to more urgent work, and fails if the job has ended.
pub(super) struct YieldingProgram {
    program: Arc<dyn Program>,
    scope: Arc<JobScope>,
    /// The cut that a reducer is reaching, if the pages are its state.
    coverage: Option<Coverage>,
}

impl YieldingProgram {
    pub(super) fn new(program: Arc<dyn Program>, scope: Arc<JobScope>) -> YieldingProgram {
        YieldingProgram { program, scope, coverage: None }
    }

    /// The same program, for merging a partition's state at this cut.
    pub(super) fn at(self, coverage: &Coverage) -> YieldingProgram {
        YieldingProgram { coverage: Some(coverage.clone()), ..self }
    }

    /// Wraps the job's program, loading it first if need be.
    pub(super) async fn load(scope: &Arc<JobScope>) -> Result<YieldingProgram> {
        Ok(YieldingProgram::new(scope.program().await?, scope.clone()))
    }

    /// A merger that yields as this program does, for the output of `stage`, or for state if that is `None`.
    pub(super) fn into_merger(self, stage: Option<StageId>) -> Merger {
        Merger { program: self.program.clone(), stage, pause: Arc::new(move || self.pause()) }
    }

    fn pausing<'a>(&'a self, pages: Pages<'a>) -> Pages<'a> {
        Box::new(pages.map(|page| self.pause().and(page)))
    }

    fn pause(&self) -> Result<()> {
        self.scope.pool().yield_to_foreground()?;
        match self.scope.ended.is_cancelled() {
            true => Err(Failure::Transient("the job has ended".to_owned())),
            false => Ok(()),
        }
    }
}

impl Program for YieldingProgram {
    fn schema(&self) -> SchemaRef {
        self.program.schema()
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        self.program.map(chunk)
    }

    fn digest(&self, page: &Page) -> Result<u64> {
        self.program.digest(page)
    }

    fn map_and_digest(&self, chunk: &Chunk) -> Result<(MapOutput, u64)> {
        self.program.map_and_digest(chunk)
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        self.pause()?;
        match &self.coverage {
            Some(coverage) => self.program.combine_at(pages, coverage),
            None => self.program.combine(pages),
        }
    }

    fn largest_group_bytes(&self, page: &Page) -> Result<u64> {
        self.program.largest_group_bytes(page)
    }

    fn stages(&self) -> &[Arc<dyn Stage>] {
        self.program.stages()
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        self.program.reduce(self.pausing(state), coverage)
    }

    fn reduce_windows(&self, panes: &mut HeldPanes, added: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        self.program.reduce_windows(panes, self.pausing(added), coverage)
    }

    fn reduce_early(&self, state: Pages<'_>, coverage: &Coverage) -> Result<EarlyResult> {
        let result = budget::for_early_answer(|| self.program.reduce_early(self.pausing(state), coverage))?;
        Ok(result.unwrap_or_else(|| EarlyResult::alone(WITHHELD.clone(), coverage)))
    }

    fn still_holds(&self, earlier: &EarlyResult, added: Pages<'_>) -> Result<bool> {
        Ok(budget::for_early_answer(|| self.program.still_holds(earlier, self.pausing(added)))?.unwrap_or(false))
    }

    fn reduce_changes(
        &self,
        earlier: &EarlyResult,
        changes: Changes<'_>,
        coverage: &Coverage,
    ) -> Result<Option<EarlyResult>> {
        let changes = Changes { before: self.pausing(changes.before), after: self.pausing(changes.after) };
        Ok(budget::for_early_answer(|| self.program.reduce_changes(earlier, changes, coverage))?.flatten())
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        self.program.finish(partitions, coverage)
    }
}

/// Merges pages of a job's state, or of one stage's output, and calls `pause` before each merge.
#[derive(Clone)]
pub(super) struct Merger {
    pub(super) program: Arc<dyn Program>,
    /// The stage whose output the pages are, or `None` if they are state.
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

    fn group_bytes(&self, page: &Page) -> Result<u64> {
        self.program.largest_group_bytes(page)
    }
}

/// The code of one of the program's stages.
pub(super) fn stage_of(program: &dyn Program, stage: StageId) -> Result<&dyn Stage> {
    let missing = || Failure::Permanent(format!("the plan has a stage {stage}, but its program has no code for one"));
    program.stages().get(stage as usize).map(Arc::as_ref).ok_or_else(missing)
}
