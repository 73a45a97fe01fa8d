//! Drives each node's [`Worker`] as a node does: it maps on a few threads, and carries out what the worker asks.

use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use firstlight_model::{ChunkId, Failure, Label, NodeId, Partition};
use firstlight_protocol::{
    Assignment, Commit, Delivery, Digest, Home, Orders, Output, Piece, Slice, Source, Tally, Time, Urgency, Worker,
    WorkerAction,
};

use crate::checks::POISONED;
use crate::data::{self, Data, Pile};
use crate::dice::millis;
use crate::network::Call;
use crate::store::Checkpoint;
use crate::world::{Task, World, trace};
use crate::{Mark, Poison};

const TICK: Duration = millis(100);

/// How long a slice may wait for the orders that make a node its home, and how often it looks.
const ORDERS_WAIT: Duration = millis(1000);
const ORDERS_LOOK: Duration = millis(20);

/// How long an ended job is remembered.
const MOURNING: Duration = millis(10_000);

/// How often a checkpoint is of the whole state, though the gain would do.
const WHOLE_CHECKPOINT_PERCENT: u32 = 30;

/// How many times longer a huge block takes to map, or a huge partition to reduce.
pub(crate) const HUGE: u32 = 100;

pub(crate) struct Working {
    worker: Worker<Data>,
    busy_threads: u32,
    /// Computing that is under way. It is cancelled, and its data freed, when the job ends here.
    errands: BTreeMap<u64, Task>,
    errands_begun: u64,
    /// The slices that each reducer was given and has not folded, to see which it drops.
    unfolded: BTreeMap<Home, Vec<Weak<Pile>>>,
}

impl Working {
    pub(crate) fn coordinator(&self) -> NodeId {
        self.worker.orders().coordinator
    }
}

/// Saved state on its way to a reducer.
type Found = (Label, Digest, Vec<ChunkId>);

impl World {
    pub(crate) fn on_orders(&mut self, id: NodeId, orders: Orders, has_plan: bool) {
        let (now, terms) = (self.now, self.terms.clone());
        let process = self.process(id);
        if orders.ended {
            self.end_work(id);
        } else if process.working.is_some() {
            self.tell_worker(id, |worker, _| worker.on_orders(orders));
        } else if has_plan && now >= process.mourning_until {
            let worker = Worker::new(id, terms, orders);
            process.working = Some(Working {
                worker,
                busy_threads: 0,
                errands: BTreeMap::new(),
                errands_begun: 0,
                unfolded: BTreeMap::new(),
            });
            self.tick(id);
        }
    }

    pub(crate) fn end_work(&mut self, id: NodeId) {
        if self.process(id).working.take().is_some() {
            self.process(id).mourning_until = self.now + MOURNING;
        }
    }

    /// Gives the node's worker an event, and starts what follows from it. `None` if it has no worker.
    pub(crate) fn tell_worker<T>(&mut self, id: NodeId, event: impl FnOnce(&mut Worker<Data>, Time) -> T) -> Option<T> {
        let now = self.clock(id);
        let outcome = event(&mut self.process(id).working.as_mut()?.worker, now);
        while let Some(assignment) = self.next_chunk(id) {
            self.map(id, assignment);
        }
        for action in self.process(id).working.as_mut()?.worker.poll(now) {
            self.perform_for_worker(id, action);
        }
        Some(outcome)
    }

    fn tick(&mut self, id: NodeId) {
        let slowdown = self.slowdown(id);
        if self.tell_worker(id, |worker, _| worker.on_slowdown(slowdown)).is_some() {
            self.on(id, TICK, move |world| world.tick(id));
        }
    }

    pub(crate) fn compute(&mut self, id: NodeId, takes: Duration, then: impl FnOnce(&mut World) + 'static) {
        let Some(working) = &mut self.process(id).working else { return };
        working.errands_begun += 1;
        let number = working.errands_begun;
        working.errands.insert(number, Box::new(then));
        self.on(id, takes, move |world| {
            if let Some(then) = world.process(id).working.as_mut().and_then(|it| it.errands.remove(&number)) {
                then(world);
            }
        });
    }

    /// A node with no room maps only reruns, or while the job holds nothing there.
    fn next_chunk(&mut self, id: NodeId) -> Option<Assignment<Data>> {
        let node = &mut self.nodes[id.seat as usize];
        let Working { worker, busy_threads, .. } = node.process.as_mut()?.working.as_mut()?;
        let has_room = !self.scenario.cramped && node.ailments.no_room <= self.now;
        if !has_room && worker.urgency()? != Urgency::Rerun && worker.uncommitted().next().is_some() {
            worker.on_no_room();
            self.mark(Mark::PausedForRoom);
            return None;
        }
        if *busy_threads == self.scenario.threads {
            return None;
        }
        let assignment = worker.next_chunk(|_| self.heap.pile(None, Vec::new()))?;
        *busy_threads += 1;
        Some(assignment)
    }

    fn map(&mut self, id: NodeId, Assignment { chunk, parcel, into, .. }: Assignment<Data>) {
        let size = if self.scenario.huge_block == Some(chunk.block) { HUGE } else { 1 };
        let delay = self.time_for(id, self.scenario.map_time * size, self.node(id).ailments.slow_mapping);
        self.compute(id, delay, move |world| {
            let Some(working) = &mut world.process(id).working else { return };
            working.busy_threads -= 1;
            let is_trimmed = world.is_trimmed(chunk.id);
            if is_trimmed {
                world.mark(Mark::TrimmedChunkMissed);
            }
            let is_poisoned = is_trimmed || world.scenario.poison == Some(Poison::Block(chunk.block));
            let output = world.try_work(is_poisoned).map(|()| {
                world.output_of([chunk.id].into_iter()).into_iter().for_each(|record| into.add(record));
                world.outcome.mapped_at.push(world.now);
                let variant = if world.scenario.fickle { world.outcome.mapped_at.len() as u64 } else { 0 };
                let tally = Tally {
                    weight: data::weight(chunk.id),
                    skipped_records: 1,
                    digest: data::digest(chunk.id, variant),
                };
                let repeats = Some(if world.scenario.has_unique_keys { 0.0 } else { 1.0 });
                Output { tally, bytes: if world.scenario.bulky { 4 << 20 } else { 4 << 10 }, repeats }
            });
            world.tell_worker(id, |worker, _| worker.on_mapped(parcel, output));
        });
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

    pub(crate) fn time_to_reduce(&mut self, home: Home, usual: Duration) -> Duration {
        let size = if self.scenario.huge_partition == Some(home.partition) { HUGE } else { 1 };
        self.time_for(home.node, usual * size, self.node(home.node).ailments.slow_reducing)
    }

    fn perform_for_worker(&mut self, id: NodeId, action: WorkerAction<Data>) {
        match action {
            WorkerAction::Report { to, report } => {
                trace!(self, "    {id} to {to}: {report:?}");
                self.send(id, to, move |world| world.on_report(to, id, report));
            }
            WorkerAction::Keep(parcel) => {
                if self.dice.percent(self.scenario.eviction_percent) {
                    parcel.evict();
                }
            }
            WorkerAction::Deliver { slice, parcel } => self.deliver(id, slice, &parcel),
            WorkerAction::Evaluate { home, commit, pieces } => self.evaluate(home, commit, pieces),
            WorkerAction::RunStage { run, commit, inputs } => self.run_stage(run, commit, inputs),
            WorkerAction::Pull { from, pull } => self.pull(id, from, pull),
            WorkerAction::Yield { to, home, seq, bytes } => {
                trace!(self, "  {id} yields partition {} at cut {seq}", home.partition);
                let receive = move |world: &mut World, call| {
                    let taken =
                        world.tell_coordinator(to, |coordinator, now| coordinator.on_yield(now, home, seq, bytes));
                    world.reply(call, taken.then_some(()));
                };
                self.call(id, to, receive, move |world, reply| {
                    world.tell_worker(id, |worker, now| worker.on_yielded(now, home, reply.is_some()));
                });
            }
            WorkerAction::Checkpoint { home, state, gain } => self.checkpoint(home, state, gain),
            WorkerAction::Fetch { home, source, wanted } => self.fetch(home, source, wanted),
        }
    }

    fn deliver(&mut self, id: NodeId, slice: Slice, parcel: &Data) {
        let Slice { home, parcel: name, .. } = slice;
        let end = move |world: &mut World, delivery| {
            world.tell_worker(id, |worker, now| {
                worker.on_shuffled(0, 1);
                worker.on_delivered(now, name, home, delivery);
            });
        };
        if let Err(failure) = self.try_work(false) {
            return self.on(id, Duration::ZERO, move |world| end(world, Delivery::Unreadable(failure)));
        }
        let chunks = data::read([parcel], home.partition);
        let receive = move |world: &mut World, call| world.receive_slice(slice, chunks, call, ORDERS_WAIT);
        self.call(id, home.node, receive, move |world, reply| {
            end(world, reply.map_or(Delivery::Lost, |()| Delivery::Held))
        });
    }

    fn receive_slice(&mut self, slice: Slice, chunks: Vec<ChunkId>, call: Rc<Call<()>>, patience: Duration) {
        let (home, id) = (slice.home, slice.home.node);
        let orders = self.process(id).working.as_ref().map(|working| working.worker.orders());
        if orders.is_none_or(|orders| orders.revision < slice.revision && !orders.homes.contains(&home)) {
            return match patience.checked_sub(ORDERS_LOOK) {
                Some(left) => self.on(id, ORDERS_LOOK, move |world| world.receive_slice(slice, chunks, call, left)),
                None => self.reply(call, None),
            };
        }
        let delay = self.time_to_reduce(home, self.scenario.reduce_time / 4);
        self.on(id, delay, move |world| {
            let data = world.try_work(false).map(|()| world.heap.pile(Some(home.partition), chunks));
            if let (Ok(data), Some(working)) = (&data, &mut world.process(id).working) {
                working.unfolded.entry(home).or_default().push(Rc::downgrade(data));
            }
            let held = world.tell_worker(id, |worker, _| worker.on_slice(slice, data));
            world.reply(call, (held == Some(true)).then_some(()));
        });
    }

    fn evaluate(&mut self, home: Home, commit: Commit, pieces: Vec<Data>) {
        self.note_dropped_slices(home, &pieces);
        if let (bytes, Some(working)) = (self.scenario.partition_bytes, &mut self.process(home.node).working) {
            working.worker.on_weighed(home, bytes);
        }
        let reduces = !self.terms.runs_stages_at(&commit);
        let poisoned = reduces && self.scenario.poison == Some(Poison::Partition(home.partition)) && commit.complete;
        let delay = if reduces { self.time_to_reduce(home, self.scenario.reduce_time) } else { Duration::ZERO };
        self.compute(home.node, delay, move |world| {
            let outcome = world.try_work(poisoned).map(|()| {
                let chunks = world.forget(&commit, data::read(&pieces, home.partition));
                let bytes = data::encode(home.partition, &chunks);
                (world.heap.pile(Some(home.partition), chunks), bytes)
            });
            world.tell_worker(home.node, |worker, _| worker.on_evaluated(home, outcome));
        });
    }

    fn note_dropped_slices(&mut self, home: Home, folded: &[Data]) {
        folded.iter().for_each(|pile| pile.folded.set(true));
        let working = self.process(home.node).working.as_mut();
        let Some(slices) = working.and_then(|working| working.unfolded.get_mut(&home)) else { return };
        let any_dropped = slices.iter().any(|slice| slice.strong_count() == 0);
        slices.retain(|slice| slice.upgrade().is_some_and(|pile| !pile.folded.get()));
        if any_dropped {
            self.mark(Mark::OverlapDropped);
        }
    }

    fn checkpoint(&mut self, home: Home, state: Piece<Data>, gain: Option<Piece<Vec<Data>>>) {
        let gain = gain.filter(|_| !self.dice.percent(WHOLE_CHECKPOINT_PERCENT));
        let is_whole = gain.is_none();
        let Piece { label, digest, data } =
            gain.unwrap_or(Piece { label: state.label, digest: state.digest, data: vec![state.data] });
        let link = Checkpoint { label, digest, chunks: data::read(&data, home.partition) };
        let write = move |world: &mut World| {
            let chain = world.store.checkpoints.entry(home).or_default();
            if is_whole {
                chain.clear();
            }
            chain.push(link);
        };
        self.ask_store(home.node, write, move |world, written| {
            world.tell_worker(home.node, |worker, _| worker.on_checkpointed(home, written.is_some()));
        });
    }

    /// Each link of the newest chain may turn out to be damaged.
    fn restore(&mut self, partition: Partition, mut wanted: Label) -> Found {
        let chains = self.store.checkpoints.iter().filter(|(home, _)| home.partition == partition);
        let mut found = Found::default();
        for link in chains.max_by_key(|(home, _)| home.moves).into_iter().flat_map(|(_, chain)| chain) {
            if wanted.covers(&link.label) && !self.dice.percent(self.scenario.eviction_percent) {
                wanted = wanted.minus(&link.label);
                found.0 = found.0.join(&link.label).expect("it was still wanted");
                found.1 += link.digest;
                found.2.extend(&link.chunks);
            }
        }
        found
    }

    fn fetch(&mut self, home: Home, source: Source, wanted: Label) {
        let (id, partition) = (home.node, home.partition);
        let end = move |world: &mut World, found: Option<Option<Found>>| {
            let found = found.flatten().filter(|(label, ..)| !label.is_empty());
            trace!(world, "  {id} finds {:?} in {source:?}", found.as_ref().map(|(label, ..)| label));
            if found.is_some() {
                world.mark(if source == Source::Checkpoint { Mark::CheckpointRestored } else { Mark::KeptRunFetched });
            }
            let piece = found.map(|(label, digest, chunks)| Piece {
                label,
                digest,
                data: world.heap.pile(Some(partition), chunks),
            });
            world.tell_worker(id, |worker, now| worker.on_fetched(now, home, source, piece));
        };
        let Source::Kept(keeper) = source else {
            return self.ask_store(id, move |world| Some(world.restore(partition, wanted)), end);
        };
        let serve = move |world: &mut World, call| {
            let mut kept = world.tell_worker(keeper, |worker, _| worker.kept(&wanted)).unwrap_or_default();
            if kept.extract_if(.., |piece| piece.data.is_evicted()).count() > 0 {
                world.mark(Mark::KeptRunEvicted);
            }
            let label = kept.iter().flat_map(|piece| piece.label.spans()).copied().collect();
            let digest = kept.iter().map(|piece| piece.digest).sum();
            let found = (label, digest, data::read(kept.iter().map(|piece| &piece.data), partition));
            let delay = world.time_for(keeper, world.scenario.reduce_time, world.node(keeper).ailments.slow_mapping);
            world.on(keeper, delay, move |world| world.reply(call, Some(Some(found))));
        };
        self.call(id, keeper, serve, end);
    }
}
