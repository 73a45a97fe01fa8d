//! Keeps one key alive for as long as this process is.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::Failure;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::{Backend, LeaseId, in_time};

/// Three renewals in a row can be lost before the key is.
const RENEWALS_PER_TTL: u32 = 4;

/// The pause before a failed renewal is tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Keeps an announced key in the store. Dropping it withdraws the key in the background.
#[must_use = "the key is withdrawn when this is dropped"]
pub struct Lease {
    stop: oneshot::Sender<()>,
    keeper: JoinHandle<()>,
}

impl Lease {
    pub(super) async fn start(
        backend: Arc<dyn Backend>,
        key: String,
        value: Bytes,
        ttl: Duration,
    ) -> Result<Self, Failure> {
        let lease = in_time("announce", &key, backend.lease(&key, value.clone(), ttl)).await?;
        let (stop, stopped) = oneshot::channel();
        Ok(Self { stop, keeper: tokio::spawn(Keeper { backend, key, value, ttl, lease }.run(stopped)) })
    }

    /// Removes the key now. If the store cannot be reached in time, the key is left to expire.
    pub async fn withdraw(self) {
        drop(self.stop);
        // The keeper fails only if the runtime is shutting down, and then too the key expires.
        let _ = self.keeper.await;
    }
}

struct Keeper {
    backend: Arc<dyn Backend>,
    key: String,
    value: Bytes,
    ttl: Duration,
    lease: LeaseId,
}

impl Keeper {
    async fn run(mut self, stopped: oneshot::Receiver<()>) {
        tokio::select! {
            () = self.keep() => {}
            _ = stopped => {}
        }
        if let Err(failure) = in_time("withdraw", &self.key, self.backend.release(&self.key, self.lease)).await {
            tracing::warn!(key = self.key, %failure, "an announced key is left to expire");
        }
    }

    async fn keep(&mut self) {
        loop {
            tokio::time::sleep(self.ttl / RENEWALS_PER_TTL).await;
            let mut warned = false;
            while let Err(failure) = self.renew_or_put_back().await {
                if !std::mem::replace(&mut warned, true) {
                    tracing::warn!(key = self.key, %failure, "cannot renew an announced key; still trying");
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn renew_or_put_back(&mut self) -> Result<(), Failure> {
        let key = &self.key;
        if !in_time("renew", key, self.backend.renew(key, self.lease)).await? {
            self.lease = in_time("announce", key, self.backend.lease(key, self.value.clone(), self.ttl)).await?;
            tracing::info!(key, "an announced key had expired, and is back");
        }
        Ok(())
    }
}
