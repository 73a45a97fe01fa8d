//! The driver's side of scheduling: tells the scheduler what the job wants, and runs a chunk when it is given a thread.
//!
//! Invariant: a job offers a chunk only if it can start at once. While its program is loading, its next block is being
//! fetched or the node is short of space, it offers none, and the compute threads work for other jobs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use firstlight_compute::Program;
use firstlight_compute::runs::{Purpose, RunSet};
use firstlight_model::Plan;
use firstlight_protocol::{Assignment, AwaitedMapping, ChunkWork, MapPriority, REFRESH_MAX, Time, Worker};
use firstlight_storage::objects::Priority;

use super::WorkerDriver;
use crate::scheduler::{ChunkSource, Demand, Refresh};
use crate::worker::data::Data;
use crate::worker::mapper::map_chunk;

/// A job's fair share usually gives it something new to offer. Only this long after a cut is that mapped by deadline.
const MAPPING_DUE_AFTER: Duration = Duration::from_secs(3);

/// An answer is pressing once its deadline is this near.
const PRESSING_WITHIN: Duration = Duration::from_secs(5);

/// A job that holds less than this is not why the node is short of space, so it is exempt from backpressure.
const BACKPRESSURE_MIN_BYTES: u64 = 1 << 20;

/// A scan of no more chunks than this is over about as soon as it could have a usable estimate.
const FEW_CHUNKS: u32 = 32;

impl ChunkSource for WorkerDriver {
    fn run_chunk(self: Arc<Self>, by_deadline: bool) {
        let Some(program) = self.scope.job.loaded_program().cloned() else { return };
        let choose = |worker: &mut Worker<Data>, _| {
            // A user's chunk may take a hundred times a stage's quantum, so alternating would starve the stage.
            let stage_goes_first = match self.scope.is_user_code() || by_deadline {
                true => self.stage_runner.has_waiting(),
                false => self.stage_runner.claim_precedence(),
            };
            let is_wanted = !stage_goes_first && (!by_deadline || worker.awaited_mapping() == AwaitedMapping::Next);
            let maps = is_wanted && worker.map_priority().is_some_and(|next| self.may_map(worker, next));
            maps.then(|| self.next_chunk(worker)).flatten()
        };
        let Some(work) = self.step(choose).flatten() else { return self.stage_runner.lend_thread() };

        let fetched = self.prefetcher.take(work.chunk.block);
        let began = Instant::now();
        let outcome = fetched.and_then(|()| map_chunk(&self.scope, program, &work));
        self.stage_runner.on_chunk(began.elapsed());
        self.services.metrics.chunks_mapped.inc();
        self.step(|worker, _| worker.on_mapped(work.parcel, outcome));
    }
}

impl WorkerDriver {
    /// What the job now wants of the scheduler. `cuts_at` is when this node heard of its last two cuts.
    pub(super) fn demand(self: &Arc<Self>, worker: &mut Worker<Data>, now: Time, cuts_at: [Time; 2]) -> Demand {
        let next = worker.map_priority();
        let has_chunk = next.is_some_and(|next| self.may_map(worker, next)) || self.stage_runner.has_waiting();
        // With no chunk to map, the job's tasks still need a place in the queue.
        let when_idle = if worker.assignment().usable { MapPriority::Usable } else { Demand::NOTHING_YET.priority };
        // A user's code may block for minutes, and only background work yields its thread meanwhile. Upkeep has
        // no estimate to hurry for.
        let is_background = self.scope.is_user_code() || self.scope.job.plan.work.is_upkeep();
        // A stage is offered as a chunk, and the next answer waits for it.
        let next = next.filter(|&next| next != MapPriority::Ahead || !self.stage_runner.has_waiting());
        let priority = if is_background { MapPriority::Usable } else { next.unwrap_or(when_idle) };
        // Most of what large state costs comes after its chunks, where no forecast from them can see it.
        let may_be_short =
            !is_background && !worker.has_large_output() && self.awaits_exact_answer(worker.assignment());
        Demand {
            priority,
            has_chunk,
            refresh: self.refresh(worker, now, cuts_at),
            may_be_short,
            // Whoever cancels a job is waiting for it to stop.
            is_unwatched: worker.assignment().is_unwatched && !self.is_cancelled.load(Relaxed),
            chunks_mapped: worker.chunks_mapped(),
            chunks_left: self.chunks_left(worker),
        }
    }

    /// What the job's next answer needs of this node. Only the coordinator knows whether the latest cut has been
    /// answered, so the deadline runs from the cut before it.
    fn refresh(&self, worker: &Worker<Data>, now: Time, [earlier_cut_at, cut_at]: [Time; 2]) -> Option<Refresh> {
        // A continuous job that keeps up has little to do, and its windows cannot wait.
        let is_live = worker.assignment().is_live;
        if self.scope.job.spec.blocking && !is_live {
            return None;
        }
        let is_mapping_due = is_live || now - cut_at > MAPPING_DUE_AFTER;
        let awaited = if is_mapping_due { worker.awaited_mapping() } else { AwaitedMapping::Nothing };
        // The later a live job's cut, the more windows its next must close. If its claim ran out, it would never catch up.
        let renewals = if is_live { (now - cut_at).div_duration_f32(REFRESH_MAX) as u32 } else { 0 };
        let deadline = earlier_cut_at + REFRESH_MAX * (1 + renewals);
        Some(Refresh {
            deadline,
            is_pressing: is_mapping_due || now + PRESSING_WITHIN > deadline,
            awaits_running_chunks: awaited != AwaitedMapping::Nothing,
            awaits_next_chunk: awaited == AwaitedMapping::Next || self.stage_runner.has_waiting(),
            slowdown: self.services.health.current().own_vitals().slowdown,
        })
    }

    /// Whether the job's first useful answer will probably be its last.
    fn awaits_exact_answer(&self, assignment: &Assignment) -> bool {
        let Plan { scan, observed_ranks, continuous, .. } = &*self.scope.job.plan;
        let has_intervals = scan.has_sample() || *observed_ranks > 0;
        // A question about a rare key needs more rows than any sample has.
        let outruns_sample =
            scan.has_sample() && !assignment.usable && assignment.horizon.is_none_or(|it| it >= scan.sample_len());
        continuous.is_none() && (!has_intervals || outruns_sample || scan.len() <= FEW_CHUNKS)
    }

    /// The chunks that this node has yet to start. While a job has a horizon, most may not have been given out.
    fn chunks_left(&self, worker: &Worker<Data>) -> u64 {
        let expected = worker.assignment().horizon.map_or(0, |_| self.even_share_of_chunks);
        worker.chunks_left().max(expected.saturating_sub(worker.chunks_mapped()))
    }

    /// Whether the worker's next chunk could start now. If not, this starts whatever the chunk is waiting for.
    fn may_map(self: &Arc<Self>, worker: &mut Worker<Data>, priority: MapPriority) -> bool {
        let is_rerun = priority == MapPriority::Rerun;
        // A cancelled job still owes its last estimate, for which a lost partition may have to be rebuilt.
        if !is_rerun && self.is_cancelled.load(Relaxed) {
            return false;
        }
        let Some(program) = self.scope.job.loaded_program() else {
            if !self.is_loading_program.swap(true, Relaxed) {
                self.spawn(self.clone().load_program());
            }
            return false;
        };
        let held_bytes = || worker.uncommitted().map(|run_set| run_set.snapshot().bytes()).sum::<u64>();
        if !is_rerun && !self.scope.run_store.has_room_to_map() && held_bytes() > BACKPRESSURE_MIN_BYTES {
            worker.on_no_room();
            return false;
        }
        if !is_rerun && self.pause_point.as_ref().is_some_and(|point| point.holds(worker)) {
            return false;
        }
        self.prefetch(worker, &**program, priority)
    }

    /// Starts fetching the blocks that the worker will soon want, and says whether the first of them is here.
    fn prefetch(self: &Arc<Self>, worker: &mut Worker<Data>, program: &dyn Program, priority: MapPriority) -> bool {
        let plan = self.prefetcher.plan(|count| worker.upcoming(count), |chunk| program.fetch(chunk));
        if !plan.fetches.is_empty() {
            worker.on_remote_reads();
            let is_bulk = priority == MapPriority::Usable || self.scope.job.plan.work.is_upkeep();
            let priority = if is_bulk { Priority::Bulk } else { Priority::FirstBlocks };
            let this = self.clone();
            self.spawn(async move { this.prefetcher.fetch(plan.fetches, priority, || this.poll()).await });
        }
        plan.next_is_ready
    }

    /// Loads the job's code. A failure is reported as that of the chunk that was waiting for the code.
    async fn load_program(self: Arc<Self>) {
        let loaded = self.scope.program().await;
        self.step(|worker, _| {
            self.is_loading_program.store(false, Relaxed);
            if let Err(failure) = loaded
                && let Some(work) = self.next_chunk(worker)
            {
                worker.on_mapped(work.parcel, Err(failure));
            }
        });
    }

    fn next_chunk(&self, worker: &mut Worker<Data>) -> Option<ChunkWork<Data>> {
        // Reruns use the space that is reserved for reducers. Otherwise a recovery could wait for space that is held by
        // parcels, which are themselves waiting for the recovery.
        let new_parcel = |is_rerun| {
            let purpose = if is_rerun { Purpose::Reducing } else { Purpose::Mapping };
            Arc::new(RunSet::new(&self.scope.run_store, purpose))
        };
        let work = worker.next_chunk(new_parcel)?;
        if let Some(point) = &self.pause_point {
            point.on_chunk_started(worker.assignment().seq);
        }
        Some(work)
    }
}
