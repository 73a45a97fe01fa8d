//! Drives each node's workers, and gives their work to its thread.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{JobId, NodeId};
use firstlight_protocol::{
    Assignment, ChunkOutcome, ChunkTotals, Delivery, Priority, ReduceTask, SMALL_PARCEL_CHUNKS, Slice, Time, Worker,
    WorkerAction,
};

use super::cluster::Cluster;
use super::thread::Work;
use super::workload::Question;
use crate::rng::millis;

/// The time to compile a job's query on one node.
const LOAD_TIME: Duration = millis(8);

/// A virtual machine that maps another's block first waits so long for the store, and then decodes it.
const FETCH_MS: RangeInclusive<u32> = 50..=250;
const DECODE_TIME: Duration = millis(6);

/// A merge of no more than this is a brief task.
const BRIEF: Duration = millis(10);

pub(super) struct JobOnNode {
    worker: Worker<()>,
    question: Question,
    reducers: u32,
    is_loaded: bool,
    /// The size of the cut that each reducer evaluated last.
    merged_chunks: BTreeMap<ReduceTask, u64>,
}

impl Cluster {
    pub(super) fn on_assignment(&mut self, node: NodeId, id: JobId, assignment: Assignment) {
        if assignment.ended {
            self.machine(node).jobs.remove(&id);
            return self.machine(node).thread.queue.unregister(id);
        }
        if self.machine(node).jobs.contains_key(&id) {
            return self.tell_worker(node, id, |worker, _| worker.on_assignment(assignment));
        }
        let Some(job) = self.jobs.get(&id) else { return };
        let (question, user, reducers) = (job.question, job.user.to_string(), job.spec.reducers);
        let mut worker = Worker::new(node, 1, job.spec.clone(), assignment);
        if self.load.is_virtual {
            worker.on_remote_reads();
        }
        self.machine(node)
            .jobs
            .insert(id, JobOnNode { worker, question, reducers, is_loaded: false, merged_chunks: BTreeMap::new() });
        self.machine(node).thread.queue.register(id, &user, id.0);
        self.tell_worker(node, id, |_, _| ());
        self.compute(node, Priority::Answer(id), LOAD_TIME, move |cluster| {
            cluster.machine(node).jobs.entry(id).and_modify(|job| job.is_loaded = true);
            cluster.tell_worker(node, id, |_, _| ());
        });
    }

    pub(super) fn tell_worker(&mut self, node: NodeId, id: JobId, event: impl FnOnce(&mut Worker<()>, Time)) {
        let now = self.now;
        let machine = self.machine(node);
        let Some(job) = machine.jobs.get_mut(&id) else { return };
        event(&mut job.worker, now);
        machine.thread.queue.set_demand(id, job.worker.demand(job.is_loaded, false));
        let (question, reducers) = (job.question, job.reducers);
        for action in job.worker.poll(now) {
            self.perform_for_worker(node, id, question, reducers, action);
        }
        self.dispatch(node);
    }

    /// Returns how many jobs have a chunk waiting.
    pub(super) fn tick_workers(&mut self, node: NodeId) -> u32 {
        let (health, running) = (self.detector.health().clone(), self.machine(node).thread.tick());
        for id in Vec::from_iter(self.machine(node).jobs.keys().copied()) {
            self.tell_worker(node, id, |worker, now| worker.on_tick(now, health.clone(), running));
        }
        self.machine(node).jobs.values().filter(|job| job.worker.map_priority().is_some()).count() as u32
    }

    pub(super) fn start_chunk(&mut self, node: NodeId, id: JobId) -> Option<Work> {
        let (load, spec) = (self.load, self.jobs.get(&id).map(|job| job.spec.clone()));
        let machine = self.machine(node);
        let job = machine.jobs.get_mut(&id)?;
        let started = job.worker.next_chunk(|_| ())?;
        machine.thread.queue.set_demand(id, job.worker.demand(true, false));
        let map = started.chunk.id.map;
        let is_cold = load.is_virtual
            && spec.is_some_and(|spec| map < spec.scan.own_maps() && spec.scan.seat_of(map) != Some(node.seat));
        let takes = load.map_time(job.question, started.chunk) + DECODE_TIME * u32::from(is_cold);
        let bytes = if job.question == Question::Heavy { 2 << 20 } else { 16 << 10 };
        let outcome = ChunkOutcome { totals: ChunkTotals::default(), bytes, took: takes, repeats: None };
        Some(Work::chunk(id, takes, move |cluster| {
            let finish = move |cluster: &mut Cluster| {
                cluster.tell_worker(node, id, |worker, _| worker.on_mapped(started.parcel, Ok(outcome)));
            };
            if is_cold { cluster.fetch(node, finish) } else { finish(cluster) }
        }))
    }

    /// A node fetches one block at a time, while its thread does other work.
    fn fetch(&mut self, node: NodeId, then: impl FnOnce(&mut Cluster) + 'static) {
        let (now, takes) = (self.now, millis(self.rng.within(FETCH_MS)));
        let fetched_at = self.machine(node).fetched_at.max(now) + takes;
        self.machine(node).fetched_at = fetched_at;
        self.waits.fetches += 1;
        self.after(fetched_at - now, then);
    }

    fn perform_for_worker(
        &mut self,
        node: NodeId,
        id: JobId,
        question: Question,
        reducers: u32,
        action: WorkerAction<()>,
    ) {
        match action {
            WorkerAction::Report { to, report, .. } => self.send(node, to, move |cluster| {
                cluster.tell_coordinator(id, |coordinator, now| coordinator.on_report(now, node, report));
            }),
            WorkerAction::Deliver { slice, .. } => {
                let (to, takes) = (slice.reduce_task.node, question.slice_time(slice.label.len(), reducers));
                let priority = shuffle_priority(id, question, &slice);
                self.compute(node, priority, takes, move |cluster| {
                    cluster.tell_worker(node, id, |worker, _| worker.on_shuffled(1, 1));
                    cluster.send(node, to, move |cluster| cluster.receive_slice(node, priority, id, slice, takes));
                });
            }
            WorkerAction::Evaluate { reduce_task, commit, .. } => {
                let chunks = commit.cut.chunk_count();
                let job = self.machine(node).jobs.get_mut(&id);
                let merged = job.and_then(|job| job.merged_chunks.insert(reduce_task, chunks)).unwrap_or(0);
                let takes = question.evaluation_time(chunks, chunks - merged, reducers);
                let bytes = if question == Question::Heavy { commit.cut.chunk_count() << 21 } else { 0 };
                self.compute(node, priority_of(id, takes), takes, move |cluster| {
                    cluster.tell_worker(node, id, |worker, _| {
                        worker.on_state_size(reduce_task, bytes / u64::from(reducers));
                        worker.on_evaluated(reduce_task, Ok(((), Bytes::new())));
                    });
                });
            }
            WorkerAction::PartialResult { to, reduce_task, seq, bytes } => self.send(node, to, move |cluster| {
                cluster.tell_coordinator(id, |it, now| it.on_partial_result(now, reduce_task, seq, bytes));
            }),
            WorkerAction::Checkpoint { reduce_task, .. } => self.after(BRIEF, move |cluster| {
                cluster.tell_worker(node, id, |worker, _| worker.on_checkpointed(reduce_task, false));
            }),
            WorkerAction::Fetch { reduce_task, source, .. } => self.after(BRIEF, move |cluster| {
                cluster.tell_worker(node, id, |worker, now| worker.on_fetched(now, reduce_task, source, None));
            }),
            WorkerAction::Retain(()) | WorkerAction::RunStage { .. } | WorkerAction::Pull { .. } => {}
        }
    }

    fn receive_slice(&mut self, from: NodeId, priority: Priority, id: JobId, slice: Slice, takes: Duration) {
        let Slice { parcel, reduce_task, .. } = slice;
        self.compute(reduce_task.node, priority, takes, move |cluster| {
            cluster.tell_worker(reduce_task.node, id, |worker, _| _ = worker.on_slice(slice, Ok(())));
            cluster.send(reduce_task.node, from, move |cluster| {
                cluster.tell_worker(from, id, |it, now| it.on_delivered(now, parcel, reduce_task, Delivery::Held));
            });
        });
    }
}

fn shuffle_priority(job: JobId, question: Question, slice: &Slice) -> Priority {
    if question == Question::Heavy && slice.label.len() > SMALL_PARCEL_CHUNKS {
        Priority::Shuffle(job)
    } else {
        Priority::QuickOf(job)
    }
}

fn priority_of(job: JobId, merge_time: Duration) -> Priority {
    if merge_time <= BRIEF { Priority::QuickOf(job) } else { Priority::Answer(job) }
}
