//! Paces what a job takes in: a node takes retained runs, or large slices, from only a few holders at once.
//!
//! Each holder may have a window of bytes in flight. Hundreds of windows would queue seconds of data ahead of the node's
//! heartbeats and its lease's renewals, and it would be taken for dead just because it was rebuilding.
//!
//! Invariant: a holder that is silent gives up its turn, so it cannot keep the others waiting.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Failure, NodeId};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::worker::transfer::PageSource;

/// Their windows fill a fast network, and take a slow one a fraction of a second.
const HOLDERS_AT_ONCE: usize = 16;
const SILENCE_MAX: Duration = Duration::from_millis(500);

/// All the fetches from one holder share its turn, as they do its window.
type Turn = OnceCell<Option<OwnedSemaphorePermit>>;

/// The turns of one job's holders.
pub(super) struct FetchTurns {
    free: Arc<Semaphore>,
    by_holder: Mutex<HashMap<NodeId, Weak<Turn>>>,
}

/// A source that holds its turn for as long as records keep coming.
pub(super) struct InTurn<S> {
    source: S,
    turn: Option<Arc<Turn>>,
}

impl FetchTurns {
    pub(super) fn new() -> FetchTurns {
        FetchTurns { free: Arc::new(Semaphore::new(HOLDERS_AT_ONCE)), by_holder: Mutex::default() }
    }

    /// Waits for the turn of `holder`, and then opens the source.
    pub(super) async fn open<S>(&self, holder: NodeId, open: impl FnOnce() -> S) -> InTurn<S> {
        let turn = {
            let mut by_holder = self.by_holder.lock();
            let turn = by_holder.get(&holder).and_then(Weak::upgrade).unwrap_or_default();
            by_holder.insert(holder, Arc::downgrade(&turn));
            turn
        };
        turn.get_or_init(|| async { self.free.clone().acquire_owned().await.ok() }).await;
        InTurn { source: open(), turn: Some(turn) }
    }
}

impl<S: PageSource> PageSource for InTurn<S> {
    async fn next_record(&mut self) -> Result<Option<Bytes>, Failure> {
        let mut record = pin!(self.source.next_record());
        if let Ok(record) = timeout(SILENCE_MAX, &mut record).await {
            return record;
        }
        self.turn = None;
        record.await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    struct Silent;

    impl PageSource for Silent {
        async fn next_record(&mut self) -> Result<Option<Bytes>, Failure> {
            std::future::pending().await
        }
    }

    #[tokio::test]
    async fn few_holders_are_fetched_from_at_once_and_a_silent_one_makes_room() {
        let turns = FetchTurns::new();
        let open = |seat: usize| turns.open(NodeId { seat: seat as u32, incarnation: 1 }, || Silent).now_or_never();
        let mut opened = Vec::from_iter((0..40).filter_map(open));
        assert_eq!(opened.len(), HOLDERS_AT_ONCE);
        assert!(open(0).is_some() && open(40).is_none());

        assert!(timeout(2 * SILENCE_MAX, opened[3].next_record()).await.is_err());
        assert!(open(40).is_some());
    }
}
