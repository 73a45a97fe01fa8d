//! Leaves a cluster gracefully, without holding up its jobs.
//!
//! Invariant: draining only saves time. If the node is killed at any step, or gives up waiting, it has merely crashed.
//!
//! The node takes no more submits, checkpoints its reducers, and then says that it is leaving. Coordinators move its
//! tasks at once, and it stays to serve its retained runs until they are no longer needed, and until its clients
//! have heard of another node.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use firstlight_storage::meta::Lease;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::cluster::membership::Membership;
use crate::coordinator::CoordinatorRegistry;
use crate::worker::Workers;

/// The two timeouts add up to less than the 90 s that systemd allows a service to stop.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(30);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(45);

/// Clients ask for the members every 5 s, so after this long they have all heard of a new one.
const NEWS_TIME: Duration = Duration::from_secs(7);

const POLL_PERIOD: Duration = Duration::from_millis(20);
const STORED_REQUEST_PERIOD: Duration = Duration::from_millis(500);

/// Looks for a request to drain from a node of another build, whenever there is such a node.
pub(super) async fn await_stored_request(membership: Membership, drain_request: CancellationToken) {
    let mut members = membership.changes();
    while members.wait_for(|members| !members.of_other_builds().is_empty()).await.is_ok() {
        if membership.take_drain_request(membership.id()).await == Ok(true) {
            drain_request.cancel();
        }
        sleep(STORED_REQUEST_PERIOD).await;
    }
}

/// Hands this node's work over to the other members.
pub(super) struct Drainer {
    pub(super) membership: Membership,
    pub(super) workers: Arc<Workers>,
    pub(super) coordinators: Arc<CoordinatorRegistry>,
    pub(super) newcomers: Newcomers,
}

/// By URL, the members that joined after this node, and when. Its clients may not have heard of them yet.
#[derive(Clone, Default)]
pub(super) struct Newcomers(Arc<Mutex<HashMap<String, Instant>>>);

impl Newcomers {
    /// Notes each member as it joins, for as long as the node runs.
    pub(super) async fn watch(self, membership: Membership) {
        let mut changes = membership.changes();
        let mut before = changes.borrow_and_update().clone();
        while changes.changed().await.is_ok() {
            let members = changes.borrow_and_update().clone();
            let known: HashSet<&str> = before.of_all_builds().map(|member| member.url.as_str()).collect();
            let mut joined = self.0.lock();
            joined.retain(|_, at| at.elapsed() < NEWS_TIME);
            let new = members.of_all_builds().filter(|member| !known.contains(member.url.as_str()));
            joined.extend(new.map(|member| (member.url.clone(), Instant::now())));
            before = members;
        }
    }

    fn has(&self, url: &str) -> bool {
        self.0.lock().get(url).is_some_and(|at| at.elapsed() < NEWS_TIME)
    }
}

impl Drainer {
    /// Returns once the node may stop, with the lease on its notice of leaving, if it gave one.
    pub(super) async fn drain(&self) -> Option<Lease> {
        if self.has_no_successor() {
            return None;
        }
        tracing::info!("draining");
        // Checkpoints come before the notice, so that the reducers' successors have little to recompute.
        let checkpoints = join_all(self.workers.all().into_iter().map(|driver| driver.checkpoint_reduce_tasks()));
        if timeout(CHECKPOINT_TIMEOUT, checkpoints).await.is_err() {
            tracing::warn!("some reducers were not checkpointed in time; they will be rebuilt");
        }
        let notice = self.membership.announce_leaving("draining").await;
        let notice = notice.inspect_err(|failure| tracing::warn!(%failure, "cannot hand jobs over")).ok()?;
        let handed_over = async {
            join_all(self.workers.all().into_iter().map(|driver| driver.wait_for_handover())).await;
            // A job may have begun meanwhile, before its coordinator saw the notice.
            while self.coordinators.count() > 0 || self.workers.all().iter().any(|driver| driver.has_roles()) {
                sleep(POLL_PERIOD).await;
            }
            while !self.successors().is_empty() && self.successors().iter().all(|url| self.newcomers.has(url)) {
                sleep(POLL_PERIOD).await;
            }
        };
        let left_alone = async {
            while !self.has_no_successor() {
                sleep(POLL_PERIOD).await;
            }
        };
        tokio::select! {
            () = handed_over => tracing::info!("drained"),
            () = left_alone => tracing::info!("no node is left to take over"),
            () = sleep(HANDOVER_TIMEOUT) => tracing::warn!("some jobs were not handed over in time; they will recover"),
        }
        Some(notice)
    }

    /// Whether every other member is leaving too, as when a whole cluster is stopped.
    fn has_no_successor(&self) -> bool {
        self.successors().is_empty()
    }

    /// The URLs of the other members that are staying. The last node of a build stays to finish its batch jobs.
    fn successors(&self) -> Vec<String> {
        let members = self.membership.members();
        let staying = members.of_all_builds().filter(|member| member.id != self.membership.id() && !member.is_leaving);
        staying.map(|member| member.url.clone()).collect()
    }
}
