//! The driver's side of scheduling: tells the scheduler what the job wants, and runs a chunk when it is given a thread.
//!
//! Invariant: a job offers a chunk only if it can start at once. While its program is loading, its next block is being
//! fetched or the node is short of space, it offers none, and the compute threads work for other jobs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use firstlight_compute::Program;
use firstlight_compute::budget::Obstacle;
use firstlight_compute::runs::{Purpose, RunSet};
use firstlight_model::profile::WorkPhase;
use firstlight_protocol::{Assignment, AwaitedMapping, ChunkWork, Class, Demand, MapPriority, Phase, Worker};
use firstlight_storage::objects::Priority;

use super::WorkerDriver;
use crate::scheduler::ChunkSource;
use crate::worker::data::Data;
use crate::worker::mapper::map_chunk;

/// A job that holds less than this is not why the node is short of space, so it is exempt from backpressure.
const BACKPRESSURE_MIN_BYTES: u64 = 1 << 20;

impl ChunkSource for WorkerDriver {
    fn run_chunk(self: Arc<Self>, for_refresh: bool) {
        let Some(program) = self.scope.loaded.program() else {
            // The program has been unloaded, so the job's demand is out of date. A stage has its own handle on it.
            self.poll();
            return self.stage_runner.lend_thread();
        };
        let choose = |worker: &mut Worker<Data>, _| {
            // A user's chunk may take a hundred times a stage's quantum, so alternating would starve the stage.
            let stage_goes_first = match self.scope.is_user_code() || for_refresh {
                true => self.stage_runner.has_waiting(),
                false => self.stage_runner.claim_precedence(),
            };
            let is_wanted = !stage_goes_first && (!for_refresh || worker.awaited_mapping() == AwaitedMapping::Next);
            let maps = is_wanted && worker.map_priority().is_some_and(|next| self.may_map(worker, next));
            maps.then(|| self.next_chunk(worker)).flatten()
        };
        let Some(work) = self.step(choose).flatten() else { return self.stage_runner.lend_thread() };

        let fetched = self.prefetcher.take(work.chunk.block);
        let began = Instant::now();
        let ready = self.shared_scan.begin(work.chunk.block);
        self.services.metrics.chunks_shared.inc_by(ready.is_some().into());
        // The time that answers wait for is not spent on other jobs.
        let may_lead = ready.is_none() && !for_refresh && !work.rerun;
        let ride = may_lead.then(|| self.shared_scan.lead(&*program, work.chunk.block)).flatten();
        let outcome = fetched.and_then(|()| map_chunk(&self.scope, program, &work, ready));
        let took = outcome.as_ref().ok().inspect(|it| self.shared_scan.on_mapped(it.bytes)).map(|it| it.took);
        self.stage_runner.on_chunk(began.elapsed());
        self.services.metrics.chunks_mapped.inc();
        self.step(|worker, _| worker.on_mapped(work.parcel, outcome));
        if let Some((ride, took)) = ride.zip(took) {
            ride.map_for_riders(took);
        }
    }
}

impl WorkerDriver {
    /// What the job now wants of the scheduler.
    pub(super) fn demand(self: &Arc<Self>, worker: &mut Worker<Data>) -> Demand {
        let can_start = worker.map_priority().is_some_and(|next| self.may_map(worker, next));
        let mut demand = worker.demand(can_start, self.stage_runner.has_waiting());
        if self.services.awaited_samples.include(&self.scope.job.plan.work) {
            (demand.class, demand.chunk) = (Class::AwaitedSample, demand.chunk.map(|_| Class::AwaitedSample));
        }
        self.scope.job.meter.set_obstacle(self.obstacle(worker, demand.chunk.is_some()));
        demand
    }

    /// What the job's next chunk waits for, for its profile.
    fn obstacle(&self, worker: &Worker<Data>, wants_thread: bool) -> Option<Obstacle> {
        let Assignment { phase, horizon, map_tasks, .. } = worker.assignment();
        let is_held_back = (*phase == Phase::Queued || horizon.is_some()) && !map_tasks.is_empty();
        match worker.map_priority() {
            Some(_) if wants_thread && *phase == Phase::Queued => Some(Obstacle::Turn),
            _ if wants_thread => Some(Obstacle::Thread),
            Some(_) if self.prefetcher.is_fetching() => Some(Obstacle::ObjectStore),
            Some(_) => (!self.scope.run_store.has_room_to_map()).then_some(Obstacle::Reducer),
            None => is_held_back.then_some(Obstacle::Turn),
        }
    }

    /// Whether the worker's next chunk could start now. If not, this starts whatever the chunk is waiting for.
    fn may_map(self: &Arc<Self>, worker: &mut Worker<Data>, priority: MapPriority) -> bool {
        let is_rerun = priority == MapPriority::Rerun;
        // A cancelled job still owes its last estimate, for which a lost partition may have to be rebuilt.
        if !is_rerun && self.is_cancelled.load(Relaxed) {
            return false;
        }
        let Some(program) = self.scope.loaded.program() else {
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
        self.prefetch(worker, &*program, priority)
    }

    /// Starts fetching the blocks that the worker will soon want, and says whether the first of them is here.
    fn prefetch(self: &Arc<Self>, worker: &mut Worker<Data>, program: &dyn Program, priority: MapPriority) -> bool {
        let plan = self.prefetcher.plan(|count| worker.upcoming(count), |chunk| self.shared_scan.fetch(program, chunk));
        if !plan.fetches.is_empty() {
            worker.on_remote_reads();
            let priority = match worker.assignment().phase {
                _ if self.scope.job.spec.is_upkeep => Priority::Bulk,
                Phase::Opening { .. } if priority != MapPriority::Ahead => Priority::FirstBlocks,
                _ if worker.awaited_mapping() == AwaitedMapping::Next => Priority::AwaitedBlocks,
                _ => Priority::Bulk,
            };
            let this = self.clone();
            let fetching = async move { this.prefetcher.fetch(plan.fetches, priority, || this.poll()).await };
            self.spawn(self.scope.job.meter.of(WorkPhase::Map).polling(Box::pin(fetching)));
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
