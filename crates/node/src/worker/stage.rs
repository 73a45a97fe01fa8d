//! Computes one stage on one partition: from its gathered inputs to a stage output, or to the partial result.
//!
//! Invariant: a stage reads an input only once the input's own labels show that it has each part exactly once.

use std::sync::Arc;

use firstlight_compute::budget::Pause;
use firstlight_compute::runs::{Purpose, RunSet, RunStore, RunWriter, Snapshot};
use firstlight_compute::{HashRange, Pages, Program, Repeatable, Result, StageInput, Task, digest};
use firstlight_model::{Input, Label};
use firstlight_protocol::{Commit, Digest, Gathered, StageResult, StageRun, lineage};

use super::data::{Data, snapshot_of_union};
use super::planted;
use super::program::{Merger, stage_of};
use super::scope::JobScope;
use crate::jobs::job::coverage_of;

/// Runs the stage on the calling thread, charged to the job's account, and calls `pause` between pages.
///
/// `commit` is `None` for a constant stage, whose output is the same at every cut.
pub(super) fn compute(
    scope: &JobScope,
    program: Arc<dyn Program>,
    run: StageRun,
    commit: Option<Commit>,
    inputs: Vec<Gathered<Data>>,
    lineage: Digest,
    pause: Pause,
) -> Result<StageResult<Data>> {
    let has_later_cut = commit.as_ref().is_some_and(|commit| !commit.complete);
    let account = if has_later_cut { scope.account().for_early_answer() } else { scope.account() };
    account.run(pause.clone(), move || {
        let JobScope { job, run_store, .. } = scope;
        let stage = run.stage_output.stage;
        let merger = |stage| Merger { program: program.clone(), stage, pause: pause.clone() };
        let open_input = |(&input, gathered): (&Input, Gathered<Data>)| -> Result<Arc<dyn StageInput>> {
            // The next cut will read this state again, so merging its runs now saves doing so twice.
            if input == Input::State && has_later_cut {
                gathered.pieces.iter().try_for_each(|piece| piece.compact(merger(None)))?;
            }
            let snapshot = snapshot_of_union(run_store, &gathered.pieces, &gathered.label)?;
            Ok(Arc::new(StoredInput { snapshot, merger: merger(input.stage()) }))
        };
        let task = Task {
            partition: run.reduce_task.partition,
            partitions: job.plan.reducers,
            coverage: commit.as_ref().map(coverage_of),
            inputs: job.plan.stage_graph.inputs(stage).iter().zip(inputs).map(open_input).collect::<Result<_>>()?,
            run_store: run_store.clone(),
            pause: pause.clone(),
        };

        let code = stage_of(&*program, stage)?;
        let mut pages = with_pauses(code.run(task)?, pause.clone());
        match commit.filter(|_| job.plan.stage_graph.is_last(stage)) {
            Some(commit) => {
                let result = lineage::seal(program.reduce(pages, &coverage_of(&commit))?, lineage);
                Ok(StageResult::PartialResult(scope.bounded(run.reduce_task.partition, &commit, result)))
            }
            None => {
                if run.reduce_task.moves > 0 && planted::is_in(&job.plan, planted::IN_STAGES) {
                    pages = Box::new(pages.map(|page| Ok(planted::without_a_row(&page?))));
                }
                store_and_digest(scope, &run.label(), pages, &merger(Some(stage)), code.repeatable())
            }
        }
    })
}

fn store_and_digest(
    scope: &JobScope,
    label: &Label,
    pages: Pages<'_>,
    merger: &Merger,
    repeatable: Repeatable,
) -> Result<StageResult<Data>> {
    let (mut sum, partitions) = (Digest::default(), scope.job.plan.reducers);
    let pages = pages.inspect(|page| {
        if let (Ok(page), Repeatable::Rows) = (page, repeatable) {
            sum += digest::of_slices(page, partitions);
        }
    });
    let output = store_output(&scope.run_store, label, Box::new(pages), merger)?;
    if repeatable == Repeatable::CombinedRows {
        for page in with_pauses(output.snapshot().read(HashRange::ALL, merger.clone()), merger.pause.clone()) {
            sum += digest::of_slices(&page?, partitions);
        }
    }
    Ok(StageResult::Output(output, sum))
}

/// Stores a stage's pages as a run set, as a natural merge sort would: each ascending sequence of pages is one run.
fn store_output(run_store: &RunStore, label: &Label, pages: Pages<'_>, merger: &Merger) -> Result<Data> {
    let run_set = RunSet::new(run_store, Purpose::Reducing);
    let mut writer = RunWriter::new(run_store, Purpose::Reducing);
    let mut last_hash = None;
    for page in pages {
        let page = page?;
        let (Some(&first), Some(&last)) = (page.hashes().first(), page.hashes().last()) else { continue };
        if last_hash.replace(last).is_some_and(|previous| first <= previous) {
            let ended = std::mem::replace(&mut writer, RunWriter::new(run_store, Purpose::Reducing));
            run_set.add(&Label::default(), ended.finish()?)?;
            run_set.compact(merger.clone())?;
        }
        writer.push(page)?;
    }
    // The label comes only with the last run, so the run set never claims output that it does not yet hold.
    run_set.add(label, writer.finish()?)?;
    Ok(Arc::new(run_set))
}

fn with_pauses<'a>(pages: Pages<'a>, pause: Pause) -> Pages<'a> {
    Box::new(pages.map(move |page| pause().and(page)))
}

/// A stage's input that is held on this node, and whose runs are merged as it is read.
struct StoredInput {
    snapshot: Snapshot,
    merger: Merger,
}

impl StageInput for StoredInput {
    fn read(&self, range: HashRange) -> Pages<'static> {
        with_pauses(self.snapshot.read(range, self.merger.clone()), self.merger.pause.clone())
    }

    fn rows(&self) -> u64 {
        self.snapshot.rows()
    }

    fn bytes(&self) -> u64 {
        self.snapshot.bytes()
    }
}
