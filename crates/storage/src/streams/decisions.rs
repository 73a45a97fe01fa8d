//! Stores and finds a partition's decisions: the sequencer's records of which offsets make each chunk.
//!
//! The latest decisions are in the partition's [`Head`], in the metadata store, where one conditional write both stores
//! a decision and fences every other sequencer. A full page of decisions is copied to the shared store before the head
//! drops it. A page holds only decisions that have taken effect, so any node that writes it writes the same bytes.
//! It is stored twice, since nothing else remembers its idempotency keys, and the partition cannot go on without them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::stream::{BatchId, Decision, Head, KeySearch, LostKeys, Micros, PAGE_DECISIONS, Position};
use firstlight_model::{Cut, Failure};
use futures::StreamExt;
use futures::future::try_join_all;

use super::progress::LOCAL_SEQUENCER_TIMEOUT;
use super::{ChunkRows, LEASE, Stream, decode, encode, heads_prefix, unless_fenced};
use crate::meta::{Put, Version};
use crate::objects::{Priority, with_urgency};
use crate::retry::retry_transient;

/// A search for an expired key reads at most this many pages, which cover over three hours. A much longer one could
/// outlast every sequencer that tried it, since a standby replaces one that stores nothing for some seconds.
const SEARCHED_PAGES_MAX: usize = 2048;
const SEARCHED_AT_ONCE: usize = 64;

impl Stream {
    /// Each partition's current position.
    pub async fn positions(&self) -> Result<Vec<Position>, Failure> {
        let position = |(partition, head): (u32, Option<Head>)| {
            head.map_or(self.entry.first_position(partition), |it| it.position)
        };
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

    /// Looks for the latest batch that counted with the key of `batch`, among the decisions before `end` that were made
    /// `since` then. It passes over those that later decisions say were `lost`.
    pub async fn find_key(
        &self,
        partition: u32,
        batch: BatchId,
        since: Micros,
        end: u64,
        mut lost: LostKeys,
    ) -> Result<KeySearch, Failure> {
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
                lost.merge(&decision.lost_keys);
                if let Some(first) = decision.keys_without(&lost).find(|it| it.shares_key_with(batch)) {
                    return Ok(KeySearch::Found(first, decision.revision));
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

    /// [`Stream::heads`] without their decisions, as they were at most half a second ago. Callers share reads.
    pub async fn recent_heads(&self) -> Result<Arc<[Option<Head>]>, Failure> {
        let without_page = |head: Option<Head>| head.map(|head| Head { page: Vec::new(), resumption: None, ..head });
        self.recent_heads.get(LEASE, async { Ok(self.heads().await?.into_iter().map(without_page).collect()) }).await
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
        let (view, rows) = (&self.state_of(partition).view, rows.map(Arc::new));
        *view.proposal.lock() = head.page.last().cloned().zip(rows.clone());
        let stored = self.put_head(partition, expected, encode(head)).await;
        if let Some(rows) = rows.filter(|_| stored.is_ok()) {
            self.stores.cache.keep_chunk(self.id(), partition, head.position.seq - 1, rows);
        }
        view.proposal.lock().take();
        let version = stored?;
        view.hear(head, LOCAL_SEQUENCER_TIMEOUT);
        // The next head will drop this page, so it must be in the shared store first.
        if head.page.len() as u64 == PAGE_DECISIONS {
            let (keys, page) = (self.page_keys(partition, head.page[0].from.seq / PAGE_DECISIONS), encode(&head.page));
            // Every window waits for this, and a partition has one page at a time.
            let writes = try_join_all(keys.iter().map(|key| self.stores.store.put(key, page.clone())));
            with_urgency(Priority::Vital, writes).await?;
        }
        Ok(version)
    }

    /// Repeats a write whose outcome is unknown. A sequencer that started again would ask more of a store that is already slow.
    async fn put_head(&self, partition: u32, expected: Option<Version>, value: Bytes) -> Result<Version, Failure> {
        let (meta, key) = (&self.stores.meta, self.head_key(partition));
        let repeat = || async {
            Ok(match meta.put_if(&key, expected, value.clone()).await? {
                Put::Conflict => meta
                    .get(&key)
                    .await?
                    .filter(|it| it.value == value)
                    .map_or(Put::Conflict, |it| Put::Written(it.version)),
                written => written,
            })
        };
        let outcome = match meta.put_if(&key, expected, value.clone()).await {
            Err(failure) if failure.is_retryable() && expected.is_some() => retry_transient(repeat).await,
            outcome => outcome,
        };
        unless_fenced(&key, outcome?)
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
            // An old copy may have been made while the page was being written.
            self.stores.store.confirm(&[]).await?;
            let advice = "the stream has been dropped, or the shared store has lost it";
            Err(Failure::Permanent(format!("{key}, of the stream {}, is gone or damaged: {advice}", self.name())))
        };
        self.stores.cache.pages.get_or_insert_async(&key, fetch).await
    }

    /// The keys of a page, and of its copy.
    pub(super) fn page_keys(&self, partition: u32, page: u64) -> [String; 2] {
        ["", ".copy"].map(|suffix| format!("streams/{}/decisions/{partition}/{page:012}{suffix}", self.id()))
    }

    pub(super) fn head_key(&self, partition: u32) -> String {
        format!("{}{partition}", heads_prefix(self.id()))
    }
}
