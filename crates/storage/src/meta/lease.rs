//! Leases: keeps one key in the metadata store for as long as this process is alive, by renewing it in the background.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Failure, vital};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::{LeaseId, MetaBackend, with_timeout};
use crate::retry::easing_off;

/// At this rate, three consecutive renewals can fail before the key expires.
const RENEWALS_PER_TTL: u32 = 4;

/// The pause before a failed renewal is tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A guard that keeps a key's lease renewed. Dropping it deletes the key in the background.
#[must_use = "the key is withdrawn when this is dropped"]
pub struct Lease {
    stop: oneshot::Sender<()>,
    renewer: JoinHandle<()>,
}

impl Lease {
    pub(super) async fn start(
        backend: Arc<dyn MetaBackend>,
        key: String,
        value: Bytes,
        ttl: Duration,
    ) -> Result<Self, Failure> {
        let lease = with_timeout("announce", &key, backend.lease(&key, value.clone(), ttl)).await?;
        let (stop, stopped) = oneshot::channel();
        let renewing = Renewer { backend, key, value, ttl, lease }.run(stopped);
        Ok(Self { stop, renewer: tokio::spawn(vital::task("the renewal of a lease", renewing)) })
    }

    /// Removes the key now. If the store cannot be reached in time, the key is left to expire.
    pub async fn withdraw(self) {
        drop(self.stop);
        // The task fails only if the runtime is shutting down, and then the key expires anyway.
        let _ = self.renewer.await;
    }
}

/// How a key was kept.
enum Kept {
    Renewed,
    Recreated,
}

/// The background task behind a [`Lease`].
struct Renewer {
    backend: Arc<dyn MetaBackend>,
    key: String,
    value: Bytes,
    ttl: Duration,
    lease: LeaseId,
}

impl Renewer {
    async fn run(mut self, stopped: oneshot::Receiver<()>) {
        tokio::select! {
            () = self.renew_forever() => {}
            _ = stopped => {}
        }
        if let Err(failure) = with_timeout("withdraw", &self.key, self.backend.release(&self.key, self.lease)).await {
            tracing::warn!(key = self.key, %failure, "an announced key is left to expire");
        }
    }

    async fn renew_forever(&mut self) {
        let mut pauses = easing_off();
        loop {
            tokio::time::sleep(self.ttl / RENEWALS_PER_TTL).await;
            // Retry for as long as it takes, but warn only once for each outage.
            let mut warned = false;
            loop {
                let failure = match self.renew_or_recreate(&mut pauses).await {
                    Ok(Kept::Renewed) => {
                        pauses = easing_off();
                        break;
                    }
                    Ok(Kept::Recreated) => break,
                    Err(failure) => failure,
                };
                if !std::mem::replace(&mut warned, true) {
                    tracing::warn!(key = self.key, %failure, "cannot renew an announced key; still trying");
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Renews the lease or, if it has already expired, writes the key again under a new one.
    ///
    /// A renewal never waits. A new lease waits for the next of `pauses`: it costs the store two writes and every watcher an
    /// event, which is wasted while the store is too slow to keep it.
    async fn renew_or_recreate(&mut self, pauses: &mut impl Iterator<Item = Duration>) -> Result<Kept, Failure> {
        let key = &self.key;
        if with_timeout("renew", key, self.backend.renew(key, self.lease)).await? {
            return Ok(Kept::Renewed);
        }
        tokio::time::sleep(pauses.next().unwrap_or_default()).await;
        self.lease = with_timeout("announce", key, self.backend.lease(key, self.value.clone(), self.ttl)).await?;
        tracing::info!(key, "an announced key had expired, and is back");
        Ok(Kept::Recreated)
    }
}
