//! The cluster, as operators see it: its members, their load, this node's health and metrics, and draining.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::api::NodeSummary;
use firstlight_storage::meta::SharedRead;
use firstlight_transport::Exchange;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::cluster::load::{self, NO_JOB};
use crate::cluster::membership::{Member, Membership};
use crate::cluster::wire::{PeerRequest, encode};
use crate::operations::monitor::Monitor;

const DRAIN_REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const DRAIN_POLL_PERIOD: Duration = Duration::from_millis(50);
/// Anyone may ask whether a node is ready, so all who ask within this time share one read of the metadata store.
const LEASE_READ_AGE_MAX: Duration = Duration::from_millis(250);

/// The status of this node and of its cluster.
#[derive(Clone)]
pub struct ClusterApi {
    pub(crate) membership: Membership,
    pub(crate) exchange: Exchange,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) draining: CancellationToken,
    pub(crate) lease_read: Arc<SharedRead<bool>>,
}

impl ClusterApi {
    /// This node's name.
    pub fn node_name(&self) -> &str {
        self.membership.name()
    }

    /// Whether this node has been asked to leave or cannot reach an object store, and so refuses new jobs.
    pub fn is_draining(&self) -> bool {
        self.draining.is_cancelled() || self.membership.is_leaving()
    }

    /// Whether this node held its lease as a member a moment ago, by the metadata store.
    pub async fn holds_lease(&self) -> Result<bool, Failure> {
        self.lease_read.get(LEASE_READ_AGE_MAX, self.membership.is_alive(self.membership.id())).await
    }

    /// The members. With `with_load`, each is asked how busy it is, and one that does not reply is listed without.
    pub async fn nodes(&self, with_load: bool) -> Vec<NodeSummary> {
        let members = self.membership.members();
        let summaries = members.of_all_builds().map(async |member: &Member| {
            let can_be_asked = !members.of_other_builds().contains(&member.id);
            let reply =
                if with_load && can_be_asked { load::ask(&self.exchange, member.id, NO_JOB).await } else { None };
            NodeSummary { load: reply.map(|(load, _)| load), ..member.summary() }
        });
        join_all(summaries.collect::<Vec<_>>()).await
    }

    /// Asks a member to hand its work over and leave, and returns once it has heard. `None` if none has that name.
    /// Given an `incarnation`, it refuses to touch any other.
    pub async fn drain(&self, name: &str, incarnation: Option<u32>) -> Result<Option<NodeSummary>, Failure> {
        let members = self.membership.members();
        let Some(member) = members.of_all_builds().find(|member| member.name == name) else { return Ok(None) };
        if incarnation.is_some_and(|meant| meant != member.id.incarnation) {
            return Err(Failure::Permanent(format!("node {name} has started again, and was not drained; ask again")));
        }
        let ask = async {
            if !members.of_other_builds().contains(&member.id) {
                return self.exchange.call(member.id, NO_JOB, encode(&PeerRequest::Drain)).recv().await.map(drop);
            }
            self.membership.store_drain_request(member.id).await?;
            while self.membership.take_drain_request(member.id).await? {
                sleep(DRAIN_POLL_PERIOD).await;
            }
            Ok(())
        };
        let silent = |_| Failure::Transient(format!("node {name} does not answer; if it is frozen, kill it"));
        timeout(DRAIN_REPLY_TIMEOUT, ask).await.map_err(silent)??;
        Ok(Some(member.summary()))
    }

    /// This node's metrics in Prometheus's text format. The server holds the batches that are being ingested, so it
    /// supplies their size, `ingest_bytes`.
    pub fn metrics(&self, ingest_bytes: usize) -> String {
        self.monitor.render_metrics(ingest_bytes)
    }
}
