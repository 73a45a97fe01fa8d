//! How the steps of a node's start are retried.
//!
//! Invariant: once the metadata store is known to be the right one, no outage of it ends a start, just as none ends a running
//! node. Any other failure that lasts does, since the operator must then mend something.

use std::time::Duration;

use firstlight_model::Failure;
use firstlight_storage::meta::MetaStore;
use tokio::time::{Instant, sleep};

/// How long a step may keep failing while the metadata store answers.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const PROBE_PAUSE: Duration = Duration::from_millis(500);
const WARNING_PERIOD: Duration = Duration::from_secs(10);

/// Repeats `step` until it succeeds, fails permanently, or has failed for [`PATIENCE`] since the last outage of `meta`.
pub(crate) async fn retry_step<T, F>(meta: &MetaStore, mut step: impl FnMut() -> F) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    let mut deadline = Instant::now() + PATIENCE;
    loop {
        let failure = match step().await {
            Err(failure) if failure.is_retryable() => failure,
            outcome => return outcome,
        };
        if wait_out_outage(meta).await? {
            deadline = Instant::now() + PATIENCE;
        } else if Instant::now() >= deadline {
            return Err(failure);
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Succeeds if the metadata store answers a read, for which etcd needs a quorum.
pub(crate) async fn probe(meta: &MetaStore) -> Result<(), Failure> {
    meta.get("probe").await.map(drop)
}

/// Waits until `meta` answers, and returns whether it was away.
async fn wait_out_outage(meta: &MetaStore) -> Result<bool, Failure> {
    let mut warned_at: Option<Instant> = None;
    loop {
        let failure = match probe(meta).await {
            Err(failure) if failure.is_retryable() => failure,
            outcome => return outcome.map(|()| warned_at.is_some()),
        };
        if warned_at.is_none_or(|at| at.elapsed() >= WARNING_PERIOD) {
            tracing::warn!(%failure, "this node waits for the metadata store, and starts once that answers");
            warned_at = Some(Instant::now());
        }
        tokio::select! {
            () = sleep(PROBE_PAUSE) => {}
            rollback = meta.rolled_back() => return Err(rollback),
        }
    }
}
