//! Where a job's code runs: mapping a chunk into its parcel, and evaluating a partition at a cut.

use std::num::Wrapping;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use firstlight_compute::runs::{Purpose, Run, RunSet, Snapshot};
use firstlight_compute::windows::forget_before;
use firstlight_compute::{HashRange, MapOutput, Program};
use firstlight_model::{Failure, Label};
use firstlight_protocol::{ChunkOutcome, ChunkTotals, ChunkWork, Commit, ReduceTask, Worker};

use super::courtesy::Courteous;
use super::{Data, Working};
use crate::jobs::job::coverage_of;
use crate::scheduler::{Backlog, Priority, crashed};

/// State of this size is merged in about the time of one chunk.
const QUICK_BYTES: u64 = 2 << 20;

impl Backlog for Working {
    fn run_chunk(self: Arc<Self>) {
        let Some(program) = self.job.loaded_program().cloned() else { return };
        let next = |worker: &mut Worker<Data>, _| {
            // A user's chunk may take a hundred times a stage's turn, so taking turns would starve the stage.
            let stage_first =
                if self.job.plan.work.is_user_code() { self.relay.is_waiting() } else { self.relay.goes_first() };
            let maps = !stage_first && worker.map_priority().is_some_and(|next| self.may_map(worker, next));
            maps.then(|| self.next_chunk(worker)).flatten()
        };
        let Some(chunk_work) = self.step(next).flatten() else { return self.relay.lend() };
        let program = Courteous { program, working: self.clone() };
        let fetched = self.arrivals.take(chunk_work.chunk.block);
        let began = Instant::now();
        let (account, pause) =
            (self.context.loader.account(&self.job), self.pool().pause(Priority::Of(self.job.id), self.ended.clone()));
        let task = || account.run(pause, || fetched.and_then(|()| map(&chunk_work, &program)));
        let output = catch_unwind(AssertUnwindSafe(task));
        self.relay.on_chunk(began.elapsed());
        self.context.metrics.chunks_mapped.inc();
        self.step(|worker, _| {
            worker.on_mapped(chunk_work.parcel, output.unwrap_or_else(|panic| Err(crashed(&*panic))))
        });
    }
}

impl Working {
    /// Loads the job's code. If that fails, so does the chunk that was waiting for it.
    pub(super) async fn load(self: Arc<Self>) {
        let loaded = self.context.loader.program(&self.job).await;
        self.step(|worker, _| {
            self.loading.store(false, Relaxed);
            if let Err(failure) = loaded
                && let Some(chunk_work) = self.next_chunk(worker)
            {
                worker.on_mapped(chunk_work.parcel, Err(failure));
            }
        });
    }

    pub(super) async fn evaluate(self: Arc<Self>, reduce_task: ReduceTask, commit: Commit, pieces: Vec<Data>) {
        let bytes = pieces.iter().map(|piece| piece.snapshot().bytes()).sum();
        self.step(|worker, _| worker.on_state_size(reduce_task, bytes));
        let outcome = self.reduce(commit, pieces).await;
        self.step(|worker, _| worker.on_evaluated(reduce_task, outcome));
    }

    async fn reduce(self: &Arc<Self>, commit: Commit, pieces: Vec<Data>) -> Result<(Data, Bytes), Failure> {
        let state = Arc::new(RunSet::new(&self.context.space, Purpose::Reducing));
        // The old state comes first and has by far the longest label, which each later piece would have to rewrite.
        pieces.into_iter().rev().try_for_each(|piece| state.absorb(&piece.snapshot()))?;
        if let Some(closing) = &commit.window_close {
            // What the base adds to open windows is nothing, which is what a rebuilt partition was given for it.
            let nothing = Run::write(&self.context.space, Purpose::Reducing, [])?;
            state.add(&closing.base.cut.label().minus(&state.label()), nothing)?;
        }
        let priority = self.priority_for(snapshot_of(&state, &commit.cut.label())?.bytes());
        let priority = if self.job.plan.work.is_user_code() { Priority::Of(self.job.id) } else { priority };
        if self.job.spec.runs_stages_at(&commit) {
            return Ok((state, Bytes::new()));
        }
        let (program, answers) = (self.program().await?, self.job.answers_at(&commit));

        let (space, continuous) = (self.context.space.clone(), self.job.plan.continuous.as_ref());
        let first_pane = continuous
            .zip(commit.window_close.as_ref())
            .map(|(it, closing)| it.windowing.panes_of(closing.closed.start).start);

        let task = move || {
            if let Some(first_pane) = first_pane {
                let pages = state.snapshot().read(HashRange::ALL, &program);
                let run = Run::write(&space, Purpose::Reducing, pages.map(|page| forget_before(first_pane, page?)))?;
                let (bytes, rest) = (
                    program.reduce(run.read(HashRange::ALL), &coverage_of(&commit))?,
                    RunSet::new(&space, Purpose::Reducing),
                );
                return rest.add(&state.label(), run).map(|()| (Arc::new(rest), bytes));
            }
            if !answers {
                return state.compact(&program).map(|()| (state.clone(), Bytes::new()));
            }
            let pages = match commit.complete {
                true => state.snapshot().read(HashRange::ALL, &program),
                false => state.read_and_compact(&program).1,
            };
            program.reduce(pages, &coverage_of(&commit)).map(|bytes| (state.clone(), bytes))
        };
        self.pool().run_task(priority, self.context.loader.account(&self.job), task).await
    }

    /// Where to queue the merging of this much state.
    pub(super) fn priority_for(&self, bytes: u64) -> Priority {
        if bytes <= QUICK_BYTES { Priority::Quick } else { Priority::Of(self.job.id) }
    }

    fn next_chunk(&self, worker: &mut Worker<Data>) -> Option<ChunkWork<Data>> {
        // Reruns use the room that is reserved for reducers, or a recovery could wait on the backlog that waits on it.
        let open = |rerun| {
            Arc::new(RunSet::new(&self.context.space, if rerun { Purpose::Reducing } else { Purpose::Mapping }))
        };
        worker.next_chunk(open)
    }
}

fn map(ChunkWork { chunk, into, .. }: &ChunkWork<Data>, program: &dyn Program) -> Result<ChunkOutcome, Failure> {
    let MapOutput { page, weight, skipped_records } = program.map(chunk)?;
    let bytes = page.batch().get_array_memory_size() as u64;
    let digest = Wrapping(program.digest(&page)?);
    into.add_page(&chunk.id.into(), page)?;
    into.compact(program)?;
    Ok(ChunkOutcome { totals: ChunkTotals { weight, skipped_records, digest }, bytes, repeats: into.repeats() })
}

/// The contents of `data`, once it is checked that they are what the protocol takes them for (rule 2).
pub(super) fn snapshot_of(data: &RunSet, label: &Label) -> Result<Snapshot, Failure> {
    let snapshot = data.snapshot();
    if snapshot.label() != label {
        let found = snapshot.label();
        return Err(Failure::Permanent(format!(
            "state for {label:?} holds {found:?}; this is a bug, please report it"
        )));
    }
    Ok(snapshot)
}
