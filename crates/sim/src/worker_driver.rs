//! Drives each node's [`Worker`] as a node does: it maps on a few threads, and carries out what the worker asks.

use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use firstlight_model::{ChunkId, Failure, Label, NodeId, Partition};
use firstlight_protocol::{
    Assignment, ChunkOutcome, ChunkTotals, ChunkWork, Commit, Delivery, Digest, FetchSource, MapPriority, Piece,
    ReduceTask, Slice, TICK, Time, Worker, WorkerAction, lanes_cached_by,
};

use crate::checks::POISONED;
use crate::data::{self, Data, RunSet};
use crate::network::PendingCall;
use crate::rng::millis;
use crate::store::Checkpoint;
use crate::world::{Callback, World, trace};
use crate::{Mark, Poison};

/// How long a slice may wait for the assignment that makes a node its reducer, and how often it looks.
const ASSIGNMENT_WAIT: Duration = millis(1000);
const ASSIGNMENT_LOOK: Duration = millis(20);

/// How long an ended job is remembered.
const TOMBSTONE_LIFE: Duration = millis(10_000);

/// How often a checkpoint is of the whole state, though the gain would do.
const FULL_CHECKPOINT_PERCENT: u32 = 30;

/// How many times longer a huge block takes to map, or a huge partition to reduce.
pub(crate) const HUGE: u32 = 100;

pub(crate) struct WorkerDriver {
    pub(crate) worker: Worker<Data>,
    busy_threads: u32,
    /// Computing that is under way. It is cancelled, and its data freed, when the job ends here.
    tasks: BTreeMap<u64, Callback>,
    tasks_begun: u64,
    /// The slices that each reducer was given and has not folded, to see which it drops.
    unfolded: BTreeMap<ReduceTask, Vec<Weak<RunSet>>>,
}

/// Saved state on its way to a reducer.
type Found = (Label, Digest, Vec<ChunkId>);

impl World {
    pub(crate) fn on_assignment(&mut self, id: NodeId, assignment: Assignment, has_plan: bool) {
        let (now, spec, threads) = (self.now, self.spec.clone(), self.scenario.threads);
        let process = self.process(id);
        if assignment.ended {
            self.end_work(id);
        } else if process.worker_driver.is_some() {
            self.tell_worker(id, |worker, _| worker.on_assignment(assignment));
        } else if has_plan && now >= process.tombstone_until {
            let worker = Worker::new(id, threads, spec, assignment);
            process.worker_driver = Some(WorkerDriver {
                worker,
                busy_threads: 0,
                tasks: BTreeMap::new(),
                tasks_begun: 0,
                unfolded: BTreeMap::new(),
            });
            self.outcome.opening.nodes += u32::from(self.outcome.usable_at.is_none());
            self.tick(id);
        }
    }

    pub(crate) fn end_work(&mut self, id: NodeId) {
        if self.process(id).worker_driver.take().is_some() {
            self.process(id).tombstone_until = self.now + TOMBSTONE_LIFE;
        }
    }

    /// Gives the node's worker an event, and starts what follows from it. `None` if it has no worker.
    pub(crate) fn tell_worker<T>(&mut self, id: NodeId, event: impl FnOnce(&mut Worker<Data>, Time) -> T) -> Option<T> {
        let now = self.clock(id);
        let outcome = event(&mut self.process(id).worker_driver.as_mut()?.worker, now);
        while let Some(chunk_work) = self.next_chunk(id) {
            self.map(id, chunk_work);
        }
        for action in self.process(id).worker_driver.as_mut()?.worker.poll(now) {
            self.perform_for_worker(id, action);
        }
        Some(outcome)
    }

    fn tick(&mut self, id: NodeId) {
        // A job among a hundred has a thread at one tick in a hundred.
        let (health, threads, jobs) = (self.health(id), self.scenario.threads, self.competing_jobs(id));
        let is_queued = jobs > 1 && self.rng.within(1..=jobs) > 1;
        let own_threads = self.process(id).worker_driver.as_ref().map_or(0, |driver| driver.busy_threads);
        let busy_threads = own_threads + if is_queued { threads } else { 0 };
        if self.tell_worker(id, |worker, now| worker.on_tick(now, health, busy_threads)).is_some() {
            self.on(id, TICK, move |world| world.tick(id));
        }
    }

    pub(crate) fn compute(&mut self, id: NodeId, takes: Duration, then: impl FnOnce(&mut World) + 'static) {
        let Some(worker_driver) = &mut self.process(id).worker_driver else { return };
        worker_driver.tasks_begun += 1;
        let number = worker_driver.tasks_begun;
        worker_driver.tasks.insert(number, Box::new(then));
        self.on(id, takes, move |world| {
            if let Some(then) = world.process(id).worker_driver.as_mut().and_then(|it| it.tasks.remove(&number)) {
                then(world);
            }
        });
    }

    /// A node with no room maps only reruns, or while the job holds nothing there.
    fn next_chunk(&mut self, id: NodeId) -> Option<ChunkWork<Data>> {
        let node = &mut self.nodes[id.seat as usize];
        let WorkerDriver { worker, busy_threads, .. } = node.process.as_mut()?.worker_driver.as_mut()?;
        let has_room = !self.scenario.always_lacks_room && node.active_faults.no_room <= self.now;
        if !has_room && worker.map_priority()? != MapPriority::Rerun && worker.uncommitted().next().is_some() {
            worker.on_no_room();
            self.mark(Mark::PausedForRoom);
            return None;
        }
        // The jobs that keep this one queued leave it no spare time.
        let is_crowded_out =
            self.scenario.queued.contains(&self.now) && worker.map_priority() == Some(MapPriority::Ahead);
        if *busy_threads == self.scenario.threads || is_crowded_out {
            return None;
        }
        let chunk_work = worker.next_chunk(|_| self.heap.run_set(None, Vec::new()))?;
        *busy_threads += 1;
        Some(chunk_work)
    }

    fn map(&mut self, id: NodeId, ChunkWork { chunk, parcel, into, .. }: ChunkWork<Data>) {
        let size = if self.scenario.huge_block == Some(chunk.block) { HUGE } else { 1 };
        let delay = self.time_for(id, self.scenario.map_time * size, self.node(id).active_faults.slow_mapping);
        self.compute(id, delay + self.time_to_fetch(id, chunk.id), move |world| {
            let Some(worker_driver) = &mut world.process(id).worker_driver else { return };
            worker_driver.busy_threads -= 1;
            let is_trimmed = world.is_trimmed(chunk.id);
            if is_trimmed {
                world.mark(Mark::TrimmedChunkMissed);
            }
            let is_poisoned = is_trimmed || world.scenario.poison == Some(Poison::Block(chunk.block));
            let output = world.try_work(is_poisoned).map(|()| {
                world.output_of([chunk.id].into_iter()).into_iter().for_each(|record| into.add(record));
                world.outcome.mapped_at.push(world.now);
                let variant = if world.scenario.nondeterministic { world.outcome.mapped_at.len() as u64 } else { 0 };
                let totals = ChunkTotals {
                    weight: data::weight(chunk.id),
                    skipped_records: 1,
                    digest: data::digest(chunk.id, variant),
                };
                let repeats = Some(if world.scenario.has_unique_keys { 0.0 } else { 1.0 });
                ChunkOutcome {
                    totals,
                    took: world.scenario.map_time,
                    bytes: if world.scenario.has_large_output { 4 << 20 } else { 4 << 10 },
                    repeats,
                }
            });
            world.tell_worker(id, |worker, _| worker.on_mapped(parcel, output));
        });
    }

    fn time_to_fetch(&self, id: NodeId, chunk: ChunkId) -> Duration {
        let level = self.spec.scan.levels().iter().find(|level| level.maps.contains(&chunk.map));
        let Some(level) = level.filter(|_| !self.scenario.fetch_time.is_zero()) else { return Duration::ZERO };
        let members = Vec::from_iter((0..self.scenario.nodes).map(|seat| NodeId { seat, ..id }));
        let below = self.spec.scan.levels().iter().take_while(|&it| it != level).last();
        let (held, backed) =
            lanes_cached_by(id, level.maps.len() as u32, below.map(|it| it.maps.len() as u32), &members);
        let is_cached = [held, backed].concat().contains(&(chunk.map - level.maps.start));
        if is_cached { Duration::ZERO } else { self.scenario.fetch_time }
    }

    pub(crate) fn try_work(&mut self, poisoned: bool) -> Result<(), Failure> {
        if poisoned {
            return Err(Failure::Permanent(POISONED.to_owned()));
        }
        if self.hazard(self.scenario.hazards.failure_percent) {
            self.mark(Mark::TransientFailure);
            return Err(Failure::Transient("a disk failed".to_owned()));
        }
        Ok(())
    }

    pub(crate) fn time_to_reduce(&mut self, reduce_task: ReduceTask, usual: Duration) -> Duration {
        let size = if self.scenario.huge_partition == Some(reduce_task.partition) { HUGE } else { 1 };
        self.time_for(reduce_task.node, usual * size, self.node(reduce_task.node).active_faults.slow_reducing)
    }

    fn perform_for_worker(&mut self, id: NodeId, action: WorkerAction<Data>) {
        match action {
            WorkerAction::Report { to, report, .. } => {
                trace!(self, "    {id} to {to}: {report:?}");
                let vitals = self.health(id).own_vitals();
                self.send(id, to, move |world| {
                    world.on_heard(to, id, Some(vitals));
                    world.on_report(to, id, report);
                });
            }
            WorkerAction::Retain(parcel) => {
                if self.rng.percent(self.scenario.eviction_percent) {
                    parcel.evict();
                }
            }
            WorkerAction::Deliver { slice, parcel } => self.deliver(id, slice, &parcel),
            WorkerAction::Evaluate { reduce_task, commit, pieces } => self.evaluate(reduce_task, commit, pieces),
            WorkerAction::RunStage { run, commit, inputs, lineage } => self.run_stage(run, commit, inputs, lineage),
            WorkerAction::Pull { from, pull } => self.pull(id, from, pull),
            WorkerAction::PartialResult { to, reduce_task, seq, bytes } => {
                trace!(self, "  {id} sends the partial result of partition {} at cut {seq}", reduce_task.partition);
                let receive = move |world: &mut World, call| {
                    let taken = world.tell_coordinator(to, |coordinator, now| {
                        coordinator.on_partial_result(now, reduce_task, seq, bytes)
                    });
                    world.reply(call, taken.then_some(()));
                };
                self.call(id, to, receive, move |world, reply| {
                    world.tell_worker(id, |worker, now| {
                        worker.on_partial_result_sent(now, reduce_task, reply.is_some())
                    });
                });
            }
            WorkerAction::Checkpoint { reduce_task, state, gain } => self.checkpoint(reduce_task, state, gain),
            WorkerAction::Fetch { reduce_task, source, wanted } => self.fetch(reduce_task, source, wanted),
        }
    }

    fn deliver(&mut self, id: NodeId, slice: Slice, parcel: &Data) {
        let Slice { reduce_task, parcel: name, .. } = slice;
        let end = move |world: &mut World, delivery| {
            world.tell_worker(id, |worker, now| {
                worker.on_shuffled(0, 1);
                worker.on_delivered(now, name, reduce_task, delivery);
            });
        };
        if let Err(failure) = self.try_work(false) {
            return self.on(id, Duration::ZERO, move |world| end(world, Delivery::Unreadable(failure)));
        }
        let chunks = data::read([parcel], reduce_task.partition);
        let receive = move |world: &mut World, call| world.receive_slice(slice, chunks, call, ASSIGNMENT_WAIT);
        self.call(id, reduce_task.node, receive, move |world, reply| {
            end(world, reply.map_or(Delivery::Lost, |()| Delivery::Held))
        });
    }

    fn receive_slice(&mut self, slice: Slice, chunks: Vec<ChunkId>, call: Rc<PendingCall<()>>, timeout: Duration) {
        let (reduce_task, id) = (slice.reduce_task, slice.reduce_task.node);
        let assignment = self.process(id).worker_driver.as_ref().map(|worker_driver| worker_driver.worker.assignment());
        if assignment.is_none_or(|assignment| {
            assignment.revision < slice.revision && !assignment.reduce_tasks.contains(&reduce_task)
        }) {
            return match timeout.checked_sub(ASSIGNMENT_LOOK) {
                Some(left) => self.on(id, ASSIGNMENT_LOOK, move |world| world.receive_slice(slice, chunks, call, left)),
                None => self.reply(call, None),
            };
        }
        let delay = self.time_to_reduce(reduce_task, self.scenario.reduce_time / 4);
        self.on(id, delay, move |world| {
            let data = world.try_work(false).map(|()| world.heap.run_set(Some(reduce_task.partition), chunks));
            if let (Ok(data), Some(worker_driver)) = (&data, &mut world.process(id).worker_driver) {
                worker_driver.unfolded.entry(reduce_task).or_default().push(Rc::downgrade(data));
            }
            let held = world.tell_worker(id, |worker, _| worker.on_slice(slice, data));
            world.reply(call, (held == Some(true)).then_some(()));
        });
    }

    fn evaluate(&mut self, reduce_task: ReduceTask, commit: Commit, pieces: Vec<Data>) {
        self.note_dropped_slices(reduce_task, &pieces);
        if let (bytes, Some(worker_driver)) =
            (self.scenario.partition_bytes, &mut self.process(reduce_task.node).worker_driver)
        {
            worker_driver.worker.on_state_size(reduce_task, bytes);
        }
        let reduces = !self.spec.runs_stages_at(&commit);
        let poisoned =
            reduces && self.scenario.poison == Some(Poison::Partition(reduce_task.partition)) && commit.complete;
        let delay = if reduces { self.time_to_reduce(reduce_task, self.scenario.reduce_time) } else { Duration::ZERO };
        self.compute(reduce_task.node, delay, move |world| {
            let outcome = world.try_work(poisoned).map(|()| {
                let chunks = world.forget(&commit, data::read(&pieces, reduce_task.partition));
                let bytes = data::encode(reduce_task.partition, &chunks);
                (world.heap.run_set(Some(reduce_task.partition), chunks), bytes)
            });
            world.tell_worker(reduce_task.node, |worker, _| worker.on_evaluated(reduce_task, outcome));
        });
    }

    fn note_dropped_slices(&mut self, reduce_task: ReduceTask, folded: &[Data]) {
        folded.iter().for_each(|run_set| run_set.folded.set(true));
        let worker_driver = self.process(reduce_task.node).worker_driver.as_mut();
        let Some(slices) = worker_driver.and_then(|worker_driver| worker_driver.unfolded.get_mut(&reduce_task)) else {
            return;
        };
        let any_dropped = slices.iter().any(|slice| slice.strong_count() == 0);
        slices.retain(|slice| slice.upgrade().is_some_and(|run_set| !run_set.folded.get()));
        if any_dropped {
            self.mark(Mark::OverlapDropped);
        }
    }

    fn checkpoint(&mut self, reduce_task: ReduceTask, state: Piece<Data>, gain: Option<Piece<Vec<Data>>>) {
        let gain = gain.filter(|_| !self.rng.percent(FULL_CHECKPOINT_PERCENT));
        let is_full = gain.is_none();
        let Piece { label, digest, data } =
            gain.unwrap_or(Piece { label: state.label, digest: state.digest, data: vec![state.data] });
        let link = Checkpoint { label, digest, chunks: data::read(&data, reduce_task.partition) };
        let write = move |world: &mut World| {
            let chain = world.store.checkpoints.entry(reduce_task).or_default();
            if is_full {
                chain.clear();
            }
            chain.push(link);
        };
        self.ask_store(reduce_task.node, write, move |world, written| {
            world.tell_worker(reduce_task.node, |worker, _| worker.on_checkpointed(reduce_task, written.is_some()));
        });
    }

    /// Each link of the newest chain may turn out to be damaged.
    fn restore(&mut self, id: NodeId, partition: Partition, mut wanted: Label) -> Found {
        let chains = self.store.checkpoints.iter().filter(|(reduce_task, _)| reduce_task.partition == partition);
        let chains =
            Vec::from_iter(chains.filter(|(it, _)| self.is_upgraded(it.node) == self.is_upgraded(id))).into_iter();
        let mut found = Found::default();
        for link in chains.max_by_key(|(reduce_task, _)| reduce_task.moves).into_iter().flat_map(|(_, chain)| chain) {
            if wanted.covers(&link.label) && !self.rng.percent(self.scenario.eviction_percent) {
                wanted = wanted.minus(&link.label);
                found.0 = found.0.join(&link.label).expect("it was still wanted");
                found.1 += link.digest;
                found.2.extend(&link.chunks);
            }
        }
        found
    }

    fn fetch(&mut self, reduce_task: ReduceTask, source: FetchSource, wanted: Label) {
        let (id, partition) = (reduce_task.node, reduce_task.partition);
        let end = move |world: &mut World, found: Option<Option<Found>>| {
            let found = found.flatten().filter(|(label, ..)| !label.is_empty());
            trace!(world, "  {id} finds {:?} in {source:?}", found.as_ref().map(|(label, ..)| label));
            if found.is_some() {
                world.mark(if source == FetchSource::Checkpoint {
                    Mark::CheckpointRestored
                } else {
                    Mark::RetainedRunFetched
                });
            }
            let piece = found.map(|(label, digest, chunks)| Piece {
                label,
                digest,
                data: world.heap.run_set(Some(partition), chunks),
            });
            world.tell_worker(id, |worker, now| worker.on_fetched(now, reduce_task, source, piece));
        };
        let FetchSource::Retained(shuffle_holder) = source else {
            return self.ask_store(id, move |world| Some(world.restore(id, partition, wanted)), end);
        };
        let serve = move |world: &mut World, call| {
            let mut retained =
                world.tell_worker(shuffle_holder, |worker, _| worker.retained(&wanted)).unwrap_or_default();
            if retained.extract_if(.., |piece| piece.data.is_evicted()).count() > 0 {
                world.mark(Mark::RetainedRunEvicted);
            }
            let label = retained.iter().flat_map(|piece| piece.label.spans()).copied().collect();
            let digest = retained.iter().map(|piece| piece.digest).sum();
            let found = (label, digest, data::read(retained.iter().map(|piece| &piece.data), partition));
            let delay = world.time_for(
                shuffle_holder,
                world.scenario.reduce_time,
                world.node(shuffle_holder).active_faults.slow_mapping,
            );
            world.on(shuffle_holder, delay, move |world| world.reply(call, Some(Some(found))));
        };
        self.call(id, shuffle_holder, serve, end);
    }
}
