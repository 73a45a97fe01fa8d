//! What a node knows of how far each partition has been sequenced, and how it keeps that up to date.
//!
//! Invariant: no view is ever ahead of what is stored. It learns from the local sequencer, from any read of a head, and from a
//! watch on them all. It polls only while it has a watcher and hears nothing in those ways.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use firstlight_model::stream::{Decision, Head, Position, Revision};
use firstlight_model::{Failure, vital};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::table::Manifest;
use super::{ChunkRows, LEASE, ReaderBackoff, Replay, Stream, decode, heads_prefix};
use crate::meta::SharedRead;
use crate::meta::Snapshot;
use crate::retry::retry_transient;

/// How often a node polls the head of a partition that it watches but does not sequence.
const POLL_PERIOD: Duration = Duration::from_millis(200);
/// In etcd, the period doubles up to this while the head stands still: every node with a batch for a stalled partition polls it.
const POLL_PERIOD_MAX: Duration = Duration::from_millis(800);

/// If the local sequencer has stored nothing for this long it may have been replaced, so polling resumes.
pub(super) const LOCAL_SEQUENCER_TIMEOUT: Duration = Duration::from_millis(750);

/// A watch that shows no heartbeat for this long may be lagging, so polling resumes.
const WATCH_TIMEOUT: Duration = Duration::from_secs(2);

/// How far a partition has been sequenced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SequencingProgress {
    /// The position after the last decision.
    pub position: Position,
    /// Why the partition has halted, if it has.
    pub halted: Option<String>,
    /// How many partitions the stream had at that position, or zero if the head does not say.
    pub partitions: u32,
    revision: Revision,
}

/// This node's cached view of a partition's head.
pub(super) struct PartitionView {
    pub(super) progress: watch::Sender<SequencingProgress>,
    pub(super) page: Mutex<Vec<Decision>>,
    /// The decision that this node's sequencer is storing, with its rows. A watch may show it before the write is answered.
    pub(super) proposal: Mutex<Option<(Decision, Arc<ChunkRows>)>>,
    /// Until when there is no need to poll.
    fresh_until: Mutex<Option<Instant>>,
    is_polled: AtomicBool,
    head_read: SharedRead<()>,
    /// The latest read of the partition's manifest, which all the queries that are behind share.
    pub(super) manifest_read: SharedRead<Option<Arc<Manifest>>>,
    /// The log reader for queries that map the partition on this node while another sequences it.
    pub(super) replay: Mutex<Replay>,
    pub(super) replay_backoff: ReaderBackoff,
}

impl Default for PartitionView {
    fn default() -> PartitionView {
        PartitionView {
            progress: watch::Sender::new(SequencingProgress {
                position: Position::start(0),
                halted: None,
                partitions: 0,
                revision: 0,
            }),
            page: Mutex::default(),
            proposal: Mutex::default(),
            fresh_until: Mutex::default(),
            is_polled: AtomicBool::new(false),
            head_read: SharedRead::default(),
            manifest_read: SharedRead::default(),
            replay: Mutex::default(),
            replay_backoff: ReaderBackoff::default(),
        }
    }
}

impl PartitionView {
    /// Learns a `head` that has just been stored, from a source that will tell of the next one within `timeout`.
    pub(super) fn hear(&self, head: &Head, timeout: Duration) {
        *self.fresh_until.lock() = Some(Instant::now() + timeout);
        self.learn(head);
    }

    /// Updates the view from `head`, unless that is older than what is known. Reads can finish out of order.
    pub(super) fn learn(&self, head: &Head) {
        self.progress.send_if_modified(|known| {
            let is_newer = (head.revision, head.position.seq, head.halted.is_some(), head.partitions)
                > (known.revision, known.position.seq, known.halted.is_some(), known.partitions);
            if is_newer {
                self.page.lock().clone_from(&head.page);
                let Head { position, partitions, revision, .. } = *head;
                *known = SequencingProgress { position, halted: head.halted.clone(), partitions, revision };
            }
            is_newer
        });
    }
}

impl Stream {
    /// Watches a partition's progress. The sequencer's node is notified at once; any other polls while it has a
    /// receiver.
    ///
    /// The first value may be long out of date, but no value is ever ahead of what is stored.
    pub fn watch(self: &Arc<Self>, partition: u32) -> watch::Receiver<SequencingProgress> {
        let view = &self.state_of(partition).view;
        let receiver = view.progress.subscribe();
        if !view.is_polled.swap(true, SeqCst) {
            self.stores.runtime.spawn(vital::task("the watch on a stream", self.clone().poll(partition)));
        }
        receiver
    }

    /// How far a partition has got. Callers share reads, so a change on another node may take half a second to show.
    pub async fn recent_progress(&self, partition: u32) -> Result<SequencingProgress, Failure> {
        let view = &self.state_of(partition).view;
        view.head_read.get(LEASE, async { self.head(partition).await.map(drop) }).await?;
        Ok(view.progress.borrow().clone())
    }

    pub(super) fn spawn_heads_follower(self: &Arc<Self>) -> AbortOnDropHandle<()> {
        let (stream, prefix) = (self.clone(), heads_prefix(self.id()));
        AbortOnDropHandle::new(self.stores.runtime.spawn(async move {
            let meta = &stream.stores.meta;
            if meta.is_remote()
                && let Ok(mut listings) = retry_transient(|| meta.watch(&prefix)).await
            {
                let mut before = Snapshot::default();
                while listings.changed().await.is_ok() {
                    let listing = listings.borrow_and_update().clone();
                    for (key, stored) in listing
                        .iter()
                        .filter(|&(key, stored)| before.get(key).is_none_or(|it| it.version != stored.version))
                    {
                        if let (Ok(partition), Ok(head)) = (key[prefix.len()..].parse(), decode(&stored.value)) {
                            stream.state_of(partition).view.hear(&head, WATCH_TIMEOUT);
                        }
                    }
                    before = listing;
                }
            }
        }))
    }

    /// Tells this node's watchers that the stream has ended.
    pub(super) fn halt(&self, why: &Failure) {
        for partition in 0..self.partitions() {
            let end = |known: &mut SequencingProgress| {
                (known.halted, known.revision) = (Some(why.to_string()), Revision::MAX)
            };
            self.state_of(partition).view.progress.send_modify(end);
        }
    }

    async fn poll(self: Arc<Self>, partition: u32) {
        let view = &self.state_of(partition).view;
        let period_max = if self.stores.meta.is_remote() { POLL_PERIOD_MAX } else { POLL_PERIOD };
        let (mut period, mut last_seq) = (POLL_PERIOD, None);
        loop {
            if view.fresh_until.lock().is_none_or(|until| Instant::now() > until) {
                // While the store is unreachable, the last value stays.
                let _ = self.head(partition).await;
            }
            let seq = view.progress.borrow().position.seq;
            period = if last_seq.replace(seq) == Some(seq) { period_max.min(2 * period) } else { POLL_PERIOD };
            tokio::time::sleep(period).await;
            if view.progress.is_closed() {
                view.is_polled.store(false, SeqCst);
                // A receiver that was created just now may have seen the flag still set, and started no poller. So
                // check again.
                if view.progress.is_closed() || view.is_polled.swap(true, SeqCst) {
                    // Closing a reader blocks.
                    let replay = view.replay.try_lock().map(|mut replay| std::mem::take(&mut *replay));
                    tokio::task::spawn_blocking(move || drop(replay));
                    return;
                }
            }
        }
    }
}
