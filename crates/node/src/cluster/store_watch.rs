//! Makes a node give up its roles while it cannot reach an object store that other nodes can.
//!
//! The node gives notice, as a draining one does, so coordinators move its tasks and it hands over its own jobs. It takes
//! the notice back once the store answers. If its peers cannot reach the store either, it gives none: moving work would
//! not help, and would take that work away from the caches that can still serve it.
//!
//! If that store is the shared one, the node also sends away the clients that wait for windows or a result from there.
//!
//! Invariant: nothing is asked of a store or a peer while the stores answer.

use std::time::Duration;

use firstlight_model::Failure;
use firstlight_storage::meta::Lease;
use firstlight_storage::objects::{self, Address};
use firstlight_transport::{Call, Exchange};
use futures::future::join_all;
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::cluster::load::NO_JOB;
use crate::cluster::membership::Membership;
use crate::cluster::wire::{PeerRequest, decode, encode};

const CHECK_PERIOD: Duration = Duration::from_millis(250);
/// The period doubles up to this while a store is away for everyone, so that probes do not add to its trouble.
const CHECK_PERIOD_MAX: Duration = Duration::from_secs(8);
const CUT_OFF_CHECK_PERIOD: Duration = Duration::from_secs(1);

const PEERS_ASKED: usize = 2;

/// A node that is cut off gives a client's read this long, since a cache or the metadata store may be all that it needs.
const READ_GRACE: Duration = Duration::from_secs(1);

/// Whether this node stands aside, and the shared store does not answer it. Clones share one state.
#[derive(Clone, Default)]
pub(crate) struct SharedStoreCut(watch::Sender<bool>);

impl SharedStoreCut {
    /// Fails while the node is cut off, so that a client tries another.
    pub(crate) fn check(&self) -> Result<(), Failure> {
        if *self.0.borrow() { Err(Self::failure()) } else { Ok(()) }
    }

    /// Runs a `read` for a client, and gives it up if it waits while the node is cut off.
    pub(crate) async fn guard<T>(&self, read: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        let is_stuck = async {
            sleep(READ_GRACE).await;
            _ = self.0.subscribe().wait_for(|&is_cut_off| is_cut_off).await;
        };
        tokio::select! {
            biased;
            outcome = read => outcome,
            () = is_stuck => Err(Self::failure()),
        }
    }

    fn failure() -> Failure {
        Failure::Transient("this node cannot reach the shared store; ask another node".to_owned())
    }
}

pub(crate) struct StoreWatch {
    pub(crate) membership: Membership,
    pub(crate) exchange: Exchange,
    /// How long the store has to answer this node.
    pub(crate) probe_timeout: Duration,
    /// `None` if the shared store is a folder.
    pub(crate) shared_store: Option<Address>,
    pub(crate) shared_store_cut: SharedStoreCut,
}

impl StoreWatch {
    pub(crate) async fn run(self) {
        let mut period = CHECK_PERIOD;
        loop {
            sleep(period).await;
            let stores = objects::unanswering_stores();
            period = if stores.is_empty() { CHECK_PERIOD } else { CHECK_PERIOD_MAX.min(2 * period) };
            for url in stores {
                if self.answers_a_peer(&url).await && !objects::probe(&url, self.probe_timeout).await {
                    match self.membership.announce_leaving("cut-off").await {
                        Ok(notice) => self.stand_aside(&url, notice).await,
                        Err(failure) => tracing::warn!(%failure, "cannot give up this node's roles"),
                    }
                }
            }
        }
    }

    /// Keeps the notice up until the store answers this node again.
    async fn stand_aside(&self, url: &str, notice: Lease) {
        tracing::warn!(store = url, "this node cannot reach a store that others can, so it gives up its roles");
        loop {
            self.shared_store_cut.0.send_replace(self.shared_store.as_ref().is_some_and(Address::is_away));
            sleep(CUT_OFF_CHECK_PERIOD).await;
            // A node that is the only one left must work, however it is placed.
            let is_alone = self.membership.members().iter().all(|member| member.is_leaving);
            if is_alone || objects::probe(url, self.probe_timeout).await {
                break;
            }
        }
        self.shared_store_cut.0.send_replace(false);
        tracing::info!(store = url, "this node takes work again");
        notice.withdraw().await;
    }

    async fn answers_a_peer(&self, url: &str) -> bool {
        let members = self.membership.members();
        let others = members.iter().filter(|member| member.id != self.membership.id() && !member.is_leaving);
        let peers = others.map(|member| member.id).choose_multiple(&mut rand::rng(), PEERS_ASKED);
        let ask = async |peer| {
            // Peers get less time than this node, so that a store which is slow for all does not single it out.
            let request = PeerRequest::ProbeStore { url: url.to_owned(), within: self.probe_timeout / 2 };
            let mut call = self.exchange.call(peer, NO_JOB, encode(&request));
            decode::<bool>(&timeout(self.probe_timeout, call.recv()).await.ok()?.ok()??).ok()
        };
        join_all(peers.into_iter().map(ask)).await.contains(&Some(true))
    }
}

/// Tells a peer whether the store at `url` answers this node.
pub(crate) async fn probe_for_peer(url: String, within: Duration, call: Call) {
    call.reply(encode(&objects::probe(&url, within).await)).await;
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn only_a_read_that_waits_on_a_node_that_is_cut_off_is_given_up() {
        let cut = SharedStoreCut::default();
        let mut stuck = Box::pin(cut.guard(pending::<Result<(), Failure>>()));
        assert!(timeout(READ_GRACE + CHECK_PERIOD, &mut stuck).await.is_err());
        cut.0.send_replace(true);
        assert_eq!(stuck.await, Err(SharedStoreCut::failure()));
        assert_eq!(cut.guard(async { Ok(7) }).await, Ok(7));
    }
}
