//! Stores, finds and watches a partition's decisions: the sequencer's records of which offsets make each chunk.
//!
//! The latest decisions are in the partition's [`Head`], in the metadata store, where one conditional write both stores
//! a decision and fences every other sequencer. A full page of decisions is copied to the shared store before the head
//! drops it. A page holds only decisions that have taken effect, so any node that writes it writes the same bytes.
//! It is stored twice, since nothing else remembers its idempotency keys, and the partition cannot go on without them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use firstlight_model::stream::{Decision, Head, KeySearch, Micros, PAGE_DECISIONS, Position, Revision, StreamId};
use firstlight_model::{Cut, Failure, vital};
use futures::StreamExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::shared_read::SharedRead;
use super::{ChunkRows, LEASE, ReaderBackoff, Replay, Stream, decode, encode, fenced_put};
use crate::meta::Version;

/// How often a node polls the head of a partition that it maps but does not sequence.
const POLL_PERIOD: Duration = Duration::from_millis(200);

/// If the local sequencer has stored nothing for this long it may have been replaced, so polling resumes.
const LOCAL_SEQUENCER_TIMEOUT: Duration = Duration::from_millis(750);

/// A search for an expired key reads at most this many pages, which cover over three hours. A much longer one could
/// outlast every sequencer that tried it, since a standby replaces one that stores nothing for some seconds.
const SEARCHED_PAGES_MAX: usize = 2048;
const SEARCHED_AT_ONCE: usize = 64;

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
    progress: watch::Sender<SequencingProgress>,
    page: Mutex<Vec<Decision>>,
    /// When the local sequencer last stored the head.
    stored_here: Mutex<Option<Instant>>,
    is_polled: AtomicBool,
    halt_check: SharedRead<()>,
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
            stored_here: Mutex::default(),
            is_polled: AtomicBool::new(false),
            halt_check: SharedRead::default(),
            replay: Mutex::default(),
            replay_backoff: ReaderBackoff::default(),
        }
    }
}

impl PartitionView {
    /// Updates the view from `head`, unless that is older than what is known. Reads can finish out of order.
    fn learn(&self, head: &Head) {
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

    /// Why a partition has halted, if it has. Callers share reads, so a halt on another node may take half a second to
    /// show.
    pub async fn halted(&self, partition: u32) -> Result<Option<String>, Failure> {
        let view = &self.state_of(partition).view;
        view.halt_check.get(LEASE, async { self.head(partition).await.map(drop) }).await?;
        Ok(view.progress.borrow().halted.clone())
    }

    /// Each partition's current position.
    pub async fn positions(&self) -> Result<Vec<Position>, Failure> {
        let position =
            |(partition, head): (u32, Option<Head>)| head.map_or(self.first_position(partition), |it| it.position);
        Ok((0..).zip(self.heads().await?).map(position).collect())
    }

    /// The decisions in `seqs`, up to the end of the first one's page. Empty only if the first has not been made yet.
    pub async fn decisions(&self, partition: u32, seqs: Range<u64>) -> Result<Vec<Decision>, Failure> {
        let wanted = |page: &[Decision]| -> Vec<Decision> {
            page.iter().filter(|decision| seqs.contains(&decision.from.seq)).cloned().collect()
        };
        let view = &self.state_of(partition).view;
        // The cached head may be too old to hold the first decision.
        if view.progress.borrow().position.seq <= seqs.start {
            self.head(partition).await?;
        }
        {
            let page = view.page.lock();
            if page.first().is_none_or(|first| first.from.seq <= seqs.start) {
                return Ok(wanted(&page));
            }
        }
        Ok(wanted(&self.page(partition, seqs.start / PAGE_DECISIONS).await?))
    }

    /// Looks for the latest batch that counted with this `key`, among the decisions before `end` that were made `since`
    /// then.
    pub async fn find_key(&self, partition: u32, key: u128, since: Micros, end: u64) -> Result<KeySearch, Failure> {
        let stored_pages = end.div_ceil(PAGE_DECISIONS);
        let pages = (0..stored_pages).rev().take(SEARCHED_PAGES_MAX);
        let read = |page| self.decisions(partition, page * PAGE_DECISIONS..end);
        let mut pages = futures::stream::iter(pages).map(read).buffered(SEARCHED_AT_ONCE);
        while let Some(page) = pages.next().await {
            let page = match page {
                Err(Failure::Permanent(_past_the_history)) => return Ok(KeySearch::Inconclusive),
                page => page?,
            };
            for decision in page.iter().rev() {
                if decision.clock < since {
                    return Ok(KeySearch::Absent);
                }
                if let Some(&first) = decision.keys.iter().find(|batch| batch.key == key) {
                    return Ok(KeySearch::Found(first));
                }
            }
        }
        Ok(if stored_pages > SEARCHED_PAGES_MAX as u64 { KeySearch::Inconclusive } else { KeySearch::Absent })
    }

    /// How many records the chunks of `cut` found late before their partitions' watermarks reached `time`. The count
    /// starts where the stream's history does.
    pub async fn late_until(&self, time: Micros, cut: &Cut) -> Result<u64, Failure> {
        let counts = (0..).zip(cut.prefixes()).map(|(partition, &end)| self.late_in(partition, time, end.into()));
        Ok(try_join_all(counts).await?.into_iter().sum())
    }

    /// An exponential search back from `end`, since the decision that passed `time` is nearly always a recent one.
    async fn late_in(&self, partition: u32, time: Micros, end: u64) -> Result<u64, Failure> {
        let (mut low, mut high, mut stride, mut late) = (0, end, 1u64, 0);
        while low < high {
            let seq = high.saturating_sub(stride).max(low.midpoint(high));
            stride = stride.saturating_mul(2);
            match self.decisions(partition, seq..seq + 1).await.map(|mut found| found.pop()) {
                Ok(Some(Decision { from, .. })) if from.watermark >= time => (high, late) = (seq, from.counts.late),
                Ok(Some(Decision { to, .. })) if to.seq == end => return Ok(to.counts.late),
                Err(failure @ (Failure::Transient(_) | Failure::Outage(_))) => return Err(failure),
                _earlier_or_forgotten => low = seq + 1,
            }
        }
        Ok(late)
    }

    /// Each partition's head, unless it has not had a sequencer yet.
    pub async fn heads(&self) -> Result<Vec<Option<Head>>, Failure> {
        let listing = self.stores.meta.list(&heads_prefix(self.id())).await?;
        let head = |partition| {
            let head = listing.get(&self.head_key(partition)).map(|stored| decode(&stored.value)).transpose()?;
            Ok(head.inspect(|head| self.state_of(partition).view.learn(head)))
        };
        (0..self.partitions()).map(head).collect()
    }

    /// One partition's head, and the version on which the next write of it must be conditional.
    pub async fn head(&self, partition: u32) -> Result<Option<(Head, Version)>, Failure> {
        let Some(stored) = self.stores.meta.get(&self.head_key(partition)).await? else { return Ok(None) };
        let head = decode(&stored.value)?;
        self.state_of(partition).view.learn(&head);
        Ok(Some((head, stored.version)))
    }

    /// Stores a head in place of the `expected` version, and caches the `rows` of its last decision for this node's
    /// readers. After a failure, the sequencer must start again from what is stored.
    pub async fn store_head(
        &self,
        partition: u32,
        expected: Option<Version>,
        head: &Head,
        rows: Option<ChunkRows>,
    ) -> Result<Version, Failure> {
        let version = fenced_put(&self.stores.meta, &self.head_key(partition), expected, encode(head)).await?;
        if let Some(rows) = rows {
            self.stores.cache.keep_chunk(self.id(), partition, head.position.seq - 1, Arc::new(rows));
        }
        let view = &self.state_of(partition).view;
        *view.stored_here.lock() = Some(Instant::now());
        view.learn(head);
        // The next head will drop this page, so it must be in the shared store first.
        if head.page.len() as u64 == PAGE_DECISIONS {
            let (keys, page) = (self.page_keys(partition, head.page[0].from.seq / PAGE_DECISIONS), encode(&head.page));
            try_join_all(keys.iter().map(|key| self.stores.store.put(key, page.clone()))).await?;
        }
        Ok(version)
    }

    /// Fails unless the shared store holds the full page that [`Stream::store_head`] has just written for `head`.
    pub async fn check_page_landed(&self, partition: u32, head: &Head) -> Result<(), Failure> {
        let keys = self.page_keys(partition, head.page[0].from.seq / PAGE_DECISIONS);
        try_join_all(keys.iter().map(|key| self.stores.store.check_landed(key))).await.map(drop)
    }

    /// Reads a page of decisions that is no longer in the head.
    pub async fn page(&self, partition: u32, page: u64) -> Result<Arc<[Decision]>, Failure> {
        let [key, copy] = self.page_keys(partition, page);
        let fetch = async {
            // The first is tried again, since the damage may have been done on the way here.
            for key in [&key, &copy, &key] {
                match self.stores.store.get(key).await {
                    Ok(Some(bytes)) => return decode::<Vec<Decision>>(&bytes).map(Arc::from),
                    Err(failure) if !matches!(failure, Failure::Damaged(_)) => return Err(failure),
                    _ => {}
                }
            }
            let advice = "the stream has been dropped, or the shared store has lost it";
            Err(Failure::Permanent(format!("{key}, of the stream {}, is gone or damaged: {advice}", self.name())))
        };
        self.stores.cache.pages.get_or_insert_async(&key, fetch).await
    }

    /// The keys of a page, and of its copy.
    pub(super) fn page_keys(&self, partition: u32, page: u64) -> [String; 2] {
        ["", ".copy"].map(|suffix| format!("streams/{}/decisions/{partition}/{page:012}{suffix}", self.id()))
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

    pub(super) fn head_key(&self, partition: u32) -> String {
        format!("{}{partition}", heads_prefix(self.id()))
    }

    async fn poll(self: Arc<Self>, partition: u32) {
        let view = &self.state_of(partition).view;
        loop {
            if view.stored_here.lock().is_none_or(|stored| stored.elapsed() > LOCAL_SEQUENCER_TIMEOUT) {
                // While the store is unreachable, the last value stays.
                let _ = self.head(partition).await;
            }
            tokio::time::sleep(POLL_PERIOD).await;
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

pub(super) fn heads_prefix(id: StreamId) -> String {
    format!("heads/{id}/")
}
