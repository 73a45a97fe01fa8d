//! A parcel's life on its sender: filled, closed, mapped, delivered.
//!
//! Invariant: a parcel's label is fixed when it closes, as the chunks *started* in it. It leaves only once they have
//! all finished, so a slow block is as likely to be in an early answer as a quick one.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::{ChunkId, Label, NodeId, Partition};

use super::{BlockedOn, ChunkOutcome, Piece, WorkerAction};
use crate::message::placement;
use crate::{ChunkTotals, ParcelId, ReduceTask, Slice, Stall, Time, Timeouts};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Parcel<D> {
    pub(super) id: ParcelId,
    pub(super) data: D,
    pub(super) totals: ChunkTotals,
    /// See [`ChunkOutcome::repeats`].
    pub(super) repeats: Option<f32>,
    /// Chunks started and not yet finished.
    running: u32,
    contents: Contents,
    sends: BTreeMap<Partition, Send>,
    /// How many of `sends` are not held.
    unheld: usize,
    /// The placement that `sends` are for, and when one is next due. A worker is polled several times for each slice.
    next_check: Option<(u32, Time)>,
}

enum Contents {
    Open(Vec<ChunkId>),
    Closed(Label),
}

/// The delivery of one slice.
struct Send {
    reduce_task: ReduceTask,
    since: Time,
    /// When an attempt last failed.
    lost_at: Option<Time>,
    blocked_on: BlockedOn,
    state: SendState,
}

#[derive(Clone, Copy, PartialEq)]
enum SendState {
    Due(Time),
    InFlight,
    Held { took: Duration },
}

impl<D: Clone> Parcel<D> {
    pub(super) fn open(id: ParcelId, data: D) -> Self {
        let contents = Contents::Open(Vec::new());
        Parcel {
            id,
            data,
            totals: ChunkTotals::default(),
            repeats: None,
            running: 0,
            contents,
            sends: BTreeMap::new(),
            unheld: 0,
            next_check: None,
        }
    }

    /// How many chunks it has, while it can take more.
    pub(super) fn open_chunks(&self) -> Option<u32> {
        match &self.contents {
            Contents::Open(chunks) => Some(chunks.len() as u32),
            Contents::Closed(_) => None,
        }
    }

    pub(super) fn running(&self) -> u32 {
        self.running
    }

    pub(super) fn start(&mut self, chunk: ChunkId) {
        let Contents::Open(chunks) = &mut self.contents else { unreachable!("a closed parcel takes no chunk") };
        chunks.push(chunk);
        self.running += 1;
    }

    pub(super) fn finish(&mut self, output: ChunkOutcome) {
        self.running -= 1;
        self.totals += output.totals;
        self.repeats = output.repeats;
    }

    pub(super) fn close(&mut self) {
        if let Contents::Open(chunks) = &mut self.contents {
            self.contents = Contents::Closed(chunks.drain(..).collect());
        }
    }

    /// The parcel's label, once it is closed and all its chunks have been mapped.
    pub(super) fn sealed(&self) -> Option<&Label> {
        match &self.contents {
            Contents::Closed(label) if self.running == 0 => Some(label),
            _ => None,
        }
    }

    pub(super) fn piece(&self) -> Option<Piece<D>> {
        self.sealed().map(|label| Piece { label: label.clone(), digest: self.totals.digest, data: self.data.clone() })
    }

    /// Whether the parcel is sealed, and some reducer has yet to take its slice.
    pub(super) fn is_in_flight(&self) -> bool {
        self.sealed().is_some() && (self.sends.is_empty() || self.unheld > 0)
    }

    pub(super) fn is_held_by(&self, reduce_tasks: &[ReduceTask]) -> bool {
        self.unheld == 0 && self.sends.values().map(|send| &send.reduce_task).eq(reduce_tasks)
    }

    /// Sends each of `reduce_tasks` its slice, unless it has it or is getting it.
    pub(super) fn deliver(
        &mut self,
        now: Time,
        reduce_tasks: &[ReduceTask],
        revision: u64,
        actions: &mut Vec<WorkerAction<D>>,
    ) {
        let placement = placement(reduce_tasks);
        if self.sealed().is_none() || self.next_check.is_some_and(|(seen, due)| seen == placement && now < due) {
            return;
        }
        let Contents::Closed(label) = &self.contents else { return };
        for &reduce_task in reduce_tasks {
            let fresh = || Send {
                reduce_task,
                since: now,
                lost_at: None,
                blocked_on: BlockedOn::Reducer,
                state: SendState::Due(now),
            };
            let send = self.sends.entry(reduce_task.partition).or_insert_with(fresh);
            // The partition has moved, and its new reducer needs the slice again.
            if send.reduce_task != reduce_task {
                *send = fresh();
            }
            if matches!(send.state, SendState::Due(at) if at <= now) {
                send.state = SendState::InFlight;
                let slice =
                    Slice { reduce_task, parcel: self.id, label: label.clone(), digest: self.totals.digest, revision };
                actions.push(WorkerAction::Deliver { slice, parcel: self.data.clone() });
            }
        }
        self.unheld = self.sends.values().filter(|send| !matches!(send.state, SendState::Held { .. })).count();
        let due = |send: &Send| if let SendState::Due(at) = send.state { at } else { Time::MAX };
        self.next_check = Some((placement, self.sends.values().map(due).fold(Time::MAX, Time::min)));
    }

    /// Returns whether that was the last slice.
    pub(super) fn on_held(&mut self, now: Time, reduce_task: ReduceTask) -> bool {
        let Some(send) = self.in_flight_to(reduce_task) else { return false };
        send.state = SendState::Held { took: now - send.since };
        self.unheld -= 1;
        self.unheld == 0
    }

    pub(super) fn on_lost(&mut self, now: Time, reduce_task: ReduceTask) {
        if let Some(send) = self.in_flight_to(reduce_task) {
            send.state = SendState::Due(now + RETRY_PAUSE);
            send.lost_at = Some(now);
            self.next_check = self.next_check.map(|(seen, due)| (seen, due.min(now + RETRY_PAUSE)));
        }
    }

    pub(super) fn on_blocked(&mut self, reduce_task: ReduceTask, blocked_on: BlockedOn) {
        if let Some(send) = self.in_flight_to(reduce_task) {
            send.blocked_on = blocked_on;
        }
    }

    /// The reducers to which sends keep failing, or that are far slower to take their slice than the median one was.
    pub(super) fn stuck_on(&self, now: Time, timeouts: &Timeouts) -> Vec<Stall> {
        let took = |send: &Send| match send.state {
            SendState::Held { took } => Some(took),
            _ => None,
        };
        let mut times: Vec<Duration> = self.sends.values().filter_map(took).collect();
        times.sort_unstable();
        let median = times.get(self.sends.len() / 2);
        // A node with many partitions takes their slices in turn, so it is waited for only since it last took one.
        let mut last_taken = BTreeMap::<NodeId, Time>::new();
        for (send, took) in self.sends.values().filter_map(|send| Some((send, took(send)?))) {
            let latest = last_taken.entry(send.reduce_task.node).or_default();
            *latest = (send.since + took).max(*latest);
        }
        let stall = |send: &Send| {
            let task = send.reduce_task;
            let waited = now - send.since.max(last_taken.get(&task.node).copied().unwrap_or_default());
            // An attempt that has outlasted the silence at which calls fail is slow, and no longer failing.
            let is_failing = send.lost_at.is_some_and(|at| now - at < timeouts.unreachable);
            let failing = Stall::after(waited, timeouts.unreachable, task, true).filter(|_| is_failing);
            let median = median.filter(|_| send.blocked_on == BlockedOn::Reducer);
            let timeout = median.map(|&median| timeouts.for_straggler(median, task.backoff_exponent()));
            failing.into_iter().chain(timeout.and_then(|timeout| Stall::after(waited, timeout, task, false)))
        };
        self.sends.values().filter(|send| took(send).is_none()).flat_map(stall).collect()
    }

    /// The reducers to which a send has failed, and that do not have their slice yet.
    pub(super) fn unreached(&self) -> impl Iterator<Item = ReduceTask> {
        let is_unreached = |send: &&Send| send.lost_at.is_some() && !matches!(send.state, SendState::Held { .. });
        self.sends.values().filter(is_unreached).map(|send| send.reduce_task)
    }

    fn in_flight_to(&mut self, reduce_task: ReduceTask) -> Option<&mut Send> {
        self.sends
            .get_mut(&reduce_task.partition)
            .filter(|send| send.reduce_task == reduce_task && send.state == SendState::InFlight)
    }
}
