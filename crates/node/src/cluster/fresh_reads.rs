//! Reads of one key of the metadata store, shared by the callers who wait together.
//!
//! Invariant: a caller gets the outcome of a read that began after its call. Reads run in tasks of their own, so a caller
//! that is not being polled holds nobody up.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_storage::meta::{Entry, MetaStore};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::timeout;

/// The longest that a read waits for the one before it.
const TURN_WAIT_MAX: Duration = Duration::from_millis(100);

type Read = Shared<BoxFuture<'static, Result<Option<Entry>, Failure>>>;

pub(super) struct FreshReads {
    meta: MetaStore,
    key: &'static str,
    /// The read that has not begun yet.
    next: Mutex<Option<Read>>,
    turn: tokio::sync::Mutex<()>,
}

impl FreshReads {
    pub(super) fn new(meta: MetaStore, key: &'static str) -> Arc<FreshReads> {
        Arc::new(FreshReads { meta, key, next: Mutex::default(), turn: tokio::sync::Mutex::default() })
    }

    pub(super) fn get(self: &Arc<Self>) -> Read {
        let reads = self.clone();
        let read = async move {
            let _turn = timeout(TURN_WAIT_MAX, reads.turn.lock()).await;
            reads.next.lock().take();
            reads.meta.get(reads.key).await
        };
        let stopped = |_| Err(Failure::Transient("the node is stopping".to_owned()));
        let start = || tokio::spawn(read).map(move |joined| joined.unwrap_or_else(stopped)).boxed().shared();
        self.next.lock().get_or_insert_with(start).clone()
    }
}
