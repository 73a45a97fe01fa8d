//! A node's map tasks: cursors over chunks, each filling a chain of parcels.
//!
//! Invariant: a map task starts its chunks in the planned order, and its parcels take them in turn. So each parcel
//! begins, in every map, where the one before it ended, and a committed chain is always a whole prefix.
//!
//! Mapping never waits for the network. While too many parcels are in flight, the open one simply stays open, and
//! what would have been several parcels is combined into one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::{Chunk, Label};

use super::parcel::Parcel;
use super::rounds::{SendPolicy, is_for_the_reserve};
use super::{AwaitedMapping, BlockedOn, ChunkOutcome, ChunkWork, MapPriority, Piece, WorkerAction};
use crate::message::placement;
use crate::{
    Assignment, JobSpec, MapPurpose, MapTask, MapTaskId, MapTaskReport, Offer, ParcelId, Phase, ReduceTask, Stall,
    Time, Timeouts,
};

const PARCELS_IN_FLIGHT_MAX: usize = 2;
const QUEUED_PREFETCH_MAX: usize = 2;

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
    chunk_time: Duration,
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
    /// Whether a refresh waits for the next chunk.
    is_urged: bool,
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
            chunk_time: Duration::ZERO,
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
        let delivered =
            former.values().flat_map(|it| it.retainable(&self.spec)).filter(|parcel| !parcel.is_in_flight());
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

    pub(super) fn collect(&mut self, map_task: MapTaskId, must_map: bool) {
        if let Some(cursor) = self.cursors.get_mut(&map_task) {
            cursor.close_wanted = true;
            cursor.is_urged |= must_map && cursor.parcels.is_empty();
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
        let (_, cursor) = self.next_map_task(assignment)?;
        let rank = cursor.unstarted.front()?.rank;
        let is_ahead = assignment.phase == Phase::Queued || assignment.horizon.is_some_and(|horizon| rank >= horizon);
        Some(match cursor.recompute {
            Some(_) => MapPriority::Rerun,
            None if is_ahead && !self.is_next_awaited(cursor, assignment) => MapPriority::Ahead,
            None => MapPriority::Due,
        })
    }

    pub(super) fn awaited_mapping(&self, assignment: &Assignment) -> AwaitedMapping {
        let mut parcels = self.cursors.values().flat_map(|cursor| &cursor.parcels);
        if self.cursors.values().any(|cursor| self.is_next_awaited(cursor, assignment)) {
            AwaitedMapping::Next
        } else if parcels.any(|parcel| parcel.running() > 0 && parcel.open_chunks().is_none()) {
            AwaitedMapping::Running
        } else {
            AwaitedMapping::Nothing
        }
    }

    /// An answer needs all of a recompute, of a target frontier and of a sample's lowest level. Otherwise it needs only
    /// the chunks that the coordinator has urged.
    fn is_next_awaited(&self, cursor: &MapCursor<D>, assignment: &Assignment) -> bool {
        let lowest_level = self.spec.scan.levels().first().filter(|_| assignment.horizon.is_some());
        cursor.unstarted.front().is_some_and(|next| {
            cursor.is_urged
                || cursor.recompute.is_some()
                || self.spec.continuous.is_some()
                || lowest_level.is_some_and(|level| next.rank < level.ranks.end)
        })
    }

    pub(super) fn has_nothing_to_offer(&self) -> bool {
        // A straggler's parcels are committed only if it finishes first.
        let advancing = || self.cursors.values().filter(|cursor| !cursor.speculated && cursor.recompute.is_none());
        advancing().next().is_some() && advancing().all(|cursor| cursor.parcels.is_empty())
    }

    /// The thread time that the unstarted chunks below `rank` should take, at the mean cost of those so far.
    pub(super) fn time_to_reach(&self, rank: u32) -> Duration {
        let below = |cursor: &MapCursor<D>| {
            // The deferred chunks are not in order yet, but they are spread evenly over the scan.
            let deferred = cursor.deferred.len() * u64::from(rank) / u64::from(self.spec.scan.len().max(1));
            cursor.unstarted.partition_point(|chunk| chunk.rank < rank) as u64 + deferred
        };
        let chunks: u64 = self.cursors.values().map(below).sum();
        self.chunk_time.mul_f64(chunks as f64 / self.chunks_mapped.max(1) as f64)
    }

    pub(super) fn upcoming(&self, assignment: &Assignment, count: usize) -> impl Iterator<Item = Chunk> {
        let next = self.next_map_task(assignment).and_then(|(_, cursor)| cursor.unstarted.front());
        // Fetching what lies past the horizon would delay the blocks that the next answer waits for.
        let is_due = |horizon: &u32| next.is_some_and(|next| next.rank < *horizon);
        let limit = assignment.horizon.filter(is_due).or(self.rank_limit(assignment.horizon));
        let is_wanted = move |chunk: &&Chunk| limit.is_none_or(|limit| chunk.rank < limit);
        let queues = self.cursors.values().map(|cursor| &cursor.unstarted);
        let queues = queues.filter(move |queue| queue.front().as_ref().is_some_and(is_wanted));
        // Hundreds of queued jobs must not each fetch as far ahead as one that is finishing.
        let count = if assignment.phase == Phase::Queued { count.min(QUEUED_PREFETCH_MAX) } else { count };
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
        let (map_task, _) = self.next_map_task(assignment)?;
        let cursor = self.cursors.get_mut(&map_task)?;
        let chunk = cursor.unstarted.pop_front()?;
        cursor.last_rank = chunk.rank;
        cursor.is_urged = false;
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
        cursor.close_wanted |= is_for_the_reserve(&self.spec, assignment, parcel.id);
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
        self.chunk_time += output.took;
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
        let uncommitted = self.cursors.values().flat_map(|it| it.retainable(&self.spec)).filter_map(Parcel::piece);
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

    pub(super) fn chunk_time(&self) -> Duration {
        self.chunk_time
    }

    pub(super) fn has_large_output(&self) -> bool {
        self.bytes_mapped > self.chunks_mapped * LARGE_CHUNK_BYTES
    }

    /// The map task to take a chunk from: a recompute, or else the one that is furthest behind in the planned order.
    /// A blocking job takes its maps one after another instead, as a batch engine would. A queued job with large output
    /// has not been given the memory for it, and so maps only what is awaited.
    fn next_map_task(&self, assignment: &Assignment) -> Option<(MapTaskId, &MapCursor<D>)> {
        let limit = self.rank_limit(assignment.horizon);
        let is_held = assignment.phase == Phase::Queued && self.has_large_output();
        let place = |(&id, cursor): (&MapTaskId, &MapCursor<D>)| {
            let rank = cursor.unstarted.front()?.rank;
            let is_due = cursor.recompute.is_some() || limit.is_none_or(|limit| rank < limit);
            let key = (cursor.recompute.is_none(), !cursor.is_urged, if self.spec.blocking { 0 } else { rank }, id);
            (is_due && (!is_held || self.is_next_awaited(cursor, assignment))).then_some(key)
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
            is_urged: false,
            speculated: false,
        }
    }

    /// What a program has mapped again may differ from what was committed, so no rebuild is to fetch it.
    fn retainable(&self, spec: &JobSpec) -> impl Iterator<Item = &Parcel<D>> + use<'_, D> {
        let may_differ = spec.is_program && self.recompute.is_some();
        self.parcels.iter().filter(move |_| !may_differ)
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
