//! One node's part in one job: its map tasks, its reducers and their stages.
//!
//! The worker holds data only as handles, of a type `D` that it never looks into. Dropping the last handle frees the
//! data, so nothing outlives the task that it belongs to.

mod checkpoints;
mod demand;
mod interface;
mod mapper;
mod parcel;
mod reducer;
mod rounds;
mod search;
mod stage_input;
mod stages;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Chunk, Failure, Label, NodeId};

use self::demand::AnswerWait;
pub use self::interface::*;
use self::mapper::Mapper;
use self::reducer::Reducer;
pub use self::stage_input::Pulled;
pub use self::stages::StageResult;
use self::stages::StageRunner;
use crate::health::map_rate::MapClock;
use crate::health::peers::NARROW_NODES_MAX;
use crate::spec::REPORT_PERIOD;
use crate::{
    Assignment, Costs, Health, JobSpec, Liveness, MapTaskId, ParcelId, ReduceTask, Report, Slice, Task, TaskFailure,
    Time,
};

const NOT_DETERMINISTIC: &str = "the program is not deterministic: input that was mapped again, after a failure or a \
    delay, gave other output than the first time. Make its mapper and combiner depend on nothing but their input: no \
    clock, unseeded random numbers or state retained between blocks";

const QUERY_NOT_DETERMINISTIC: &str = "the query is not deterministic: input that was read again, after a failure or a \
    delay, gave other rows than the first time. Run it again. Unless its input changed while it ran, please report this bug";

/// One node's part in one job.
pub struct Worker<D> {
    me: NodeId,
    spec: Arc<JobSpec>,
    assignment: Assignment,
    mapper: Mapper<D>,
    reducers: BTreeMap<ReduceTask, Reducer<D>>,
    stages: StageRunner<D>,
    lacks_room: bool,
    health: Arc<Health>,
    map_clock: MapClock,
    answer_wait: AnswerWait,
    /// The share of the node's threads that other work left for this job's chunks, at the last tick.
    thread_share: f64,
    threads: u32,
    task_failures: Vec<TaskFailure>,
    costs: Costs,
    last_report: Report,
    /// Whether the next report is to be sent even if it repeats the last, which may have been lost.
    must_repeat_report: bool,
    /// `ZERO` for at once, and `MAX` for a time that the first poll sets.
    report_due: Time,
}

impl<D: Clone> Worker<D> {
    /// A worker that has just received its first assignment, on a node with so many compute `threads`.
    pub fn new(me: NodeId, threads: u32, spec: Arc<JobSpec>, assignment: Assignment) -> Self {
        // The mapper of a wide job may soon have an offer, which confirms its assignment as well.
        let may_wait = assignment.width as usize > NARROW_NODES_MAX;
        let mut worker = Worker {
            me,
            assignment,
            mapper: Mapper::new(spec.clone()),
            reducers: BTreeMap::new(),
            stages: StageRunner::new(spec.clone()),
            spec,
            lacks_room: false,
            health: Arc::default(),
            map_clock: MapClock::default(),
            answer_wait: AnswerWait::default(),
            thread_share: 1.0,
            threads,
            task_failures: Vec::new(),
            costs: Costs::default(),
            last_report: Report::default(),
            must_repeat_report: true,
            report_due: if may_wait { Time::MAX } else { Time::ZERO },
        };
        worker.apply_assignment();
        worker
    }

    /// The newest assignment that the worker has received.
    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    /// Applies an assignment, unless the worker has a newer one.
    pub fn on_assignment(&mut self, assignment: Assignment) {
        if assignment.revision <= self.assignment.revision {
            // The coordinator repeats an assignment because it has had no report that confirms it.
            self.must_repeat_report = true;
            return;
        }
        // A new coordinator has none of what was sent to the last.
        if assignment.epoch != self.assignment.epoch {
            self.reducers.values_mut().for_each(Reducer::resend_partial_result);
            self.report_at_once();
        }
        if let Some(base) = assignment.base.as_ref().filter(|_| assignment.base != self.assignment.base) {
            self.mapper.forget(&base.label());
        }
        self.assignment = assignment;
        self.apply_assignment();
    }

    /// The coordinator wants a refresh: see [`CoordinatorAction::Collect`](crate::CoordinatorAction::Collect).
    pub fn on_collect(&mut self, map_task: MapTaskId, must_map: bool) {
        self.mapper.collect(map_task, must_map);
    }

    /// The node has no room to map. Whatever is open is sent, so that a paused map holds nothing.
    pub fn on_no_room(&mut self) {
        self.lacks_room = true;
        self.mapper.make_room();
    }

    /// The job's blocks have turned out to be [in an object store](Report::reads_remotely).
    pub fn on_remote_reads(&mut self) {
        self.mapper.reads_remotely = true;
    }

    /// Call this every [`TICK`](crate::TICK), with the node's verdicts, and how many of its compute threads are busy
    /// for any job.
    pub fn on_tick(&mut self, now: Time, health: Arc<Health>, busy_threads: u32) {
        let threads = self.threads;
        let taken_by_others = busy_threads.saturating_sub(self.mapper.running()).min(threads);
        self.thread_share = 1.0 - f64::from(taken_by_others) / f64::from(threads);
        self.health = health;
        self.answer_wait.advance(now, &self.assignment);
        self.map_time(now);
    }

    /// The priority of the worker's next chunk, if it has one.
    pub fn map_priority(&self) -> Option<MapPriority> {
        self.mapper.map_priority(&self.assignment)
    }

    /// What the job's next answer needs of the worker's mapping.
    pub fn awaited_mapping(&self) -> AwaitedMapping {
        self.mapper.awaited_mapping(&self.assignment)
    }

    /// Whether the worker has map tasks, and no parcel that a cut could take.
    pub fn has_nothing_to_offer(&self) -> bool {
        self.mapper.has_nothing_to_offer()
    }

    /// The next chunk, followed by about `count` that will start soon, for prefetching.
    pub fn upcoming(&self, count: usize) -> impl Iterator<Item = Chunk> {
        self.mapper.upcoming(&self.assignment, count)
    }

    /// Starts the next chunk. `open` makes the empty data of a new parcel, and is told whether it is for a recompute.
    pub fn next_chunk(&mut self, open: impl FnOnce(bool) -> D) -> Option<ChunkWork<D>> {
        self.lacks_room = false;
        let chunk_work = self.mapper.next_chunk(&self.assignment, open)?;
        self.costs.chunks_recomputed += u64::from(chunk_work.rerun);
        Some(chunk_work)
    }

    /// A chunk's output has been added to its parcel, or could not be.
    pub fn on_mapped(&mut self, parcel: ParcelId, output: Result<ChunkOutcome, Failure>) {
        match output {
            Ok(output) => self.mapper.on_mapped(parcel, output),
            Err(failure) => self.give_up(Task::MapTask(parcel.map_task), failure),
        }
    }

    /// Counts what was given to a reducer, whatever became of it.
    pub fn on_shuffled(&mut self, bytes: u64, rows: u64) {
        self.costs.shuffle_bytes += bytes;
        self.costs.shuffle_rows += rows;
    }

    /// A slice that is being delivered now waits for something else.
    pub fn on_blocked(&mut self, parcel: ParcelId, reduce_task: ReduceTask, blocked_on: BlockedOn) {
        self.mapper.on_blocked(parcel, reduce_task, blocked_on);
    }

    /// The reply to [`WorkerAction::Deliver`].
    pub fn on_delivered(&mut self, now: Time, parcel: ParcelId, reduce_task: ReduceTask, delivery: Delivery) {
        match delivery {
            Delivery::Unreadable(failure) => self.give_up(Task::MapTask(parcel.map_task), failure),
            Delivery::Lost => self.mapper.on_lost(now, parcel, reduce_task),
            Delivery::Held => {
                if self.mapper.on_held(now, parcel, reduce_task) {
                    self.report_at_once();
                }
            }
        }
    }

    /// A slice has arrived, or could not be stored. Returns whether the sender may count it as held.
    pub fn on_slice(&mut self, slice: Slice, data: Result<D, Failure>) -> bool {
        let Some(reducer) = self.reducers.get_mut(&slice.reduce_task) else { return false };
        match data {
            Ok(data) => reducer.hold(slice.parcel, Piece { label: slice.label, digest: slice.digest, data }),
            Err(failure) => self.give_up(Task::ReduceTask(slice.reduce_task), failure),
        }
        self.reducers.contains_key(&slice.reduce_task)
    }

    /// The pieces that a reducer is about to evaluate come to this size.
    pub fn on_state_size(&mut self, reduce_task: ReduceTask, bytes: u64) {
        self.reducers.entry(reduce_task).and_modify(|reducer| reducer.bytes = bytes);
    }

    /// The reply to [`WorkerAction::Evaluate`]: the merged state, and its partial result.
    pub fn on_evaluated(&mut self, reduce_task: ReduceTask, outcome: Result<(D, Bytes), Failure>) {
        self.stages.wake();
        match (self.reducers.get_mut(&reduce_task), outcome) {
            (None, _) => {}
            (Some(reducer), Ok((state, bytes))) => reducer.on_evaluated(state, bytes),
            (Some(_), Err(failure)) => self.give_up(Task::ReduceTask(reduce_task), failure),
        }
    }

    /// The reply to [`WorkerAction::PartialResult`].
    pub fn on_partial_result_sent(&mut self, now: Time, reduce_task: ReduceTask, received: bool) {
        if let Some(reducer) = self.reducers.get_mut(&reduce_task).filter(|_| !received) {
            reducer.retry_partial_result(now);
        }
    }

    /// The reply to [`WorkerAction::Checkpoint`]. It need not have been written: a checkpoint only saves time.
    pub fn on_checkpointed(&mut self, reduce_task: ReduceTask, written: bool) {
        if let Some(reducer) = self.reducers.get_mut(&reduce_task) {
            reducer.on_checkpointed(written);
        }
    }

    /// The reply to [`WorkerAction::Fetch`].
    pub fn on_fetched(&mut self, now: Time, reduce_task: ReduceTask, source: FetchSource, found: Option<Piece<D>>) {
        self.costs.fetches += u64::from(source != FetchSource::Checkpoint);
        if let Some(reducer) = self.reducers.get_mut(&reduce_task) {
            reducer.on_fetched(now, source, found);
        }
    }

    /// Parcels made here that fit within `wanted`, and do not overlap each other.
    pub fn retained(&self, wanted: &Label) -> Vec<Piece<D>> {
        self.mapper.retained(wanted)
    }

    /// The state of one of its reducers, unless it is between two cuts.
    pub fn state_of(&self, reduce_task: ReduceTask) -> Option<Piece<D>> {
        self.reducers.get(&reduce_task)?.state()
    }

    /// The data of its parcels that are not yet committed.
    pub fn uncommitted(&self) -> impl Iterator<Item = &D> {
        self.mapper.uncommitted()
    }

    /// The data of the uncommitted parcels, and all that the reducers hold.
    pub fn held(&self) -> impl Iterator<Item = &D> {
        self.uncommitted().chain(self.reducers.values().flat_map(Reducer::held))
    }

    /// What to do now. Call it after every event, and at least every 100 ms.
    pub fn poll(&mut self, now: Time) -> Vec<WorkerAction<D>> {
        let mut actions = Vec::new();
        self.answer_wait.advance(now, &self.assignment);
        self.mapper.poll(now, &self.assignment, &mut actions);
        let (mut must_report, map_time) = (false, self.mapper.chunk_time());
        for reducer in self.reducers.values_mut() {
            must_report |= reducer.poll(now, &self.spec, &self.assignment, &self.health, map_time, &mut actions);
        }
        // The digests show that a chunk gave different output when it was mapped again, so no answer can be trusted.
        while let Some((&reduce_task, _)) = self.reducers.iter().find(|(_, reducer)| reducer.holds_another_attempt()) {
            let why = if self.spec.is_program { NOT_DETERMINISTIC } else { QUERY_NOT_DETERMINISTIC };
            self.give_up(Task::ReduceTask(reduce_task), Failure::Permanent(why.to_owned()));
        }
        self.stages.poll(now, &self.assignment, &self.reducers, &mut actions);
        if self.report_due == Time::MAX {
            self.report_due = now + REPORT_PERIOD / 2;
        }
        if must_report || now >= self.report_due {
            let (to, is_urgent) = (self.assignment.coordinator, must_report || self.report_due == Time::ZERO);
            self.report_due = now + REPORT_PERIOD * self.health.own_vitals().stretch;
            actions.extend(self.take_report(now).map(|report| WorkerAction::Report { to, report, is_urgent }));
        }
        actions
    }

    /// Starts the tasks that are new in the assignment, and drops those that have left it.
    fn apply_assignment(&mut self) {
        self.stages.wake();
        let Worker { me, assignment, task_failures, .. } = self;
        task_failures.retain(|task_failure| match task_failure.task {
            Task::MapTask(id) => assignment.map_tasks.iter().any(|map_task| map_task.id == id),
            Task::ReduceTask(reduce_task) => assignment.reduce_tasks.contains(&reduce_task),
        });
        // A failed task is not restarted here: the coordinator replaces it.
        let able = |task| task_failures.iter().all(|task_failure| task_failure.task != task);

        self.mapper.apply_assignment(assignment.map_tasks.iter().filter(|map_task| able(Task::MapTask(map_task.id))));
        self.reducers.retain(|reduce_task, _| assignment.reduce_tasks.contains(reduce_task));
        for &reduce_task in assignment
            .reduce_tasks
            .iter()
            .filter(|reduce_task| reduce_task.node == *me && able(Task::ReduceTask(**reduce_task)))
        {
            self.reducers.entry(reduce_task).or_insert_with(|| Reducer::new(reduce_task));
        }
    }

    fn give_up(&mut self, task: Task, failure: Failure) {
        let held = match task {
            Task::MapTask(id) => self.mapper.abandon(id),
            Task::ReduceTask(reduce_task) => self.reducers.remove(&reduce_task).is_some(),
        };
        if !held {
            return;
        }
        // A transient failure waits for the next periodic report, which keeps retries from spinning.
        if matches!(failure, Failure::Permanent(_)) {
            self.report_at_once();
        }
        self.stages.wake();
        self.task_failures.push(TaskFailure { task, failure });
    }

    fn report_at_once(&mut self) {
        self.report_due = Time::ZERO;
    }

    /// See [`Report::map_time`].
    fn map_time(&mut self, now: Time) -> Duration {
        self.map_clock.advance(now, if self.mapper.has_work(&self.assignment) { self.thread_share } else { 0.0 })
    }

    /// The report to send, unless it would say nothing new. So a job that is idle or queued here costs no messages. If
    /// a report is lost, the next revision of the job state calls for another within seconds.
    fn take_report(&mut self, now: Time) -> Option<Report> {
        let map_time = self.map_time(now);
        let report = self.report(now, map_time);
        if !std::mem::take(&mut self.must_repeat_report) && report == self.last_report {
            return None;
        }
        self.last_report = Report { number: report.number + 1, ..report };
        Some(self.last_report.clone())
    }

    fn report(&self, now: Time, map_time: Duration) -> Report {
        let (reduce_tasks, timeouts) = (&self.assignment.reduce_tasks, self.health.timeouts());
        let is_dead = |&node: &NodeId| matches!(self.health.liveness(node), Liveness::Dead(_));
        Report {
            number: self.last_report.number,
            revision: self.assignment.revision,
            map_tasks: self.mapper.reports(&self.assignment.reduce_tasks),
            rebuilds: self.reducers.values().filter_map(Reducer::report).collect(),
            stage_runs: self.stages.stage_runs(now),
            stuck_on: [self.mapper.stuck_on(now, timeouts), self.stages.stuck_on(now, reduce_tasks, timeouts)].concat(),
            unreached: self.mapper.unreached(),
            unheard: BTreeSet::from_iter(self.watched().filter(is_dead)).into_iter().collect(),
            task_failures: self.task_failures.clone(),
            chunks_mapped: self.mapper.chunks_mapped(),
            chunk_time: self.mapper.chunk_time() / self.threads,
            is_at_horizon: self.mapper.is_at_horizon(self.assignment.horizon),
            lacks_room: self.lacks_room,
            has_large_output: self.mapper.has_large_output(),
            map_time,
            reads_remotely: self.mapper.reads_remotely,
            state_bytes: self.reducers.values().map(|reducer| reducer.bytes).sum(),
            costs: self.costs,
            used: None,
        }
    }
}
