//! Leases: keeps one key in the metadata store for as long as this process is alive, by renewing it in the background.
//!
//! A key that comes or goes is an event for every node, so leases that keep lapsing cost etcd the square of the cluster's
//! size, just when it is too slow to renew them. In a large cluster a lost lease is therefore replaced by a *long* one,
//! which needs few renewals. The usual length returns once the store has been calm for a while.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Failure, vital};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::{LeaseId, MetaStore, with_timeout};
use crate::retry::easing_off;

/// A larger cluster's long leases are renewed about as often, in all, as the usual ones of a cluster of this size.
pub(super) const SMALL_CLUSTER_MAX: usize = 50;
const STRETCH_MAX: f64 = 10.0;

/// At these rates, a renewal may be three quarters or two thirds of the lease's length late.
const RENEWALS_PER_TTL: u32 = 4;
const RENEWALS_PER_TTL_IN_LARGE_CLUSTER: u32 = 3;

/// The calm after which a long lease is given up. Each node draws its own, since every node hears of each change.
const CALM: Range<Duration> = Duration::from_secs(60)..Duration::from_secs(240);

/// The pause before a failed renewal is tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A guard that keeps a key's lease renewed. Dropping it deletes the key in the background.
#[must_use = "the key is withdrawn when this is dropped"]
pub struct Lease {
    stop: oneshot::Sender<()>,
    renewer: JoinHandle<()>,
}

impl Lease {
    pub(super) async fn start(meta: MetaStore, key: String, value: Bytes, ttl: Duration) -> Result<Self, Failure> {
        let lease = with_timeout("announce", &key, meta.backend.lease(&key, value.clone(), ttl)).await?;
        let (stop, stopped) = oneshot::channel();
        let renewing = Renewer { meta, key, value, ttl, lease, long: None, is_held: true }.run(stopped);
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

/// A lease that is longer than was asked for.
#[derive(Clone, Copy)]
struct LongLease {
    ttl: Duration,
    taken_at: Instant,
    calm_needed: Duration,
}

/// The background task behind a [`Lease`].
struct Renewer {
    meta: MetaStore,
    key: String,
    value: Bytes,
    ttl: Duration,
    lease: LeaseId,
    long: Option<LongLease>,
    /// Whether the key is known to be under `lease`, for as long as that lasts.
    is_held: bool,
}

impl Renewer {
    async fn run(mut self, stopped: oneshot::Receiver<()>) {
        tokio::select! {
            () = self.renew_forever() => {}
            _ = stopped => {}
        }
        if let Err(failure) =
            with_timeout("withdraw", &self.key, self.meta.backend.release(&self.key, self.lease)).await
        {
            tracing::warn!(key = self.key, %failure, "an announced key is left to expire");
        }
    }

    async fn renew_forever(&mut self) {
        let mut pauses = easing_off();
        loop {
            let renewals = if self.long_ttl().is_some() { RENEWALS_PER_TTL_IN_LARGE_CLUSTER } else { RENEWALS_PER_TTL };
            sleep(self.current_ttl() / renewals).await;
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
                sleep(self.long.map_or(RETRY_PAUSE, |long| long.ttl / 10)).await;
            }
        }
    }

    /// Renews the lease or, if it has already expired, writes the key again under a new one.
    ///
    /// A renewal never waits. A new lease waits for the next of `pauses`: it costs the store two writes and every watcher an
    /// event, which is wasted while the store is too slow to keep it.
    async fn renew_or_recreate(&mut self, pauses: &mut impl Iterator<Item = Duration>) -> Result<Kept, Failure> {
        let (key, backend) = (&self.key, &self.meta.backend);
        if self.is_held && with_timeout("renew", key, backend.renew(key, self.lease)).await? {
            let calm_since = |long: &LongLease| long.taken_at.max(self.meta.last_overloaded().unwrap_or(long.taken_at));
            if self.long.take_if(|long| calm_since(long).elapsed() > long.calm_needed).is_none() {
                return Ok(Kept::Renewed);
            }
        } else {
            let long = |ttl| LongLease { ttl, taken_at: Instant::now(), calm_needed: rand::random_range(CALM) };
            self.long = self.long_ttl().map(long);
            // After an overload, the other nodes are about to do the same.
            let is_one_of_many = self.meta.last_overloaded().is_some_and(|at| at.elapsed() < 2 * self.ttl);
            let spread = if is_one_of_many { self.current_ttl().mul_f64(rand::random()) / 6 } else { Duration::ZERO };
            sleep(pauses.next().unwrap_or_default().max(spread)).await;
            if self.is_held {
                tracing::info!(key, "an announced key had expired, and is being written again");
            }
        }
        // If this fails, the key may still move to a lease whose id never reaches us.
        self.is_held = false;
        self.lease = with_timeout("announce", key, backend.lease(key, self.value.clone(), self.current_ttl())).await?;
        self.is_held = true;
        Ok(Kept::Recreated)
    }

    fn current_ttl(&self) -> Duration {
        self.long.map_or(self.ttl, |long| long.ttl)
    }

    /// The length of a long lease, unless the cluster is too small to need one.
    fn long_ttl(&self) -> Option<Duration> {
        let stretch = self.meta.node_count.load(Relaxed) as f64 / SMALL_CLUSTER_MAX as f64;
        (stretch > 1.0).then(|| self.ttl.mul_f64(stretch.min(STRETCH_MAX)))
    }
}
