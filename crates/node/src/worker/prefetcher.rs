//! Fetches the blocks of a job's next chunks from an object store, so that no compute thread waits for one.
//!
//! Invariant: chunks still start in the planned order, which the estimates depend on. Until its next block has arrived,
//! a job has no chunk to offer, even if later blocks have.
//!
//! Nothing here limits the fetches of all jobs together. The store's gate does, and a block that is cached never comes to
//! the gate, so a job whose blocks are all cached waits for no other.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use firstlight_model::{BlockId, Chunk, Failure, JobId};
use firstlight_storage::objects::{Priority, Urgency, with_urgency};
use firstlight_storage::tables::Fetch;
use parking_lot::Mutex;

/// A block takes a round trip or two to arrive, and one thread maps about this many in that time.
const BLOCKS_PER_THREAD: usize = 24;
const BLOCKS_MIN: usize = 64;
const BLOCKS_MAX: usize = 256;

/// Slow start: at first the whole cluster fetches only this far into the planned order. Most jobs are stopped early,
/// and the more that a store is asked for, the later it delivers the first blocks.
const SLOW_START_RANKS: u32 = 128;

/// After that, the cluster fetches up to this many times as far as it has mapped.
const SLOW_START_GROWTH: u32 = 4;

/// Tracks one job's blocks from when they are asked for until they are mapped.
pub(super) struct Prefetcher {
    job: JobId,
    /// How many chunks ahead the job looks.
    blocks_ahead: usize,
    /// The outcome of each block's fetch, or `None` while it is in flight.
    blocks: Mutex<HashMap<BlockId, Option<Result<(), Failure>>>>,
    /// Set once the job's input turns out to need no fetching.
    is_local: AtomicBool,
}

/// What [`Prefetcher::plan`] has decided.
pub(super) struct PrefetchPlan {
    /// Whether the next chunk can start without waiting for its block.
    pub(super) next_is_ready: bool,
    /// The new fetches, which the caller must pass to [`Prefetcher::fetch`].
    pub(super) fetches: Vec<(Chunk, Fetch)>,
}

impl Prefetcher {
    pub(super) fn new(job: JobId, threads: usize) -> Prefetcher {
        let blocks_ahead = (BLOCKS_PER_THREAD * threads).clamp(BLOCKS_MIN, BLOCKS_MAX);
        Prefetcher { job, blocks_ahead, blocks: Mutex::default(), is_local: AtomicBool::new(false) }
    }

    /// Chooses the blocks to fetch now. `upcoming` gives the next chunk, and about as many more as it is asked for.
    /// `fetch_of` gives `None` if the input needs no fetching.
    pub(super) fn plan<I: Iterator<Item = Chunk>>(
        &self,
        upcoming: impl FnOnce(usize) -> I,
        fetch_of: impl Fn(&Chunk) -> Option<Fetch>,
    ) -> PrefetchPlan {
        let nothing_to_fetch = PrefetchPlan { next_is_ready: true, fetches: Vec::new() };
        if self.is_local.load(Relaxed) {
            return nothing_to_fetch;
        }
        let mut upcoming = upcoming(self.blocks_ahead).peekable();
        let Some(&next) = upcoming.peek() else { return nothing_to_fetch };
        let last_rank = SLOW_START_RANKS.max(next.rank.saturating_mul(SLOW_START_GROWTH));
        let mut blocks = self.blocks.lock();
        let mut fetches = Vec::new();
        for chunk in upcoming.filter(|chunk| chunk.rank <= last_rank) {
            if blocks.contains_key(&chunk.block) {
                continue;
            }
            let Some(fetch) = fetch_of(&chunk) else {
                self.is_local.store(true, Relaxed);
                return nothing_to_fetch;
            };
            blocks.insert(chunk.block, None);
            fetches.push((chunk, fetch));
        }
        PrefetchPlan { next_is_ready: blocks[&next.block].is_some(), fetches }
    }

    /// Runs `fetches`, and calls `on_arrival` after each has ended.
    pub(super) async fn fetch(&self, fetches: Vec<(Chunk, Fetch)>, priority: Priority, on_arrival: impl Fn()) {
        let on_arrival = &on_arrival;
        let fetch_one = |(Chunk { block, rank, .. }, fetch): (Chunk, Fetch)| async move {
            let outcome = with_urgency(Urgency { priority, job: self.job.0, rank }, fetch).await;
            // The entry is gone if another block's failure has ended the map task meanwhile.
            if let Some(entry) = self.blocks.lock().get_mut(&block) {
                *entry = Some(outcome);
            }
            on_arrival();
        };
        futures::future::join_all(Vec::from_iter(fetches.into_iter().map(fetch_one))).await;
    }

    /// Whether any block is on its way.
    pub(super) fn is_fetching(&self) -> bool {
        self.blocks.lock().values().any(Option::is_none)
    }

    /// Forgets a block whose chunk is starting, and returns the outcome of its fetch.
    pub(super) fn take(&self, block: BlockId) -> Result<(), Failure> {
        let mut blocks = self.blocks.lock();
        // A failure ends the map task. If its chunks are assigned here again, the store may have recovered, so no other
        // failure is kept for them.
        blocks.remove(&block).flatten().unwrap_or(Ok(())).inspect_err(|_| blocks.clear())
    }
}

#[cfg(test)]
mod tests {
    use firstlight_model::Scan;

    use super::*;

    /// Plans the fetches for the start of a long scan. Each of them will end with `outcome`.
    fn plan(prefetcher: &Prefetcher, outcome: Result<(), Failure>) -> PrefetchPlan {
        let scan = Scan::new(1, 8, 0..1000);
        prefetcher.plan(|count| scan.in_order().take(count), |_| Some(Box::pin(std::future::ready(outcome.clone()))))
    }

    #[tokio::test]
    async fn later_blocks_do_not_overtake_the_next_one_and_none_is_fetched_twice() {
        let prefetcher = Prefetcher::new(JobId(1), 1);
        let mut first = plan(&prefetcher, Ok(())).fetches;
        let later = first.split_off(1);
        assert_eq!(later.len(), BLOCKS_MIN - 1);

        prefetcher.fetch(later, Priority::Bulk, || ()).await;
        let again = plan(&prefetcher, Ok(()));
        assert!(!again.next_is_ready && again.fetches.is_empty());

        prefetcher.fetch(first, Priority::Bulk, || ()).await;
        assert!(plan(&prefetcher, Ok(())).next_is_ready);
    }

    #[tokio::test]
    async fn after_a_failure_every_block_is_fetched_again() {
        let prefetcher = Prefetcher::new(JobId(1), 1);
        let fetches = plan(&prefetcher, Err(Failure::Transient("the store is down".to_owned()))).fetches;
        let first_block = fetches[0].0.block;
        prefetcher.fetch(fetches, Priority::Bulk, || ()).await;

        assert!(prefetcher.take(first_block).is_err());
        assert_eq!(plan(&prefetcher, Ok(())).fetches.len(), BLOCKS_MIN);
    }
}
