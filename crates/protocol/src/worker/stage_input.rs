//! Gathering one slice of a stage output from the reducers that made it.
//!
//! Invariant: the pieces stand for exactly the sources that are not `missing`. A piece is taken only if all of it is
//! missing (rule 1), and nothing is given out until nothing is (rule 2).
//!
//! Each node is asked for all the missing sources whose reducers it now runs. So a reducer that moves needs no special
//! handling: its new node is asked, and has nothing to give until it has caught up.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::{Failure, Label, NodeId, Partition};

use super::WorkerAction;
use crate::{Digest, Pull, ReduceTask, StageSlice, Stall, Time, Timeouts};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The outcome of a pull.
#[derive(Debug)]
pub enum Pulled<D> {
    /// The output has arrived and is stored.
    Held {
        /// The label that its source gave it.
        label: Label,
        /// The sum of the digests of its sources' whole outputs.
        digest: Digest,
        /// The data.
        data: D,
        /// The size of the data.
        bytes: u64,
    },
    /// The other node waited a while, and still does not have it. It is asked again at once.
    NotYet,
    /// The call failed.
    Lost,
    /// There was no room for it here.
    Unstorable(Failure),
}

pub(super) struct StageInput<D> {
    missing: Label,
    pieces: Vec<D>,
    digest: Digest,
    bytes: u64,
    /// The nodes that missing sources are at.
    requests: BTreeMap<NodeId, InputRequest>,
    /// How long each piece took to come, from the quickest.
    times: Vec<Duration>,
    /// Whether a reply has come, or a reducer has moved, since the requests were last worked out.
    is_stale: bool,
}

struct InputRequest {
    /// When the request was last sent, or will next be.
    at: Time,
    is_in_flight: bool,
    /// Since when every attempt has failed.
    failing_since: Option<Time>,
}

impl<D: Clone> StageInput<D> {
    pub(super) fn new(slice: StageSlice, partitions: u32) -> Self {
        let missing = slice.stage_output.label(0..partitions);
        StageInput {
            missing,
            pieces: Vec::new(),
            digest: Digest::default(),
            bytes: 0,
            requests: BTreeMap::new(),
            times: Vec::new(),
            is_stale: true,
        }
    }

    /// The pieces, their digest and their size, once every source is in them.
    pub(super) fn complete(&self) -> Option<(&[D], Digest, u64)> {
        self.missing.is_empty().then_some((&self.pieces, self.digest, self.bytes))
    }

    pub(super) fn on_pulled(&mut self, now: Time, from: NodeId, pulled: Pulled<D>) {
        self.is_stale = true;
        let asked_at = self.requests.get(&from).map_or(now, |ask| ask.at);
        if let Some(ask) = self.requests.get_mut(&from) {
            let failing_since = matches!(pulled, Pulled::Lost).then(|| ask.failing_since.unwrap_or(now));
            let at = if failing_since.is_some() { now + RETRY_PAUSE } else { now };
            *ask = InputRequest { at, is_in_flight: false, failing_since };
        }
        // Rule 1: a reply that repeats any source is dropped whole, and the rest of it is asked for again.
        if let Pulled::Held { label, digest, data, bytes } = pulled
            && self.missing.covers(&label)
        {
            self.missing = self.missing.minus(&label);
            self.pieces.push(data);
            self.digest += digest;
            self.bytes += bytes;
            let took = now.saturating_sub(asked_at);
            self.times.insert(self.times.partition_point(|&other| other < took), took);
        }
    }

    pub(super) fn on_reducers_moved(&mut self) {
        self.is_stale = true;
    }

    /// Asks for what is missing. Returns when to be polled again, if no event comes first.
    pub(super) fn poll(
        &mut self,
        now: Time,
        slice: StageSlice,
        reduce_tasks: &[ReduceTask],
        actions: &mut Vec<WorkerAction<D>>,
    ) -> Option<Time> {
        // Every event polls every input, so going through all the sources each time would take cubic time.
        if !std::mem::take(&mut self.is_stale) && self.requests.values().all(|ask| ask.is_in_flight) {
            return None;
        }
        let mut sources: BTreeMap<NodeId, Vec<Partition>> = BTreeMap::new();
        for reduce_task in self.awaited(reduce_tasks) {
            sources.entry(reduce_task.node).or_default().push(reduce_task.partition);
        }
        self.requests.retain(|node, _| sources.contains_key(node));
        for (from, sources) in sources {
            let ask =
                self.requests.entry(from).or_insert(InputRequest { at: now, is_in_flight: false, failing_since: None });
            if !ask.is_in_flight && ask.at <= now {
                ask.at = now;
                ask.is_in_flight = true;
                actions
                    .push(WorkerAction::Pull { from, pull: Pull { slice, wanted: slice.stage_output.label(sources) } });
            }
        }
        self.requests.values().filter(|ask| !ask.is_in_flight).map(|ask| ask.at).min()
    }

    /// The reducers that cannot be reached, or whose output comes far more slowly than the median. One that has nothing
    /// to give yet is not among them. The timeout has an extra step of backoff, since some sources simply give more.
    pub(super) fn stuck_on<'a>(
        &'a self,
        now: Time,
        reduce_tasks: &'a [ReduceTask],
        timeouts: &'a Timeouts,
    ) -> impl Iterator<Item = Stall> + 'a {
        let median = self.times.get((self.times.len() + self.requests.len()) / 2);
        self.awaited(reduce_tasks).filter_map(move |task| {
            let ask = self.requests.get(&task.node)?;
            let failing =
                ask.failing_since.and_then(|since| Stall::after(now - since, timeouts.unreachable, task, true));
            failing.or_else(|| {
                let timeout =
                    timeouts.for_straggler(*median.filter(|_| ask.is_in_flight)?, task.backoff_exponent() + 1);
                Stall::after(now - ask.at, timeout, task, false)
            })
        })
    }

    fn awaited<'a>(&'a self, reduce_tasks: &'a [ReduceTask]) -> impl Iterator<Item = ReduceTask> + 'a {
        self.missing.chunks().map(|source| reduce_tasks[source.seq as usize])
    }
}
