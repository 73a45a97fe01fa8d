//! Keeps a node that is cut off from the metadata store from serving revoked tokens.
//!
//! Its watch of the tokens then stands still, so it polls the shared store's copy of the revocations instead. Refusing every
//! read at once would turn each election in etcd into an outage.
//!
//! Invariant: a node that has heard from neither store for [`ISOLATION_MAX`] says that it cannot check a token.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_node::Revocations;
use firstlight_storage::meta::MetaStore;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// The shared store is polled once the metadata store has been silent for this long.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_secs(1);
const ISOLATION_MAX: Duration = Duration::from_secs(60);

/// What the shared store last said.
#[derive(Default)]
struct Heard {
    revoked_ids: BTreeSet<String>,
    at: Option<Instant>,
}

/// The revocations that this node may have missed.
pub(super) struct MissedRevocations {
    meta: MetaStore,
    heard: watch::Receiver<Heard>,
}

impl MissedRevocations {
    /// Follows them until it is dropped.
    pub(super) fn follow(meta: MetaStore, revocations: Revocations) -> MissedRevocations {
        let (sender, heard) = watch::channel(Heard::default());
        let missed = MissedRevocations { meta: meta.clone(), heard };
        tokio::spawn(async move {
            while !sender.is_closed() {
                let began = Instant::now();
                if meta.silence() >= SILENCE_MAX
                    && let Ok(Ok(ids)) = timeout(ISOLATION_MAX / 4, revocations.list()).await
                {
                    sender.send_modify(|heard| {
                        heard.revoked_ids.extend(ids);
                        heard.at = Some(began);
                    });
                }
                sleep(POLL_PERIOD).await;
            }
        });
        missed
    }

    pub(super) fn has(&self, id: &str) -> bool {
        self.heard.borrow().revoked_ids.contains(id)
    }

    /// Returns once it has `id`.
    pub(super) async fn wait_for(&self, id: &str) {
        if self.heard.clone().wait_for(|heard| heard.revoked_ids.contains(id)).await.is_err() {
            std::future::pending().await
        }
    }

    /// Fails if a revocation could have gone unheard for too long.
    pub(super) fn check_in_touch(&self) -> Result<(), Failure> {
        if self.meta.silence() < ISOLATION_MAX || self.heard.borrow().at.is_some_and(|at| at.elapsed() < ISOLATION_MAX)
        {
            return Ok(());
        }
        let why = "this node reaches neither etcd nor the shared store, and so cannot check tokens; try another";
        Err(Failure::Transient(why.to_owned()))
    }
}
