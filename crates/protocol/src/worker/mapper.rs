//! A node's map tasks: cursors over chunks, each filling a chain of parcels.
//!
//! Invariant: a map task starts its chunks in the planned order, and its parcels take them in turn. So each parcel
//! begins, in every map, where the one before it ended, and a committed chain is always a whole prefix.
//!
//! Mapping never waits for the network. While too many parcels are in flight, the open one simply stays open, and
//! what would have been several parcels is combined into one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use firstlight_model::{Chunk, Label};

use super::parcel::Parcel;
use super::rounds::{SendPolicy, round_of};
use super::{AwaitedMapping, BlockedOn, ChunkOutcome, ChunkWork, MapPriority, Piece, WorkerAction};
use crate::message::placement;
use crate::{
    Assignment, JobSpec, MapPurpose, MapTask, MapTaskId, MapTaskReport, Offer, ParcelId, ReduceTask, Stall, Time,
    Timeouts,
};

const PARCELS_IN_FLIGHT_MAX: usize = 2;

/// A chunk with more output than this has many keys, which later chunks would probably repeat.
const LARGE_CHUNK_BYTES: u64 = 256 << 10;

pub(super) struct Mapper<D> {
    spec: Arc<JobSpec>,
    cursors: BTreeMap<MapTaskId, MapCursor<D>>,
    /// Parcels that have left their map tasks, held for reducers that lose their state.
    retained: Vec<Piece<D>>,
    /// How many of `retained` the node has been told may be evicted.
    evictable: usize,
    chunks_mapped: u64,
    bytes_mapped: u64,
    /// Whether the job's blocks are in an object store.
    pub(super) reads_remotely: bool,
}

struct MapCursor<D> {
    /// For a recompute, the only reducers that need it.
    recompute: Option<Vec<ReduceTask>>,
    unstarted: VecDeque<Chunk>,
    /// Unstarted chunks that come after those, and are put in order only once those have run out.
    deferred: Label,
    /// The rank of the chunk that was started last.
    last_rank: u32,
    /// Uncommitted parcels, oldest first. Only the last can be open.
    parcels: VecDeque<Parcel<D>>,
    next_index: u32,
    /// Whether the open parcel should close as soon as few enough parcels are in flight.
    close_wanted: bool,
    /// Whether other nodes have its chunks too, so that it is committed only if it finishes first.
    speculated: bool,
}

impl<D: Clone> Mapper<D> {
    pub(super) fn new(spec: Arc<JobSpec>) -> Self {
        Mapper {
            spec,
            cursors: BTreeMap::new(),
            retained: Vec::new(),
            evictable: 0,
            chunks_mapped: 0,
            bytes_mapped: 0,
            reads_remotely: false,
        }
    }

    pub(super) fn apply_assignment<'a>(&mut self, map_tasks: impl Iterator<Item = &'a MapTask>) {
        let mut former = std::mem::take(&mut self.cursors);
        for map_task in map_tasks {
            let mut cursor = former.remove(&map_task.id).unwrap_or_else(|| MapCursor::new(&self.spec, map_task));
            while let Some(parcel) = cursor.parcels.pop_front_if(|parcel| parcel.id.index < map_task.committed_parcels)
            {
                self.retained.extend(parcel.piece());
            }
            cursor.speculated = matches!(map_task.purpose, MapPurpose::Advance { speculated: true, .. });
            self.cursors.insert(map_task.id, cursor);
        }
        // A map task that is gone was finished or withdrawn. Either way, its delivered parcels match their labels.
        let delivered = former.values().flat_map(|cursor| &cursor.parcels).filter(|parcel| !parcel.is_in_flight());
        self.retained.extend(delivered.filter_map(Parcel::piece));
    }

    /// Drops the retained parcels that no reducer can want any more.
    pub(super) fn forget(&mut self, base: &Label) {
        let is_wanted = |piece: &Piece<D>| base.intersection(&piece.label).is_empty();
        self.evictable = self.retained[..self.evictable].iter().filter(|piece| is_wanted(piece)).count();
        self.retained.retain(is_wanted);
    }

    pub(super) fn abandon(&mut self, map_task: MapTaskId) -> bool {
        self.cursors.remove(&map_task).is_some()
    }

    pub(super) fn collect(&mut self, map_task: MapTaskId) {
        if let Some(cursor) = self.cursors.get_mut(&map_task) {
            cursor.close_wanted = true;
        }
    }

    /// Closes the open parcels, so that a commit can free them. An unfinished straggler drops its work instead, since
    /// it is committed only whole, and so no commit would free the part that it has.
    pub(super) fn make_room(&mut self) {
        for cursor in self.cursors.values_mut().filter(|cursor| cursor.recompute.is_none()) {
            if cursor.speculated && !cursor.unstarted.is_empty() {
                cursor.unstarted.clear();
                cursor.deferred = Label::default();
                cursor.parcels.clear();
            }
            cursor.close();
        }
    }

    pub(super) fn map_priority(&self, assignment: &Assignment) -> Option<MapPriority> {
        let (_, cursor) = self.next_map_task(assignment.horizon)?;
        let rank = cursor.unstarted.front()?.rank;
        Some(match (&cursor.recompute, assignment.usable, assignment.horizon) {
            (Some(_), ..) => MapPriority::Rerun,
            (None, true, _) => MapPriority::Usable,
            (None, false, Some(horizon)) if rank >= horizon => MapPriority::Ahead,
            // All that lies below a horizon is one round.
            (None, false, horizon) => {
                MapPriority::Imprecise { round: round_of(self.spec.scan.len(), horizon.unwrap_or(rank)) }
            }
        })
    }

    /// An answer needs all of a recompute, of a target frontier and of a sample's lowest level. Otherwise one new
    /// parcel is enough.
    pub(super) fn awaited_mapping(&self, assignment: &Assignment) -> AwaitedMapping {
        let lowest_level = self.spec.scan.levels().first().filter(|_| assignment.horizon.is_some());
        let is_needed_whole = |cursor: &MapCursor<D>, rank: u32| {
            cursor.recompute.is_some()
                || self.spec.continuous.is_some()
                || lowest_level.is_some_and(|level| rank < level.ranks.end)
        };
        let needs_next =
            |cursor: &MapCursor<D>| cursor.unstarted.front().is_some_and(|it| is_needed_whole(cursor, it.rank));
        let needs_running = |cursor: &MapCursor<D>| {
            is_needed_whole(cursor, cursor.last_rank) && cursor.parcels.iter().any(|parcel| parcel.running() > 0)
        };
        // A straggler's parcels are committed only if it finishes first.
        let advancing = || self.cursors.values().filter(|cursor| !cursor.speculated && cursor.recompute.is_none());
        match advancing().filter_map(|cursor| cursor.parcels.front()).map(Parcel::running).min() {
            _ if self.cursors.values().any(needs_next) => AwaitedMapping::Next,
            None if advancing().next().is_some() => AwaitedMapping::Next,
            None | Some(0) if !self.cursors.values().any(needs_running) => AwaitedMapping::Nothing,
            _ => AwaitedMapping::Running,
        }
    }

    pub(super) fn upcoming(&self, assignment: &Assignment, count: usize) -> impl Iterator<Item = Chunk> {
        let next = self.next_map_task(assignment.horizon).and_then(|(_, cursor)| cursor.unstarted.front());
        // Fetching what lies past the horizon would delay the blocks that the next answer waits for.
        let is_due = |horizon: &u32| next.is_some_and(|next| next.rank < *horizon);
        let limit = assignment.horizon.filter(is_due).or(self.rank_limit(assignment.horizon));
        let is_wanted = move |chunk: &&Chunk| limit.is_none_or(|limit| chunk.rank < limit);
        let queues = self.cursors.values().map(|cursor| &cursor.unstarted);
        let queues = queues.filter(move |queue| queue.front().as_ref().is_some_and(is_wanted));
        let per_queue = count.div_ceil(queues.clone().count().max(1));
        let later = queues.flat_map(move |queue| queue.iter().take(per_queue).take_while(is_wanted));
        next.into_iter().chain(later).copied()
    }

    /// Whether the job has a horizon, and no chunk that an answer waits for is unmapped here.
    pub(super) fn is_at_horizon(&self, horizon: Option<u32>) -> bool {
        let is_short_of = |cursor: &MapCursor<D>, horizon: u32| {
            let running = cursor.parcels.iter().any(|parcel| parcel.running() > 0).then_some(cursor.last_rank);
            let lowest = running.or(cursor.unstarted.front().map(|chunk| chunk.rank));
            lowest.is_some_and(|rank| rank < horizon || cursor.recompute.is_some())
        };
        horizon.is_some_and(|horizon| !self.cursors.values().any(|cursor| is_short_of(cursor, horizon)))
    }

    /// The rank below which chunks may be started. A remote table's own blocks are not read ahead of the horizon: this
    /// node's spare time says nothing of the store's.
    fn rank_limit(&self, horizon: Option<u32>) -> Option<u32> {
        let limit = self.spec.run_ahead_limit(horizon?);
        Some(if self.reads_remotely { limit.min(self.spec.scan.sample_len()).max(horizon?) } else { limit })
    }

    pub(super) fn next_chunk(&mut self, assignment: &Assignment, open: impl FnOnce(bool) -> D) -> Option<ChunkWork<D>> {
        let policy = match self.rank_limit(assignment.horizon) {
            _ if self.spec.blocking || self.spec.continuous.is_some() => SendPolicy::OnRequest,
            Some(limit) => SendPolicy::At(limit),
            None => {
                SendPolicy::of(&self.spec, assignment.usable, self.has_large_output() || assignment.has_many_senders)
            }
        };
        let (map_task, _) = self.next_map_task(assignment.horizon)?;
        let cursor = self.cursors.get_mut(&map_task)?;
        let chunk = cursor.unstarted.pop_front()?;
        cursor.last_rank = chunk.rank;
        if cursor.unstarted.is_empty() {
            cursor.unstarted = self.spec.chunks_in(&std::mem::take(&mut cursor.deferred)).into();
        }
        let rerun = cursor.recompute.is_some();

        // A chunk joins a parcel when it starts, not when it finishes, so that slow blocks are not left out of
        // estimates.
        if cursor.open_chunks().is_none() {
            cursor.parcels.push_back(Parcel::open(ParcelId { map_task, index: cursor.next_index }, open(rerun)));
            cursor.next_index += 1;
        }
        let parcel = cursor.parcels.back_mut()?;
        parcel.start(chunk.id);
        let chunk_work = ChunkWork { chunk, parcel: parcel.id, into: parcel.data.clone(), rerun };
        cursor.close_wanted |= parcel.open_chunks().zip(parcel.repeats).is_some_and(|(chunks, repeats)| {
            policy.is_full(chunks, repeats, self.spec.scan.len().div_ceil(self.spec.scan.own_maps()))
        });

        match cursor.unstarted.front() {
            None => cursor.close(),
            Some(next) => cursor.close_wanted |= policy.ends_round(&self.spec.scan, chunk.rank, next.rank),
        }
        cursor.close_if_wanted();
        Some(chunk_work)
    }

    pub(super) fn on_mapped(&mut self, parcel: ParcelId, output: ChunkOutcome) {
        self.chunks_mapped += 1;
        self.bytes_mapped += output.bytes;
        if let Some(parcel) = self.parcel(parcel) {
            parcel.finish(output);
        }
    }

    /// Returns whether every reducer now holds the parcel.
    pub(super) fn on_held(&mut self, now: Time, parcel: ParcelId, reduce_task: ReduceTask) -> bool {
        self.parcel(parcel).is_some_and(|parcel| parcel.on_held(now, reduce_task))
    }

    pub(super) fn on_lost(&mut self, now: Time, parcel: ParcelId, reduce_task: ReduceTask) {
        if let Some(parcel) = self.parcel(parcel) {
            parcel.on_lost(now, reduce_task);
        }
    }

    pub(super) fn on_blocked(&mut self, parcel: ParcelId, reduce_task: ReduceTask, blocked_on: BlockedOn) {
        if let Some(parcel) = self.parcel(parcel) {
            parcel.on_blocked(reduce_task, blocked_on);
        }
    }

    pub(super) fn poll(&mut self, now: Time, assignment: &Assignment, actions: &mut Vec<WorkerAction<D>>) {
        for cursor in self.cursors.values_mut() {
            cursor.close_if_wanted();
            let reduce_tasks = cursor.recompute.as_ref().unwrap_or(&assignment.reduce_tasks);
            for parcel in &mut cursor.parcels {
                parcel.deliver(now, reduce_tasks, assignment.revision, actions);
            }
        }
        actions.extend(self.retained[self.evictable..].iter().map(|piece| WorkerAction::Retain(piece.data.clone())));
        self.evictable = self.retained.len();
    }

    pub(super) fn retained(&self, wanted: &Label) -> Vec<Piece<D>> {
        // The asker may know of a commit before this node does, so parcels that look uncommitted count too.
        let uncommitted = self.cursors.values().flat_map(|cursor| &cursor.parcels).filter_map(Parcel::piece);
        let mut wanted = wanted.clone();
        // Rule 1: the pieces are sent as one, so each takes its chunks out of what the next may have.
        let fits = |piece: &Piece<D>| {
            let fits = wanted.covers(&piece.label);
            if fits {
                wanted = wanted.minus(&piece.label);
            }
            fits
        };
        self.retained.iter().cloned().chain(uncommitted).filter(fits).collect()
    }

    pub(super) fn uncommitted(&self) -> impl Iterator<Item = &D> {
        self.cursors.values().flat_map(|cursor| &cursor.parcels).map(|parcel| &parcel.data)
    }

    pub(super) fn reports(&self, reduce_tasks: &[ReduceTask]) -> Vec<MapTaskReport> {
        let offer = |parcel: &Parcel<D>| {
            let label = parcel.sealed().filter(|_| parcel.is_held_by(reduce_tasks))?.clone();
            Some(Offer { index: parcel.id.index, label, totals: parcel.totals, placement: placement(reduce_tasks) })
        };
        let report = |(&id, cursor): (&MapTaskId, &MapCursor<D>)| MapTaskReport {
            id,
            unmapped: cursor.unstarted.len() as u32
                + cursor.deferred.len() as u32
                + cursor.parcels.iter().map(Parcel::running).sum::<u32>(),
            unsent: cursor.open_chunks().unwrap_or(0),
            // Parcels are committed in order, so offers stop at the first that some reducer lacks.
            offers: cursor.parcels.iter().map_while(offer).collect(),
        };
        self.cursors.iter().map(report).collect()
    }

    pub(super) fn stuck_on(&self, now: Time, timeouts: &Timeouts) -> Vec<Stall> {
        distinct(self.in_flight().flat_map(|parcel| parcel.stuck_on(now, timeouts)))
    }

    pub(super) fn unreached(&self) -> Vec<ReduceTask> {
        distinct(self.in_flight().flat_map(Parcel::unreached))
    }

    /// How many chunks are being mapped at this moment.
    pub(super) fn running(&self) -> u32 {
        self.cursors.values().flat_map(|cursor| &cursor.parcels).map(Parcel::running).sum()
    }

    /// Whether there is anything to map or to send.
    pub(super) fn has_work(&self, assignment: &Assignment) -> bool {
        self.running() > 0 || self.map_priority(assignment).is_some() || self.in_flight().next().is_some()
    }

    fn in_flight(&self) -> impl Iterator<Item = &Parcel<D>> {
        self.cursors.values().flat_map(|cursor| &cursor.parcels).filter(|parcel| parcel.is_in_flight())
    }

    pub(super) fn chunks_mapped(&self) -> u64 {
        self.chunks_mapped
    }

    pub(super) fn chunks_left(&self) -> u64 {
        self.cursors.values().map(|cursor| cursor.unstarted.len() as u64 + cursor.deferred.len()).sum()
    }

    pub(super) fn has_large_output(&self) -> bool {
        self.bytes_mapped > self.chunks_mapped * LARGE_CHUNK_BYTES
    }

    /// The map task to take a chunk from: a recompute, or else the one that is furthest behind in the planned order.
    /// A blocking job takes its maps one after another instead, as a batch engine would.
    fn next_map_task(&self, horizon: Option<u32>) -> Option<(MapTaskId, &MapCursor<D>)> {
        let limit = self.rank_limit(horizon);
        let place = |(&id, cursor): (&MapTaskId, &MapCursor<D>)| {
            let rank = cursor.unstarted.front()?.rank;
            let is_due = cursor.recompute.is_some() || limit.is_none_or(|limit| rank < limit);
            is_due.then_some((cursor.recompute.is_none(), if self.spec.blocking { 0 } else { rank }, id))
        };
        let (.., id) = self.cursors.iter().filter_map(place).min()?;
        Some((id, &self.cursors[&id]))
    }

    fn parcel(&mut self, id: ParcelId) -> Option<&mut Parcel<D>> {
        self.cursors.get_mut(&id.map_task)?.parcels.iter_mut().find(|parcel| parcel.id == id)
    }
}

fn distinct<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    items.collect::<BTreeSet<_>>().into_iter().collect()
}

impl<D: Clone> MapCursor<D> {
    fn new(spec: &JobSpec, map_task: &MapTask) -> Self {
        let (unstarted, deferred) = spec.first_chunks_in(&map_task.todo);
        MapCursor {
            recompute: match &map_task.purpose {
                MapPurpose::Advance { .. } => None,
                MapPurpose::Recompute(reduce_tasks) => Some(reduce_tasks.clone()),
            },
            unstarted: unstarted.into(),
            deferred,
            last_rank: 0,
            parcels: VecDeque::new(),
            next_index: map_task.committed_parcels,
            close_wanted: false,
            speculated: false,
        }
    }

    fn open_chunks(&self) -> Option<u32> {
        self.parcels.back()?.open_chunks()
    }

    /// Closes the open parcel if the coordinator or the send policy has asked for that. While too many parcels are in
    /// flight it stays open, and goes on combining. A recompute is not closed early: its reducers need all of it.
    fn close_if_wanted(&mut self) {
        if !self.close_wanted || self.recompute.is_some() || self.open_chunks().is_none() {
            return;
        }
        if self.parcels.iter().filter(|parcel| parcel.is_in_flight()).count() < PARCELS_IN_FLIGHT_MAX {
            self.close();
        }
    }

    fn close(&mut self) {
        self.close_wanted = false;
        if let Some(parcel) = self.parcels.back_mut() {
            parcel.close();
        }
    }
}
