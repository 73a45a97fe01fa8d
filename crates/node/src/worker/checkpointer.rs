//! Incremental checkpoints of partition state in the shared store.
//!
//! A checkpoint is a *chain* of objects: the first link is the full state at some cut, and each later link is a delta.
//! Each reducer has a chain of its own, and restarts it in the same keys, so a checkpoint takes one request.
//!
//! Invariant: every link carries its label, and one that does not fit is skipped. So a link that is stale, missing or
//! corrupt costs only the time to map its chunks again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_compute::HashRange;
use firstlight_compute::runs::{Purpose, RunSet, Snapshot};
use firstlight_model::{Failure, Label, Partition};
use firstlight_protocol::{Digest, Piece, ReduceTask, Time};
use firstlight_storage::objects::{self, Priority, with_urgency};
use firstlight_storage::shared::{FrameWriter, SharedStore};
use futures::StreamExt;
use parking_lot::Mutex;

use super::data::{Data, snapshot_of, snapshot_of_union};
use super::scope::JobScope;
use super::transfer::{PageSink, PageTransfer, Selection, TransferError};
use crate::cluster::clock::MonotonicClock;
use crate::cluster::wire::encode;
use crate::metrics::Metrics;

/// What a reducer may write for each second of one thread's time. Writing it takes about 2% of that second.
const BYTES_PER_THREAD_SECOND: f64 = (10 << 20) as f64;

/// An object store does not grow with the cluster, and windows and cold reads wait for it. So only this many of the
/// cluster's threads earn writes to one.
const REMOTE_THREADS_MAX: u32 = 8;

/// The fixed cost of a request to the store, as the number of bytes that would take as long.
const REQUEST_BYTES: u64 = 256 << 10;

/// A job writes no checkpoint to an object store until it is this old. Most end sooner, and so need no store at all.
const REMOTE_AGE_MIN: Duration = Duration::from_secs(3);
/// While a store is backed up, a reducer writes to it no more often than this.
const BACKED_UP_PERIOD: Duration = Duration::from_secs(60);

const LINKS_MAX: u32 = 32;
const LINKS_READ_AT_ONCE: usize = 8;

/// The end of the key of a chain's first link.
const FIRST_LINK: &str = "-00";

/// Writes and restores the checkpoints of one job's reducers on this node.
pub(super) struct Checkpointer {
    scope: Arc<JobScope>,
    transfer: Arc<PageTransfer>,
    store: SharedStore,
    metrics: Arc<Metrics>,
    clock: MonotonicClock,
    started: Time,
    chains: Mutex<BTreeMap<ReduceTask, Chain>>,
    budget: Mutex<WriteBudget>,
}

impl Checkpointer {
    pub(super) fn new(
        scope: Arc<JobScope>,
        transfer: Arc<PageTransfer>,
        store: SharedStore,
        metrics: Arc<Metrics>,
        clock: MonotonicClock,
    ) -> Checkpointer {
        let budget = Mutex::new(WriteBudget { earned_bytes: 0, updated_at: clock.now() });
        Checkpointer { scope, transfer, store, metrics, clock, started: clock.now(), chains: Mutex::default(), budget }
    }

    /// Writes the next link of a reducer's chain, unless that would exceed its budget. Returns whether it did.
    ///
    /// `delta` is what `state` has gained since the last link, and `threads` is the reducer's share of the cluster.
    pub(super) async fn save(
        &self,
        reduce_task: ReduceTask,
        state: Piece<Data>,
        delta: Option<Piece<Vec<Data>>>,
        threads: f64,
    ) -> Result<bool, Failure> {
        let before = self.chains.lock().get(&reduce_task).copied().unwrap_or_default();
        if self.is_too_soon(before) {
            return Ok(false);
        }
        let (chain, link) = self.next_link(before, state, delta)?;
        if chain.spent_bytes > self.accrue_budget(threads) {
            return Ok(false);
        }
        with_urgency(Priority::Background, self.write_link(reduce_task, chain.links - 1, link)).await?;
        self.chains.lock().insert(reduce_task, Chain { written_at: Some(self.clock.now()), ..chain });

        // The first link of a reducer that has moved supersedes its predecessors' chains, whose keys sort before it.
        if before.links == 0 && reduce_task.moves > 0 {
            let own = self.key_of(reduce_task, 0);
            let keys = self.store.list(&self.scope.job.checkpoint_prefix(reduce_task.partition)).await?;
            for superseded in keys.iter().filter(|&key| *key < own) {
                self.store.delete(superseded).await?;
            }
        }
        Ok(true)
    }

    /// How many of the cluster's threads may count toward the jobs' budgets.
    pub(super) fn earning_threads_max(&self) -> u32 {
        if self.store.address().is_some() { REMOTE_THREADS_MAX } else { u32::MAX }
    }

    /// Writes the full state as the chain's first link, whatever the budget.
    pub(super) async fn save_full(&self, reduce_task: ReduceTask, state: Piece<Data>) -> Result<(), Failure> {
        let link = Link { snapshot: snapshot_of(&state.data, &state.label)?, digest: state.digest };
        drop(state);
        self.store.unless_away(self.write_link(reduce_task, 0, link)).await
    }

    /// Reads as much of `wanted` as the partition's newest chain holds. Recomputing is quicker than waiting out an outage.
    pub(super) async fn restore(&self, partition: Partition, wanted: &Label) -> Result<Option<Piece<Data>>, Failure> {
        self.store.unless_away(self.read_chain(partition, wanted)).await
    }

    async fn read_chain(&self, partition: Partition, wanted: &Label) -> Result<Option<Piece<Data>>, Failure> {
        let keys = self.store.list(&self.scope.job.checkpoint_prefix(partition)).await?;
        let Some(first) = keys.iter().rposition(|key| key.ends_with(FIRST_LINK)) else { return Ok(None) };
        let full = self.read_link(keys[first].clone(), wanted).await;
        // Deltas that are left from before the chain was restarted overlap the first link, and so are not wanted.
        let rest = full.as_ref().map_or_else(|| wanted.clone(), |full| wanted.minus(&full.label));
        let deltas = futures::stream::iter(keys[first + 1..].to_vec()).map(|key| self.read_link(key, &rest));
        let deltas: Vec<_> = deltas.buffered(LINKS_READ_AT_ONCE).collect().await;

        let run_set = RunSet::new(&self.scope.run_store, Purpose::Reducing);
        let mut digest = Digest::default();
        for link in full.into_iter().chain(deltas.into_iter().flatten()) {
            // A chain that was restarted while it was being read may hold some chunks twice. The run set refuses those.
            if run_set.absorb(&link.data.snapshot()).is_ok() {
                digest += link.digest;
            }
        }
        let restored = Piece { label: run_set.label(), digest, data: Arc::new(run_set) };
        Ok(Some(restored).filter(|restored| !restored.label.is_empty()))
    }

    /// Whether an object store should be spared another link for now.
    fn is_too_soon(&self, chain: Chain) -> bool {
        let now = self.clock.now();
        let is_recent = now - chain.written_at.unwrap_or(self.started) < BACKED_UP_PERIOD;
        self.store.address().is_some() && (now - self.started < REMOTE_AGE_MIN || is_recent && objects::is_backed_up())
    }

    /// Chooses between a delta and the full state. Returns the chain as it will be once that link is written.
    fn next_link(
        &self,
        chain: Chain,
        state: Piece<Data>,
        delta: Option<Piece<Vec<Data>>>,
    ) -> Result<(Chain, Link), Failure> {
        let link_of = |delta: Piece<Vec<Data>>| {
            let snapshot = snapshot_of_union(&self.scope.run_store, &delta.data, &delta.label)?;
            Ok::<_, Failure>(Link { snapshot, digest: delta.digest })
        };
        let full = Link { snapshot: snapshot_of(&state.data, &state.label)?, digest: state.digest };
        let delta = delta.map(link_of).transpose()?;
        let chain = chain.next(full.snapshot.bytes(), delta.as_ref().map(|delta| delta.snapshot.bytes()));
        Ok((chain, delta.filter(|_| chain.links > 1).unwrap_or(full)))
    }

    fn accrue_budget(&self, threads: f64) -> u64 {
        // The clock is read under the lock, so that the budget never sees time go back.
        let mut budget = self.budget.lock();
        budget.accrue(self.clock.now(), threads)
    }

    async fn write_link(&self, reduce_task: ReduceTask, number: u32, link: Link) -> Result<(), Failure> {
        let mut writer = self.store.writer(&self.key_of(reduce_task, number))?;
        writer.write(encode(&(link.snapshot.label(), link.digest))).await?;
        let mut sink = LinkSink { writer, metrics: self.metrics.clone() };
        let sending = self.transfer.send(link.snapshot, Selection::of_state(HashRange::ALL), &mut sink, None);
        sending.await.map_err(TransferError::into_failure)?;
        sink.writer.finish().await
    }

    async fn read_link(&self, key: String, wanted: &Label) -> Option<Piece<Data>> {
        let read = async {
            let Some(mut reader) = self.store.reader(&key).await? else { return Ok(None) };
            self.transfer.receive_piece(&mut reader, wanted).await
        };
        read.await.unwrap_or_else(|failure: Failure| {
            tracing::info!(job = %self.scope.job.id, %failure, "passed over a checkpoint");
            None
        })
    }

    /// A partition's keys sort by how often its reducer has moved, and then by link, so the newest chain is the last.
    fn key_of(&self, reduce_task: ReduceTask, number: u32) -> String {
        format!("{}/{:010}-{number:02}", self.scope.job.checkpoint_prefix(reduce_task.partition), reduce_task.moves)
    }
}

/// The contents of a link that is about to be written.
struct Link {
    snapshot: Snapshot,
    digest: Digest,
}

/// Writes a link's pages to the store.
struct LinkSink {
    writer: FrameWriter,
    metrics: Arc<Metrics>,
}

impl PageSink for LinkSink {
    const DELAYS_ANSWERS: bool = false;

    async fn put(&mut self, page: Bytes, _rows: u64) -> Result<(), Failure> {
        self.metrics.checkpoint_bytes.inc_by(page.len() as u64);
        self.writer.write(page).await
    }
}

/// The size and cost of one reducer's chain.
#[derive(Clone, Copy, Default)]
struct Chain {
    links: u32,
    /// What it would cost to read the links.
    bytes: u64,
    /// What it has cost to write all the links so far, including those since replaced.
    spent_bytes: u64,
    written_at: Option<Time>,
}

impl Chain {
    /// The chain after one more checkpoint. It restarts with the full state if a delta would save less than half, or if
    /// the chain would then cost over twice as much to read as the state.
    fn next(self, state_bytes: u64, delta_bytes: Option<u64>) -> Chain {
        let full = state_bytes + REQUEST_BYTES;
        let is_worthwhile = |&delta: &u64| self.links < LINKS_MAX && 2 * delta < full && self.bytes + delta <= 2 * full;
        match delta_bytes.map(|bytes| bytes + REQUEST_BYTES).filter(is_worthwhile) {
            Some(delta) => Chain {
                links: self.links + 1,
                bytes: self.bytes + delta,
                spent_bytes: self.spent_bytes + delta,
                ..self
            },
            None => Chain { links: 1, bytes: full, spent_bytes: self.spent_bytes + full, ..self },
        }
    }
}

/// How much each of the job's reducers may have written so far.
///
/// A checkpoint saves only the mapping of what a lost node had retained, so its cost must be small beside the compute
/// time that the job has had. State that grows as fast as blocks are read costs more to write than to recompute.
struct WriteBudget {
    earned_bytes: u64,
    updated_at: Time,
}

impl WriteBudget {
    /// Adds what a share of `threads` has earned since the last call, and returns the total.
    ///
    /// Applying the present share to the job's whole life instead would credit the last jobs of a rush with the time
    /// that all the others had used.
    fn accrue(&mut self, now: Time, threads: f64) -> u64 {
        let thread_seconds = (now - self.updated_at).as_secs_f64() * threads;
        self.updated_at = now;
        self.earned_bytes += (thread_seconds * BYTES_PER_THREAD_SECOND) as u64;
        self.earned_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// The chain after each of 200 cuts, each of which adds `delta_bytes`.
    fn chains(state_bytes: impl Fn(u64) -> u64, delta_bytes: u64) -> Vec<Chain> {
        let step = |chain: &mut Chain, cut| {
            *chain = chain.next(state_bytes(cut), (cut > 1).then_some(delta_bytes));
            Some(*chain)
        };
        (1..=200).scan(Chain::default(), step).collect()
    }

    #[test]
    fn small_state_is_always_one_link() {
        assert!(chains(|_| 50_000, 40_000).iter().all(|chain| chain.links == 1));
    }

    #[test]
    fn growing_state_is_written_a_few_times_over_and_not_once_for_each_cut() {
        let spent_bytes = chains(|cut| cut * 10 * MIB, 10 * MIB)[199].spent_bytes;
        assert!(spent_bytes < 5 * 2000 * MIB, "{}", spent_bytes / MIB);
    }

    #[test]
    fn state_that_has_stopped_growing_is_never_over_twice_its_size_to_read() {
        assert!(chains(|_| 100 * MIB, 10 * MIB).iter().all(|chain| chain.bytes <= 201 * MIB));
    }

    #[test]
    fn the_budget_keeps_what_it_has_earned_when_the_share_of_threads_changes() {
        let mut budget = WriteBudget { earned_bytes: 0, updated_at: Time::ZERO };
        assert_eq!(budget.accrue(Time::from_secs(10), 0.5), 50 * MIB);
        assert_eq!(budget.accrue(Time::from_secs(11), 8.0), 130 * MIB);
    }
}
