//! Fetches the blocks of a job's next chunks from an object store, so that no compute thread waits for one.
//!
//! Invariant: chunks still start in the planned order. Until its next block is here, a job simply has no chunk to
//! offer, and the threads work for others.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use firstlight_compute::Program;
use firstlight_model::{BlockId, Failure};
use firstlight_protocol::{MapPriority, Worker};
use firstlight_storage::tables::Fetch;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{Data, Working};

/// A block takes a round trip or two to come, and a thread maps about this many in that time.
const BLOCKS_FOR_A_THREAD: usize = 24;
const BLOCKS_MIN: usize = 64;
const BLOCKS_MAX: usize = 256;

/// Most jobs are stopped early, and a busy store answers the first blocks later the more it is asked for. So all
/// the nodes together fetch only this far into the planned order at first, and later
/// only so many times as far as they have mapped.
const FIRST_RANKS: u32 = 128;
const GROWTH: u32 = 4;

/// Bounds the blocks that are on their way to a node. Settled jobs cannot take the room of those that are not.
pub(crate) struct Inflow {
    blocks_ahead: usize,
    urgent: Semaphore,
    usable: Semaphore,
}

impl Inflow {
    pub(crate) fn new(threads: usize) -> Inflow {
        let blocks_ahead = (BLOCKS_FOR_A_THREAD * threads).clamp(BLOCKS_MIN, BLOCKS_MAX);
        Inflow { blocks_ahead, urgent: Semaphore::new(2 * blocks_ahead), usable: Semaphore::new(blocks_ahead) }
    }
}

/// One job's blocks that have been asked for, and not yet mapped.
#[derive(Default)]
pub(super) struct Arrivals {
    /// `None` while it is on its way.
    blocks: Mutex<HashMap<BlockId, Option<Result<(), Failure>>>>,
    /// Only its holder queues for the node's inflow, so jobs take turns there.
    turn: tokio::sync::Mutex<()>,
    is_needless: AtomicBool,
}

impl Arrivals {
    /// How the fetching went, of a block whose chunk is starting.
    pub(super) fn take(&self, block: BlockId) -> Result<(), Failure> {
        let mut blocks = self.blocks.lock();
        // A failure ends the map task. If its chunks come back, the store may be back too.
        blocks.remove(&block).flatten().unwrap_or(Ok(())).inspect_err(|_| blocks.clear())
    }
}

impl Working {
    /// Asks for the blocks that the worker will want soon, and says whether the first of them has come.
    pub(super) fn fetch_ahead(
        self: &Arc<Self>,
        worker: &mut Worker<Data>,
        program: &dyn Program,
        urgency: MapPriority,
    ) -> bool {
        if self.arrivals.is_needless.load(Relaxed) {
            return true;
        }
        let mut upcoming = worker.upcoming(self.context.inflow.blocks_ahead).peekable();
        let Some(&next) = upcoming.peek() else { return true };
        let last_rank = FIRST_RANKS.max(next.rank.saturating_mul(GROWTH));
        let (mut blocks, mut wanted) = (self.arrivals.blocks.lock(), Vec::new());
        for chunk in upcoming.filter(|chunk| chunk.rank <= last_rank) {
            if blocks.contains_key(&chunk.block) {
                continue;
            }
            let Some(fetch) = program.fetch(&chunk) else {
                self.arrivals.is_needless.store(true, Relaxed);
                return true;
            };
            blocks.insert(chunk.block, None);
            wanted.push((chunk.block, fetch));
        }
        if !wanted.is_empty() {
            worker.on_remote_reads();
            self.spawn(self.clone().bring(wanted, urgency));
        }
        blocks[&next.block].is_some()
    }

    async fn bring(self: Arc<Self>, wanted: Vec<(BlockId, Fetch)>, urgency: MapPriority) {
        let inflow = &self.context.inflow;
        let room = if urgency == MapPriority::Usable { &inflow.usable } else { &inflow.urgent };
        let bring_one = |(block, fetch): (BlockId, Fetch)| {
            let this = &self;
            async move {
                let turn = this.arrivals.turn.lock().await;
                let _room = room.acquire().await;
                drop(turn);
                let outcome = fetch.await;
                this.step(|_, _| this.arrivals.blocks.lock().get_mut(&block).map(|slot| *slot = Some(outcome)));
            }
        };
        futures::future::join_all(Vec::from_iter(wanted.into_iter().map(bring_one))).await;
    }
}
