//! Running one stage on one partition: from its gathered inputs to a run set of output, or to the partition's yield.

use std::sync::Arc;

use firstlight_compute::budget::Pause;
use firstlight_compute::runs::{Purpose, RunSet, RunStore, RunWriter, Snapshot};
use firstlight_compute::{HashRange, Pages, Program, Result, StageInput, Task};
use firstlight_model::{Failure, Input, Label};
use firstlight_protocol::{Commit, Gathered, StageResult, StageRun};

use super::computing::snapshot_of;
use super::courtesy::{Merger, stage_of};
use super::{Data, Working};
use crate::jobs::job::coverage_of;

impl Working {
    pub(super) async fn run_stage(self: Arc<Self>, run: StageRun, commit: Option<Commit>, inputs: Vec<Gathered<Data>>) {
        let outcome = async {
            let (this, program) = (self.clone(), self.context.loader.program(&self.job).await?);
            self.in_relay(run, move |pause| this.make(program, run, commit, inputs, pause)).await
        };
        let outcome = outcome.await;
        if let Err(Failure::Permanent(why)) = &outcome {
            tracing::info!(job = %self.job.id, ?run, why, "a stage failed");
        }
        self.step(|worker, now| worker.on_stage_run(now, run, outcome));
        self.stage_ended.notify_waiters();
    }

    fn make(
        &self,
        program: Arc<dyn Program>,
        run: StageRun,
        commit: Option<Commit>,
        inputs: Vec<Gathered<Data>>,
        pause: Pause,
    ) -> Result<StageResult<Data>> {
        let (plan, space, stage) = (&self.job.plan, &self.context.space, run.stage_output.stage);
        let merger = |stage| Merger { program: program.clone(), stage, pause: pause.clone() };
        let is_read_again = |input: Input| input == Input::State && commit.as_ref().is_some_and(|it| !it.complete);
        let feed = |(&input, gathered): (&Input, Gathered<Data>)| -> Result<Arc<dyn StageInput>> {
            if is_read_again(input) {
                gathered.pieces.iter().try_for_each(|piece| piece.compact(merger(None)))?;
            }
            Ok(Arc::new(HeldInput { snapshot: joined(space, &gathered)?, merger: merger(input.stage()) }))
        };
        let task = Task {
            partition: run.reduce_task.partition,
            partitions: plan.reducers,
            coverage: commit.as_ref().map(coverage_of),
            inputs: plan.stage_graph.inputs(stage).iter().zip(inputs).map(feed).collect::<Result<_>>()?,
            space: space.clone(),
            pause: pause.clone(),
        };

        let pages = pausing(stage_of(&*program, stage)?.run(task)?, pause.clone());
        match commit.filter(|_| plan.stage_graph.is_last(stage)) {
            Some(commit) => program.reduce(pages, &coverage_of(&commit)).map(StageResult::PartialResult),
            None => pile_up(space, &run.label(), pages, &merger(Some(stage))).map(StageResult::Output),
        }
    }
}

/// All of an input, once its own labels show that it has each chunk or source exactly once (rules 1 to 3).
pub(super) fn joined(space: &RunStore, Gathered { label, pieces }: &Gathered<Data>) -> Result<Snapshot> {
    let whole = RunSet::new(space, Purpose::Reducing);
    pieces.iter().try_for_each(|piece| whole.absorb(&piece.snapshot()))?;
    snapshot_of(&whole, label)
}

/// Holds a stage's pages. Those that rise one after another make one run. The label is added with the last.
fn pile_up(space: &RunStore, label: &Label, pages: Pages<'_>, merger: &Merger) -> Result<Data> {
    let run_set = RunSet::new(space, Purpose::Reducing);
    let (mut writer, mut reached) = (RunWriter::new(space, Purpose::Reducing), None);
    for page in pages {
        let page = page?;
        let (Some(&first), Some(&last)) = (page.hashes().first(), page.hashes().last()) else { continue };
        if reached.replace(last).is_some_and(|reached| first <= reached) {
            let ended = std::mem::replace(&mut writer, RunWriter::new(space, Purpose::Reducing));
            run_set.add(&Label::default(), ended.finish()?)?;
            run_set.compact(merger.clone())?;
        }
        writer.push(page)?;
    }
    run_set.add(label, writer.finish()?)?;
    Ok(Arc::new(run_set))
}

fn pausing<'a>(pages: Pages<'a>, pause: Pause) -> Pages<'a> {
    Box::new(pages.map(move |page| pause().and(page)))
}

struct HeldInput {
    snapshot: Snapshot,
    merger: Merger,
}

impl StageInput for HeldInput {
    fn read(&self, range: HashRange) -> Pages<'static> {
        pausing(self.snapshot.read(range, self.merger.clone()), self.merger.pause.clone())
    }

    fn rows(&self) -> u64 {
        self.snapshot.rows()
    }

    fn bytes(&self) -> u64 {
        self.snapshot.bytes()
    }
}
